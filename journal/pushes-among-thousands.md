# Pushes among thousands

**Decision.** Nobody sums pushes on their way. Each owner tells trainers what its downlink can take, and they size their pushes by that.
Among 4,000, an owner on 40 Mbps has room for whole pushes. [The manual](../docs/internals/trunk.md#pushes) has the rule.

## The problem

A push was at most 4 MB over the number of hosts. Among 4,000 hosts that is 1 KB, which [cost the study a third of its learning](sharing-the-bytes.md#many-trainers).
So we had planned relays that each sum about 64 whole pushes, which kept 0.94.

But the 4 MB was [a guess](richer-pushes.md), at 2.7 Mbps of an owner's downlink. It knew nothing of the owner's link, of its other load, or of how many members train.

## The arithmetic

Among 200 real members a trainer [pushed 430 KB/s](the-loom-with-groups.md), which is 380 bytes a second for the mean shard. The most that a sequence is given is 7.4 KB for that shard.

| trainers | owners | such pushes take of an owner's downlink | beside rows of, at 110 tokens/s a member |
| --- | --- | --- | --- |
| 200 | about 170 | 4 Mbps | 1 Mbps |
| 1,000 | about 700 | 5 Mbps | 2 Mbps |
| 4,000 | 1,024, the wider members | 12 Mbps, of about 40 | 6 Mbps |
| 20,000 | 1,024 | 60 Mbps | 13 Mbps, at a million tokens/s in all |

A push's worth goes as the 0.2th power of its bytes, between the study's two measured points. So direct pushes beat the relays' 0.94 while they keep three quarters of their size.

| design, among 4,000 | worth | cost |
| --- | --- | --- |
| 4 MB over the hosts, with a shard on every other member | 0.68 in the study | |
| fewer and larger pushes, in the same bytes | 0.68 in the study | |
| relays that sum | 0.94 in the study | A relay could spoil or claim 64 members' gradients, and owners could no longer bound each member's influence. It needs signed lists, a second residual and spot checks. |
| **the owner says what it can take** | 0.92 to 0.99, **by interpolation** | One number in a reply. The promises, the bound on influence and the credit are untouched. |

The range is for an owner that has a quarter of its downlink for pushes, and one that has a third or more. Only the last design was built.
Its owners spend 0.14 cores on a shard's pushes, by the bench, and get 360 of them a second. **Relays would pay from about 6,000 trainers,** or where the widest quarter have under 30 Mbps.

## What was measured

One real owner of one full-size shard, on virtual time, with a connection from each trainer. The trainers only push noise, once in 11 s, at the size that the owner's last answer allows.

| trainers; the owner's link; a whole push | | KB a push, in six turnarounds | % taken |
| --- | --- | --- | --- |
| 4,000; 40 Mbps; 7.4 KB | | 3.6, 4.8, 6.5, 7.3, 7.3, 7.3 | 100 in each |
| 1,000; 10 Mbps; 32 KB | shared among the members that have pushed | 3.6, 9.4, 5.7, 5.5, 5.5, 4.8 | 100, **45, 62, 81,** 98, 100 |
| the same | **shared among those that are connected** | 3.6, 4.7, 6.4, 7.5, 7.7, 7.5 | 100 in each |

**Our first try flooded the owner.** The first trainers of a crowd were told that they were nearly alone, and came back with whole pushes. Every trainer has pulled a shard before it pushes to it,
so the connections show the crowd in time. They also count members that don't train, which leaves some room unused.

We had first given pushes a fixed 35% of the downlink. Then a hollow run of 1,000 showed hosts whose links were full of other things, so pushes now get only what those leave.

**The least was then 15% of the downlink, and that was too little among 200.** We had compared it with the mean trainer's pushes. But shares are equal, the wide trainers want twice the mean, and saves fill
the rest of a link. Two real runs of 200 pushed 2.7 and 2.4 KB a token, where an earlier one had pushed 4.5. They had other changes too, but the arithmetic puts this limit at about 3.
So the least is now 500 KB/s for each shard, which is about what the 4 MB had allowed. That has not been run.

## Limits

- No run has measured the learning with this rule. The owners above had nothing else to do.
- Shares are equal, so a fast trainer can't use what slow ones leave.
- A graphics card compresses alike shards together, at the size that the first one's owner allows.
- Small shards, and a first push to any owner, still keep to 4 MB over the hosts.
