# Following the guides, outside the lab

**Decision.** We also test by typing only what the guides say, since the lab starts its own nodes and hands them their
text. Twenty volunteers on emulated home links, 15 of them behind NAT, outlived their founder and trained on to 2.030
bits per byte, and a newcomer was training 6 s after it started. The first two trials found six
problems, and [a third](#again-before-the-release) found smaller ones.

## Twenty volunteers

[`scripts/homelinks-run`](../scripts/homelinks-run) uses only the public commands, on the `homelinks` emulator: 10-50
Mbit/s, round trips of 100-1,000 ms, 0.5% loss, and its NAT filter on most hosts. It trains `tiny` on the benchmark
corpus, kills the founder, and deletes the key and the corpus.

```sh
scripts/homelinks-run target/release/hivemesh PATH/TO/homelinks --data gcide.dict.dz --out out/twenty --seed 2
```

Both runs shared their machine with much other work, so take the rates as rough. The emulator delivered 0.02% and 0.05%
of packets over 10 ms late.

| | seed 1, `547a695` | seed 2, `ed0bc45` |
| --- | --- | --- |
| behind NAT at the start | 15 of 20 | 15 of 20 |
| corpus pieces only on the founder, at 62 s | 0 of 150 | 0 of 150 |
| founder killed at | 121 s | 79 s |
| saved model just before, bits per byte | 2.329 | 2.349 |
| and afterwards | 2.206, 2.144, 2.077, by 451 s | 2.150, 2.081, 2.041, by 296 s |
| a newcomer, invited by a volunteer, is training after | 7 s | 6 s |
| the model that the newcomer exports | 2.059 | 2.030 |
| tokens/s per node at the end: open, behind NAT | 250, 279 | 554, 538 |
| `export` of 541 parts | 36 to 50 s | 10 to 15 s |

Losses are on the first 200 KB of the held-out text.

**`export` was bound by round trips.** Each part costs two, one to its council and one to a holder, and we fetched 32
parts at once whatever their size. That is too few for `tiny`, and would be 100 MB at once for `loom`. We made it fetch
about 2.5 MB at once, and between 3 and 128 parts. The runs differ in their links and in other commits too, so not all
of the gain need be from this.

**Real processes found a stall that the simulator had not.** The test of a run outliving its founder killed it the
moment that its council listed five voters. Three of them had not yet caught up, and the council never elected another
leader. A newcomer is now made a voter only once it says that it has caught up, and custody's own tests cover that
moment. The command's test now waits until all five really vote.

## From a fresh clone

The tests of the commands were written by those who knew what to type, and when. So at `494bc1c` we took a fresh clone
and typed what the README and the three guides say, in their order, with five nodes on loopback. Everything that the
guides promise of a healthy swarm worked. What was rough came after a node had stopped, or after a wait.

| what we saw | why | now |
| --- | --- | --- |
| After the organiser's `leave`, `export` and `order` failed in 16 s, with three members running. | They fell back on the invite that the node had joined with, which led only to the organiser. | They also try the members that the node last knew, and so does `doctor`. |
| `members` listed 458 of 541 parts. | Members' reports are fetched only while somebody looks, and it waited only for members who had *never* been asked. The figures were those of the last look, however old. | It waits for fresh reports, and says so if some are not. |
| A banned node took 61 s to leave. | It waited for heirs who would not talk to it. | It goes at once. |
| On a machine that had never joined, `doctor` blamed the firewall. | It could not tell never having tried from never having got in. | It says to run `join`. |

For the first, the node could have written a fresh invite as it left. But a node that crashes writes nothing, and its
address book is on disk already.

**Left as it is.** The page shows the last look's figures for its first moments. A member of a swarm too small to take
over its work waits up to a minute to leave. Only its own terminal said that the handover was incomplete; since
[a bug there](bugs/bugs-from-the-simulator.md#a-node-that-said-it-had-handed-over-and-hadnt), `leave` says so too.

## Again, before the release

At `b60d3cc` we took another fresh clone, on 8 cores of a busy machine. The crates had been downloaded already.

| command | in all | building | running |
| --- | --- | --- | --- |
| `cargo run --release -- demo` | 4 min 45 s | 3 min 1 s, for 399 crates | 1 min 43 s, from 8.16 to 1.86 bits per byte |
| then `scripts/test` | 11 min 16 s | 4 min 44 s, with the installing of PyTorch | 6 min 32 s |

Every test passed the first time: 766 in Rust, 57 of the Python package and 93 of the check and the forecast. The clone
then took 9 GB, of which 6 were the virtual environment.

We then followed both guides on loopback, with six nodes and 6 MB of text, and again with personal invites. The commands
did what the guides say, and an export from stopped nodes' folders had the same weights as one from the swarm. The
guides now say that `--dir` must be repeated, that it takes five nodes before the founder may leave, and how long an
ordered snapshot is kept. We have since mended the first of these ([how](balancing.md#after-a-pause)) and the last, and left the others:

| what we saw | why |
| --- | --- |
| A paused run's saved model went from 2.16 to 2.37 bits per byte, between an export just before the pause and one after all had left. With the earlier routing biases it scored 2.16 again. | Nearly every bias had risen by about 1, which is the most that one step may move it. A step weighs its rows by all the time since the last step, so a few rows after a pause count for all of it. We don't know what sent them: neither a pause alone nor a member's leaving did it again. Resuming after 45 s did scatter the biases, but the loss went on falling. |
| A founder stopped with "another command is using the organiser's key". | `invite --key` ran at the moment of the founding, and the founder doesn't wait for the lock. The same command founded the run when it was given again. |
| Just after a rollback, `status` showed a held-out loss at more tokens than the run had. | It shows the last score until there is a new one. |
| The first screen says 270 GB a day, and the guide 300. | The screen's figure is not taken from the forecast. |

## Dead code

The compiler doesn't report a `pub` item that no crate uses, and a search by name found none, since the unused ones had
names like `orders` and `reset`. Marking every `pub` function, constant, field and variant `#[deprecated]` in a copy,
and listing those that drew no warning, found four functions.

**Again for 1.0.0-rc.2, with personal invites.** We followed the organisers' guide on loopback, and at its own address in a network
namespace: founding, delegates, orders, a rollback, a new key, a recovery and each kind of export. Every command worked. But once the
founder had left, as the guide allows, `invite --key` printed invites that led only to it. They now also lead to the members that its node last
knew (`an_invite_that_is_printed_after_the_founder_has_left_leads_to_the_members_that_it_knew`). And `init` told a run with personal invites to use
`invite --address` without `--key`, which admits nobody.
