# The whole `loom` with roles, one rate and a lasting residual

**Finding.** The saved loss falls no sooner than in 1.0.0-rc.4. Steps have shorter tails and the rate no longer winds down, but the worst host's experts learn from
far fewer of their rows, and on these machines the processor binds.
**Decision.** Keep the new rules, which [the new messages](messages-for-groups.md) need, and mend the worst host and the needless moves before those.

## The questions, as written before the run

The hollow model has no loss, and its computing is fitted to 1.0.0-rc.4. So only real arithmetic on 68 machines can answer these.

1. With 32 visits a token still, how much sooner does the saved loss fall? rc.4 reached 1.7 bits a byte after 1,460 s. *Our guess:* 800 s, and an end at 1.52.
2. Does the rate hold through the crash of a tenth and the first snapshot? *Our guess:* 95 useful tokens/s a member when calm, and 80 in the last ten minutes, where rc.4 had 53 and 38.
3. Where does the time go now? *Our guess:* rounds, which full links and processors make longer; and saves, which fall further behind.

## A further question, written ten minutes into that run

Its machines turned out to be of an older processor than rc.4's were, and its saved loss was behind rc.4's at 250 and 360 s.

4. Is that the machines, or does the lead or the rarer version harm learning at this size? Four swarms of `quarter.toml` on like machines can tell: rc.4, the new code, that without the lead, and
   that with a version at every step too. *Our guess:* the new code is best by 600 s, and the lead makes no difference.

## The runs

