# The whole `loom` with groups, trees and 8-bit products

**Finding.** The saved loss reaches 1.7 bits a byte after **792 s, where it took 1,460,** and ends at 1.41, where it ended at 1.65. The aim was 490 s and 1.40.
A member makes 80 to 96 useful tokens a second, against an aim of 250. Its processor binds, and the saved model is still about 200 s behind the served one.
**Decision.** Keep these designs. Next come the saves' lag and the slow handovers, and then the processor's 18 ms a token.

## The questions, as written before the runs

A first, short run of the whole `loom` joins the pieces, which were each tried only alone, and on a few nodes.

1. With a quarter of the rows' bytes and half of the arithmetic, what binds? *Our guess:* the processors of the hosts that have two groups, at about 170 tokens/s a member, and a step of 12 s.
2. Do groups stay where they are put, and does each host learn from three quarters of its rows? *Our guess:* under 20 moves, and a worst host of 70%.
3. How much sooner does the saved loss fall? It reached 2.12 after 511 s. *Our guess:* 330 s.

That run had its cores only 57% used, while the trainers' own processors spaced 80% of the steps. So a second short run asked:

4. Do two stages at once, and half as many steps computing again, fill the cores? *Our guess:* 30% more tokens, for a step that is a tenth longer.

And before the whole run, and its control:

5. When does the saved loss reach 1.7? *Our guess:* after 750 s, and it ends at 1.55.
6. How much of the gain is these machines'? 1.0.0-rc.4 runs on the same ones for its first ten minutes. *Our guess:* it reaches 2.12 after 500 s, as before.

The whole run then fell behind the first short one, whose rates decayed four times as fast. So:

7. Are the rates too high at this width? A last run has 0.6 of them, for its first eight minutes. *Our guess:* 0.08 bits lower at 450 s.

## The runs

