# Trees for the trunk

**Decision.** A large trunk comes to the trainer. Owners sign each version once. The shards are dealt into 16 stripes, and a trainer with uplink to spare follows one stripe
at its owners and passes it on. So a tree has two levels, and no step waits for a pull. [The manual](../docs/internals/trunk.md) has the rules.

**What it gains among 200 is a second of each step, and not bytes.** Every trainer must still take in every delta. Trees only choose who sends them, and in how many messages.

## The problem

Each step of `loom` pulled 1,124 shards for their tickets. That was [1.3 s of every step, and 13% of the bytes](the-loom-with-roles.md). An owner sent each delta to every
trainer, so among 4,000 it would send 1.2 MB/s, or cut its deltas to fit.

## The designs

Only the last was built. The others lost by arithmetic, at 4,000 trainers and 1,024 owners.

| design | a trainer's sources | deltas in a message | why not |
| --- | --- | --- | --- |
| a tree for each owner, where a full source refers to one of its followers | up to 1,024, and as many followers | one | Over 1,200 flows. A shard publishes every 10 s, so there is nothing to bundle: 110 messages a second each way. |
| one tree for everything | 1 | hundreds | A relay sends 300 KB/s to each follower, so a home link feeds two or three, and the tree is 8 deep. |
| sources send unasked, to those who have subscribed | 16 | 7 | A source must then know what each follower has, and both must mend that after every loss. It saves a quarter of a second. |
| **stripes, and a follower asks with the versions that it has** | 16, and 70 owners if it relays | 7 | |

With stripes an owner has a sixteenth of the followers: at most 250 among 4,000, which is 75 KB/s. A relay and its followers are new flows, at most 80. **That is calculated.**

- **A request names the versions that it has,** so a source keeps nothing that could be wrong, and any fault has one cure: ask elsewhere.
- **The signature covers the version and the hash of the result,** as a pull's does, and not the parent's hash or the delta's bytes. Whatever bytes give the signed weights are right. The same signature
  proves a lent copy.
- **Silence can't be signed,** since safety rests on no clock. A relay that says "nothing new" is found out by the answers to the trainer's own pushes, which show how far each shard has got.

## What was measured

The stand-in for 200 at K = 16, with three cores, the recorded bench and one seed, on a shared machine, which virtual time doesn't feel. It has 13 nodes and one stripe, and two
fifths of its versions came by a relay. *Pulled* is the same build with following and the summing of pushes turned off. Lag is from a push's sending until a step loads weights that have it, on average
over the loads after 60 s.

| | pulled | followed: the first try | **followed** |
| --- | --- | --- | --- |
| useful tokens/s a member; in the first minute | 117; 102 | 96; 46 | 116; 101 |
| a step with its first pulls, s | 13.5 | 11.8 | **11.9** |
| lag of a large shard: until its version, and from then, s | 5.9 + 6.8 | 5.6 + 6.8 | **5.6 + 6.5** |
| of a small one | 2.0 + 3.2 | 1.9 + 4.3 | 1.9 + 3.1 |
| messages of pulls, in the whole run | 21,776 | 4,931 | **674,** all at the start |
| messages of following | | 19,078 | 21,209 |
| the trunk's weights, MB in all | 53 | 78 | 61 |
| the longest gap in a trainer's gradients to a shard, s | 44 | 37 | 32 |

Its links set its rate, so a shorter step brings no more tokens there. It sends 14% more bytes for the weights: signatures, and small shards, of which its toy has about ten times the share that `loom` has.
**Nor does it show fewer messages,** since over half of its trainers are relays of its one stripe. Among 200 we calculate about 25 requests a second from a trainer, whatever its rate of steps,
where pulls take about 150 at a step every 4 s.

Five real nodes trained `small` with two layers for 100 s, once each way and in turn, on two busy cores. They made 2,076 useful tokens/s against 1,672, and saved 2.59 bits a byte against 2.61.
That had no relays, and the newer build had other changes too.

In a test with 32 relays, one trainer has every version within 5 s after all of them have died, and within 12 s when all forge or hold back.

## The deltas' rate

All of the above had 300 KB/s of deltas. In the study at a width of 256, twice that gained 0.04 to 0.06 bits. So the whole `loom` was run on 200 members with 600 KB/s. Its first pulls took 0.1 s a step, and relays
carried 83% of the versions. But members under 15 Mbps fell behind: they spent 1.9 s of a step on pulls, and their downlinks dropped 2.7%. **We chose 450 KB/s, between the two, which has not been run.**
Relays now give a quarter of their spare uplink, and not a fifth.

## What the first try got wrong

1. **A shard's first delta had the bytes of the whole wait for the run to begin,** and all shards sent theirs at once. Pulls had hidden that, since they reserve the downlink and never exceed the whole shard.
   Now a delta is paid for at most four usual intervals.
2. **A delta larger than its shard was taken for a forgery,** by a rule that protects the network's thread from pulls. So relays were left and shards were repaired for nothing.
3. **Small shards were sent at every other version.** That was too often for the head's bias, and too seldom for the rest. Now it is every version, but no more than one in 2 s or in four.

We changed all three at once, so we don't know what each gave.

## `tiny` still pulls

We wanted one mechanism, and it lost. All of `tiny`'s shards are small, and publish every half second. A follower is sent only some of those versions, where a pull gets the newest just as a step needs it.
This is `home` in `lab sim`, calm, cut to 12 nodes and 64 experts, with one seed. *Followed* only removes the first test in `keep_fresh`.

| saved bits a byte | 20 s | 40 | 60 | 120 | lag, s | weights, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 3.80 | 2.537 | 2.368 | 2.218 | | |
| **pulled, and pushes without tickets** | 3.92 | 2.538 | 2.375 | **2.217** | 1.75 | 118 |
| followed | 3.00 | 2.543 | 2.395 | 2.243 | 2.26 | 85 |

Following starts sooner, and then takes about a fifth longer to a loss. Sending every version might mend that, for about three times the bytes, and was not tried. A step must be able to pull anyway, after a pause and
in a rollback, so this costs one condition. `hot` and `thousand` were not run.

## What is left

Among 1,000, [trainers fell off these trees](off-the-trees.md).

**Most of the lag is the interval between versions.** A large shard publishes every 11 s. A push waits half of that for its version, which is then half of that old when it is used. The tree adds under a second.
The interval is long [so that residuals last](keeping-the-residual.md).

Relays that sum pushes could use the same stripes in reverse. A push already names its own number and version, so a sum need only list them.