The whole `loom` ran once, at `9fbc6424`, as [rc.4's did](where-the-time-goes.md#the-runs). [Its table](../docs/results/whole-loom-roles-1601.txt) and
[its report](../docs/results/whole-loom-roles-1601.json) are in `docs/results`. Six of 74 machines were left out beforehand, by a short probe of their processors.
A first start was broken off to take in a fix. The build lacks the last changes to the rate and to shares, which the quarters have.

**All five runs are void,** as rc.4's was: on the worst machine 1.2 to 3.0% of the packets were over 100 ms late. The lab's judge found no broken promise and no loss in any.
The lab still exits with 1, since experts stay unsaved for over 85 s.

**The two whole runs had different processors.** Here the arithmetic was about 1.7 times as slow: an expert's step took 129 ms against 76, in the same kernels.
We did not run rc.4 again on these machines, which was a mistake. So only the quarters compare like with like.

| the whole `loom`, 200 members | rc.4, on faster machines | with roles | aim |
| --- | --- | --- | --- |
| **saved loss** of 2.12; 1.8; 1.7 bits a byte, after | 492; 1,094; **1,460 s** | 511; 967; **1,467 s** | 1.7 in 490 s |
| the loss at the end | 1.650 | 1.638 | |
| useful tokens/s a member: calm; at the end | 53; 38 | 57; 52 | 130, of a limit of 319 |
| a step: median; p99 | 21; 64 s | 17.5; 30 s | 11; 16 s |
| a new owner after a crash: median; p99 | 59; 89 s | 20; **141 s** | 15; 30 s |
| **the worst host's experts learned from** | 72% of their rows | **36%** | 75% |
| bytes that were rows which taught something | 23% | 29%, and 22% at the end | |

| a quarter, 50 members on like machines, at once | to 2.4; 2.25 bits, s | saved at 600 s | useful tokens/s | a step, s | the worst host |
| --- | --- | --- | --- | --- | --- |
| rc.4 | **295; 443** | 2.176 | 3,197 | 18.5; 40 | **92%** |
| `3c0e3cf8` | 331; 457 | 2.164 | 2,985 | 19; 34 | 43% |
| that, without the lead | 330; 447 | 2.179 | 3,255 | 18; 37 | 65% |
| that, with a version at every step too | 340; 505 | 2.198 | 2,657 | 20; 36 | 57% |

Each ran once. The second and third rows differ by 9% in tokens for no reason that we know, so take that as the noise.

## Where the time goes now

| from 300 to 900 s | |
| --- | --- |
| **a step's seconds:** arithmetic; forward rounds; backward rounds; first pulls | **8.2;** 6.8; 3.4; 1.3 |
| **what spaced the steps:** the trainer's own processor; its link; the bound on influence | **54;** 35; 8% |
| **computing,** cores of 3 | 1.8: experts 0.70, trunk 0.35, optimizers 0.23, the rest 0.52 |
| **sending; on disk** | 50%; 6% |
| **bytes:** rows that taught; saves; pulls; pushes | 29; 22; 13; 12% |
| forward rows: cut off; refused as busy | 4.7; 2% |

| when half; 90%; the last had, s | | why the last were last |
| --- | --- | --- |
| experts: an owner | 33; 36; 45 | |
| trainers: finished a step | 110; **1,270;** 1,695 | Probably members that only hosted at first. That was not traced. |
| experts: a first save | 346; 494; 1,091 | Their owners' links were a little narrower. |
| a new owner, after a crash | 20; 68; 170 | Not traced. |

## What stands in the way

1. **The worst host learns from far fewer of its rows than in rc.4.** That weakens a promise, and comes first. No step waits for a late host now, and moving its experts has not made up for that.
   [A further run](#a-question-that-those-runs-raised) shows which hosts that is.
2. **Experts don't stay put.** They moved 2,890 times for late answers and 1,706 times to even the load, where all rc.4's parts moved 620 times in its first 900 s.
   Members under 15 Mbps ended with 13 experts each, though they were to have none. Lateness that all hosts share probably moves experts in circles.
3. **The processor binds before the link.** Half of the steps were spaced by it, and hosts refused calls before their allowances fell. A call still has only nine rows.
   [Groups](messages-for-groups.md) save messages but no arithmetic, so they alone won't give 130 on three such cores.
4. **More tokens did not buy a lower loss late in the run.** At 1.8 this run was 12% ahead, and at 1.7 level. The learning rates were not tuned again.
5. Saves and the snapshot's fetches still take a fifth to a third of the bytes.

## Our guesses

- **The first was wrong.** We guessed 800 s and an end at 1.52, and got 1,467 s and 1.638. The quick study's gain of 1.3 for a lasting residual did not show.
- **The second was half right.** The rate now holds through the crash and the snapshot, but at 52 to 57, and not 80 to 95.
- **The third was wrong.** Arithmetic is the largest part of a step. The hollow model charges the faster machines' times, so it could not have shown that.
- **The fourth was wrong too.** On like machines the new code is no sooner than rc.4. The lead makes no difference that one run can see. A version at every step does look worse.

## A question that those runs raised

5. The worst host's figure covers the whole run. Is it a host that lost its experts after a bad first minute, on few rows, or do some hosts miss over a quarter all along?
   A quarter with each host's rows by the minute can tell. *Our guess:* the former, and under 1% of all rows go to hosts that are below three quarters.

**The guess held, in one quarter** of `3c0e3cf8` on still older machines, read from its ledgers after 450 s. Of 33 hosts, one was below three quarters. It learned from 31% of its rows,
refused many calls as busy, and had lost all its experts within 160 s. It got 0.5% of all rows. The next worst learned from 78%.

| seconds | 0 to 80 | to 160 | to 240 | to 320 | to 400 | to 450 |
| --- | --- | --- | --- | --- | --- | --- |
| rows learned over rows sent, in all | 61% | 89% | 91% | 91% | 86% | 88% |
| hosts below three quarters | 32 | 6 | 1 | 0 | 0 | 0 |
| experts moved for late answers | 43 | 42 | 20 | 15 | 32 | 26 |

The first column also counts the steps that were still in flight as lost, which is about a quarter of it.
**So the lowest figure is a bad start, but every host does learn from less than it did.** The median host had 84%, where rc.4's *worst* had 92%, and moves for lateness never stop.
The whole `loom` was not read in this way.