All had 200 members on 68 machines of eight EPYC cores, [as before](where-the-time-goes.md#the-runs), and each ran once. The whole run is of `7b09890c`.
[Its table](../docs/results/whole-loom-groups-1601.txt) and [its report](../docs/results/whole-loom-groups-1601.json) are in `docs/results`.

**It is void,** since one machine delayed 1.5% of its packets. The lab's judge found no broken promise and no loss. 4,722 parts stayed unsaved for over 85 s at some time.

The instrument changed in three ways that can flatter it. The four slowest of 72 machines were left out. A trainer's stages now give way to calls on the same machine. A burst of packets
crosses between machines as one datagram. The first had been done by hand before, and we saw no gain from the second: calls' threads still took 1.6 times their processor time.

| the whole `loom` | rc.4 | with roles | **now** | aim |
| --- | --- | --- | --- | --- |
| **saved loss** of 2.12; 1.8; 1.7, after s | 492; 1,094; 1,460 | 511; 967; 1,467 | 360; 646; **792** | 1.7 in 490 |
| the loss at the end; with the experts reset | 1.650 | 1.638; 1.89 | **1.414;** 1.61 | 1.40 |
| useful tokens/s a member: from 300 to 900 s; at the end | 53; 38 | 57; 52 | 90; 86 | 250 |
| a step: median; p99, s | 21; 64 | 17.5; 30 | 13; 38 | 11; 16 |
| a trainer's first step: half; 90% had one, s | 75 | 110; 1,270 | 60; 1,290 | 40; 90 for the last |
| a new owner after a crash: median; p99, s | 59; 89 | 20; 141 | 14; 61 | 15; 30 |
| experts' unsaved age: median; p99, s | 252; 816 | 256; 816 | 152; **912** | 120; 180 |
| saves and repairs, KB/s a member | 500 | 440 | 500 | 450 |
| the share of its rows that the worst host learned from | 72% | 36% | **14%** | 75% |
| experts that moved for lateness; for evenness | | 2,890; 1,706 | 688; 1,311 | |
| bytes that were rows which taught | 23% | 29% | 12% | half |

The median host learned from 97% of its rows, and three of 199 from under three quarters. Rows are a smaller share of the bytes because they shrank, and the trunk's were raised on purpose.

**The limit.** Links that carried only rows would allow about 1,190 tokens/s a member, at 2,480 bytes a token. Three cores allow 337 at the recorded 8.9 ms a token, which is the table's limit.
`bench` on three of these machines gave 8.1 to 10.0 ms. So we are at a quarter of the limit, where the aim is a half.

## Where the time goes

| from 300 to 900 s | |
| --- | --- |
| **a step's seconds:** arithmetic; forward rounds; backward rounds; pulls | **6.6;** 5.2; 2.8; next to none |
| **what spaced the steps:** the trainer's own processor; its link; the rest | **80;** 14; 6% |
| **computing,** cores of 3 | 1.8: experts 0.49, optimizers 0.41, trunk 0.38, compressing pushes 0.15, shards and deltas 0.10, the rest 0.27 |
| **sending; on disk; waiting** | 44%; 6%; 41% |
| **bytes:** saves; pushes; deltas; rows; overhead | 29; 25; 18; 15; 10% |
| forward rows: cut off; refused | 2.6; 0.3% |

| when half; 90%; the last had, s | | why the last were last |
| --- | --- | --- |
| experts: an owner | 21; 22; 24 | |
| trainers: finished a step | 60; 1,290; 1,700 | Probably narrow members that only hosted at first. That was not traced. |
| experts: a first save | 93; 202; 579 | A batch goes at the pace of its narrowest holder, in a quarter of that one's link. |
| a new owner, after a crash | 14; 22; 64 | Not traced. |

Members wait for two different things. The wider half use about two cores, and their own stages space their steps. Those under 20 Mbps use 1.2 to 1.4 cores and make 40 to 55 tokens/s,
since deltas, pushes and saves leave little of their links. Yet both kinds host about as many experts.

## The short runs

These planned for 480 s, so their rates decayed four times as fast, and they had 600 KB/s of deltas where the whole run has 450. The second was stopped early, and read from its partial record.

| | tokens/s a member, 120 to 240 s | arithmetic in a step, s | cores | experts' first saves: half, s | saved loss |
| --- | --- | --- | --- | --- | --- |
| groups, trees, 8 bits and the recipe | 106 | 5.4 | 1.68 | over 260 | 2.155 at 266 s; 1.937 at 388 |
| and steady saves, steps off the lock, twice the experts' steps, and two stages at once | 107 | 7.9 | 1.86 | 140 | 2.131 at 286 s |

**Two stages at once gained nothing, and the step grew by a second,** so we left that out. It was `ceil(cores / 2)` for the lane's width, and 0.45 steps computing for each core.
The other three changes came with it, and took 0.2 cores, so this doesn't show what it does alone. Five machines that we looked at were 17 to 62% idle, and other tenants took up to 31% of one.

## What stands in the way

1. **The saved model lags.** The members' own score of the served model passed 1.72 at 10 million tokens, about 110 s before the saved one did. It was 1.37 at 24 million tokens, when the saved one was 1.46. Those scores are of a sample of the same text.
   Links are 44% used, but transfers get only a quarter of one, and a few experts waited half an hour.
2. **A handover takes minutes, and the group learns nothing meanwhile.** The worst host got 480,000 rows in three minutes and learned from none. After the crash, 2 to 4% of all gradients were refused as moved,
   and several hosts of two groups learned from half of their rows for ten minutes. A group should stay open until its heir has all but the last delta. Moves for evenness after a crash should wait.
3. **A token costs 18 ms in all,** and 250 a second allow 11. Optimizers are now as large a cost as the trunk, since experts step twice as often. We did not measure on real nodes whether that pays.
   Stages gain nothing from further cores on these shared machines.
4. **Narrow members have cores to spare, and wide ones links.** Hosting takes little link now, so the narrow could host more, and leave the wide ones to train.
5. **Each change's gain by itself is not known at this size.** The entries of the pieces have small runs. Tokens rose 1.7 times, which the study values at 1.3, and the step fell by over a third.

## The control

1.0.0-rc.4 then ran on 67 of the same machines, and was stopped after eight minutes. It made 35 to 45 tokens/s a member by the progress display. Its saved loss was 2.62 at 210 s and 2.28 at 422 s, which its own whole run had reached by 370 s.
The new code passed 2.28 at 257 s. So these machines are no kinder than rc.4's were, and the gain is not theirs.

## Lower rates

The same build, machines and plan then ran with all learning rates at 0.6, for nine minutes. The whole run's figures are interpolated.

| saved loss at | 178 s | 346 s | 476 s |
| --- | --- | --- | --- |
| the rates as they are | 2.50 | 2.14 | 1.95 |
| **0.6 of them** | **2.357** | **2.055** | **1.887** |

That is about a minute sooner, at the same tokens. The gap narrows, and we don't know whether it lasts to 1.7, or what it costs at the end. So **the rates are unchanged,** until a whole run has tried it.

## Our guesses

- **First: wrong.** The trainers' own processors bound, and not the hosts', at 106 tokens/s and not 170.
- **Second: half right.** The median host did well, but nine groups moved in four minutes, and we had not thought of the handover's length.
- **Third: right,** for the short run, which passed 2.12 at about 285 s.
- **Fourth: wrong,** as above.
- **Fifth: near for the time, and too gloomy for the end.**
- **Sixth: a little too quick.** At that pace rc.4 would have passed 2.12 at about 550 s.
- **Seventh: about right.**
