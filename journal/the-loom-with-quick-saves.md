# The whole `loom` with quick saves and cheaper steps

**Finding.** The saved loss reaches 1.7 bits a byte after **693 s, where it took 792, and 1,460 with rc.4.** The aim is 490. Every host now learns from three quarters of its rows.
**The run ends at 1.428, which is worse than the 1.414 before,** although it made 22% more tokens.
**Decision.** Keep the saves, handovers and kernels. Deltas stay at 450 KB/s. The lower rates now apply only while a model is young, which no run has tried yet.

## The questions, as written before the runs

Two short runs of the whole `loom` go side by side, each on 68 machines, with the plan of the long one. Both have saves that take what calls leave, handovers of one expert at a time,
cheaper optimizers and rates at 0.6.

1. When does the saved loss pass 1.887, which took 540 s, and 476 with the lower rates alone? *Our guess:* after 390 s, at 115 tokens/s a member.
2. Served shards lag their optimizers by a tenth. Do deltas of 800 KB/s, in place of 450, bring the loss down sooner, though narrow members then train less? *Our guess:* a tenth sooner.

Then the whole run, which also has pushes of their former size, copies on wide uplinks, and gradients for a group that is split by a handover:

3. When does the saved loss reach 1.7, and where does it end with the lower rates? *Our guess:* after 560 s, and at 1.37.
4. After a tenth crash, does every host learn from three quarters of its rows, and is failover's p99 under 30 s? *Our guess:* all but two hosts, and 35 s.

## The short runs

They are of `2ca3e92e`, ran once each, and were stopped after eight minutes. A fault in the sizing of pushes made those a little over half of their usual size in both.

| deltas, KB/s | tokens/s a member | a step, s | served shards' lag | saved loss |
| --- | --- | --- | --- | --- |
| **450** | 134 | 12.0 | 21% | 2.025 at 286 s; **1.904 at 372** |
| 800 | 103 | 11.2 | 15% | 2.007 at 312 s; 1.889 at 403 |

Richer deltas teach more from a token, and cost nearly a quarter of the tokens. At 372 s they are 0.02 behind. So 450 stays.

## The whole run

It is of `01c28784`, on 68 machines of eight EPYC cores, with the three slowest of 71 left out. [Its table](../docs/results/whole-loom-rc5-1601.txt) and [its report](../docs/results/whole-loom-rc5-1601.json) are in `docs/results`.
**It is void,** since one machine delayed 1.8% of its packets. The lab's judge found no broken promise and no loss. Each column is one run, on other machines.

| | rc.4 | [with groups](the-loom-with-groups.md) | **now** | aim |
| --- | --- | --- | --- | --- |
| **saved loss** of 2.12; 1.8; 1.7, after s | 492; 1,094; 1,460 | 360; 646; 792 | 240; 521; **693** | 1.7 in 490 |
| the loss at the end; with the experts reset | 1.650 | 1.414; 1.61 | **1.428;** 1.63 | 1.40 |
| useful tokens/s a member: from 300 to 900 s; at the end | 53; 38 | 90; 86 | 115; 92 | 250 |
| a step: median; p99, s | 21; 64 | 13; 38 | 11.3; 24 | 11; 16 |
| a new owner after a crash: median; p99, s | 59; 89 | 14; 61 | 13; 38 | 15; 30 |
| experts' unsaved age: median; p99; most, s | 252; 816 | 152; 912; 1,809 | 74; 440; 1,245 | 120; 180 |
| saves and repairs, KB/s a member | 500 | 500 | **550** | 450 |
| the share of its rows that the worst host learned from | 72% | 14% | **76%** | 75% |
| experts that moved for lateness or slowness; for evenness | | 688; 1,311 | 199; 335 | |

**The limit** is 353 tokens/s a member, by three cores at the recorded 8.5 ms a token. Links that carried only rows would allow about 1,190. So we are at a third of it, where the aim is a half.

| from 300 to 900 s | |
| --- | --- |
| **a step's seconds:** forward rounds; arithmetic; backward rounds | 5.1; 4.1; 2.6 |
| **what spaced the steps:** hosts' processors; the trainer's own; its link; the rest | **47;** 31; 15; 7% |
| **computing,** cores of 3 | 1.8, or 15 ms a token: experts 0.56, trunk 0.39, optimizers 0.32, compressing pushes 0.13, shards and deltas 0.11, the rest 0.27 |
| **sending; on disk; waiting** | 45%; 5%; 41% |
| **bytes:** saves; pushes; deltas; rows; overhead | 27; 25; 20; 18; 8% |

| when half; 90%; the last had, s | | why the last were last |
| --- | --- | --- |
| experts: an owner | 21; 23; 25 | |
| trainers: finished a step | 55; 65; 120 | Not traced. Their links were no narrower than the rest. |
| experts: a first save | 95; 166; 455 | Not traced. Their owners' links were no narrower either. |
| a new owner, after a crash | 13; 16; 74 | Not traced. |

## What stands in the way

1. **Too few members host.** Those under 15 Mbps now have 6 experts each and use one core of three, while the wide ones have 29. So over a quarter of the hosts have two groups, and their processors set the rate.
   In the short run the narrow had about half as many experts as the wide, and the swarm made 134 tokens/s against 117. That run also had smaller pushes, so placement may not be all of it.
2. **The rate doesn't come back after the crash.** It is 92 at the end. Fetched checkpoints grow from 17% of the bytes to 26%, with the returns and the hourly snapshot. That was not traced further.
3. **The served loss follows the tokens.** It passed 1.72 at about 10 million of them in both whole runs, and the saved loss passed 1.7 at 14 or 15 million. To be there in 490 s needs about 170 tokens/s a member, or a saved model that lags less.
4. **Three nodes share eight virtual cores with their emulated links.** The median machine was 77% busy, and the busiest five over 97%. No member used over 2.5 of its three cores in the short run. Two nodes to a machine would show what three cores give, for half as much again.
5. **The text has 32 million tokens, and this run made 38.** So the end also measures repeated text.

**Each change's gain by itself is not known at this size.** Saves, handovers, kernels and placement ran only together. Their own entries have small or simulated runs.

## The rates

With rates at 0.6, this run led the last by 0.23 bits at 151 s, by 0.11 at 561 and by 0.01 at 1,216, and ended 0.014 behind. It had more tokens, shorter steps and fresher saves all along.
So we blame the rates, as [the study](the-recipe-at-width.md#what-gained-nothing) had warned: an early decay won its short runs and lost its long one. The sampled head and the cheaper optimizer are also new, and
[lost nothing at a width of 256](a-cheaper-token.md). No run parts the three at this width, since we could get no graphics card.

The factor is now a cap on the decay with age. A part's rate is level at 0.6 for 355 turnarounds, and then as it always was. That lies between the two schedules that ran, and **it has not run itself.**

## Our guesses

- **First: about right** for the time, and low for the tokens.
- **Second: wrong.** The study's 1.2 times for twice the deltas left out the tokens that they displace.
- **Third: wrong on both counts.** We took the short run's lead for one that would last.
- **Fourth: a little too gloomy** for the hosts, and near for the failover.
