# Thousands at work

**Finding.** A hollow member among 1,000 makes **64 to 84 useful tokens a second,** where it made 52. A real one among 200 makes 115, so the aim of 90% is missed.
Among 4,000 real members a trainer makes about 150, but **nobody trained for the first 200 s.** All three runs are void, and each ran once.
**Decision.** Next come the start among thousands, and the load that relaying and the trunk put on the few open members. A hollow swarm of 4,000 has not run: it would take about 2,000 cores.

## The questions, as written before the runs

One machine holds 200 hollow members, so these need a cluster. A hollow member takes up to half a core, and 1,000 get 90 machines of eight.

1. With groups, trees and pushes as they are among 200, what does a member among 1,000 make, and what breaks first? Three quarters are behind NAT.
   *Our guess:* 70 tokens/s. The first members take all the groups and then hand them over for minutes, and symmetric NAT's relays are full.

After that run's faults had been worked on:

2. What does a member among the same 1,000 make now? *Our guess:* 95 tokens/s, with the open members' links full of relaying.
3. With real arithmetic among 4,000, of whom 67 train, is the silent start gone, and does the last probe reach the experts? *Our guess:* a first step after 50 s, 150 tokens/s a trainer, and 97%.

## A thousand, hollow

Both runs are of [`hollow-crowd.toml`](../scripts/whole-loom/hollow-crowd.toml), with groups of 8 and a tenth killed at 300 s. The second charged 4% less for a token, and had 73 machines for its members where the first had 84.
No hollow swarm of 200 ran beside them, and the real 200 have 30% behind NAT and not 75%. So the ratio to 200 is rough.

| | [`d4ff1a2f`](../docs/results/hollow-crowd-before-1603.txt) | [`01c28784`](../docs/results/hollow-crowd-1603.txt) |
| --- | --- | --- |
| useful tokens/s a member: 180 to 300 s; the last 40 s | 52; 55 | **66; 84** |
| the limit, by three cores | 337 | 353 |
| a step: median; p99, s | 11.5; 24 | 12; 31.5 |
| a first step: half; 90% had one, s | 80; 100 | 85; 95, and ten never |
| the uplink's estimate at the end, for a true 30.6 Mbps | 54 | **28** |
| bytes dropped from 240 to 300 s: at uplinks; at downlinks | 6.3; 2.7% | 0.5; 1.7% |
| rows refused as moved, backward, from 240 to 300 s | 6.1% | 0.6% |
| a new owner after a crash: median; p99, s | 15; 39 | 14; **89** |
| experts that the last probe reached; councils that it called stopped | 80%; 5 | **99.8%; none** |
| a trainer's longest time without a push to some shard, median s | 213 | 273 |
| the rate of trainers behind NAT, over that of open ones | 3.5 | **6.7** |
| the worst machine's late packets | 1.2% | 7.3% |
| broken promises | none | **one join of 96 took 10.4 s** |

In the second run, from 240 to 300 s, a step was 6.9 s of forward rounds, 3.5 of backward ones and 2.3 of arithmetic. Members computed for 34% of the time, sent for 45%, and waited for 55%.
Hosts' allowances spaced 86% of the steps. Of 601 members that were sent rows, 97 learned from under three quarters. The eight worst were sent few, mostly while their groups moved.

**What stands in the way.**

1. **A quarter of the members are open, and they relay for the rest.** Relayed packets are a tenth of all bytes, and open members hardly train.
2. **The trunk takes half of the bytes.** Trainers still pull or borrow whole shards for a tenth of all bytes, so the trees don't keep them current. Half of all refusals are trainers' own limits on pushes.
3. **The first three minutes are a storm.** A tenth of the bytes are dropped at downlinks, and in the third minute 8% of the rows meet a group that has moved.

Only [the estimate of the uplink](bugs/estimates-past-the-link.md#peers-first-met-under-load) has a test that shows its gain by itself. [Hosts](a-thousand-hosts.md), [pushes](pushes-among-thousands.md) and [handovers](handovers-that-keep-learning.md) changed with it.

## Four thousand, real

This is [`four-thousand.toml`](../scripts/whole-loom/four-thousand.toml) at `01c28784`, shortened to 320 s with the crash at 210, and with 60 s to form where rc.4 had 120. The lab was patched, as before, to give each of 67 machines one trainer.
One machine delayed 35% of its packets, so the tails below may be its doing. [The table](../docs/results/loom-4000-rc5-1602.txt) and [the report](../docs/results/loom-4000-rc5-1602.json) are in `docs/results`.

| | rc.4 | now | aim |
| --- | --- | --- | --- |
| useful tokens/s a trainer | 63 | 125 after the crash, and 150 at the end | 250 |
| a step: median; p99, s | 14.8; 53 | 12.5; 64 | |
| half of the trainers had finished a step: s after time 0; after the last launch | 150; 270 | **205;** 265 | 40 |
| a new owner after a crash: median; p99, s | 14; 86, and 33 had none | 20; **110** | p99 of 30 |
| experts that the last probe reached; councils that it called stopped | 56%; 11 | **99.95%;** 1 | 99% |
| experts' unsaved age: median; p99, s | | 37; 70 | 120; 180 |

No promise broke. Two parts had no running holder at the end. Trainers' own processors spaced 80% of their steps, on machines that each had 59 other members.

**The silent start has another cause than [the one that we mended](a-thousand-hosts.md).** Five councils' worth of parts, 1,280 experts and 352 shards, had no owner until 170 s. Training began about 20 s later.
Members sent almost nothing until their tests of their links, which came between 120 and 180 s, so minutes after their launch. Before that, a tenth of the bytes were searches for leaders.
The record was not kept. [A later entry](the-silent-start.md) finds that they probably waited for their founder.

## Our guesses

- **First: too hopeful.** Groups did move for minutes, and relays were full. We had not thought of the uplink's estimate.
- **Second: too hopeful again,** and right about the open members.
- **Third: wrong about the start,** and right about the rate and the probe.
