# The final runs of 1.0.0-rc.5

**Finding.** Among 200 members the saved loss reaches 1.7 bits a byte after **588 s, where rc.4 took 1,460. The aim was 490.** It ends at 1.331, where the aim was 1.40.
Among 4,000 the silent start is gone, and each of 67 trainers makes 270 tokens/s. Both runs are void, and each ran once.
**Decision.** This round's work on speed stops here. [What stands in the way](#what-stands-in-the-way) is the saved model's lag, the round trips of a step, and the narrower links.

## The questions, as written before the runs

A short run of the whole `loom` comes first, with two members on each machine of seven cores. It has the head's lower rate, huge pages, an earlier first step and balanced holders.

1. Does any of those do harm, to the start, to memory or to the loss? [The last run](hosts-count-what-they-do.md) scored 1.965 at 280 s. *Our guess:* none, and 1.89.

Then the released code runs:

2. On the same kind of machines, when does the whole `loom`'s saved loss reach 1.7, and where does it end? *Our guess:* after 540 s, and at 1.39.
3. Does the rate come back after the crash, and do all hosts learn from three quarters of their rows? *Our guess:* 92% of it, and all but one.
4. Among 4,000 real members, is the silent start gone? *Our guess:* half of the trainers have finished a step after 70 s, and they make 170 tokens/s.
5. Do the eight scenarios hold at full length, on new seeds? Several need more cores than one machine has. *Our guess:* `hot` is void on eight cores, and `modest` has late calls.

## The short run

It lasted 300 s. Members made 183 tokens/s on 1.65 cores, where they had made 187 on 1.87, and a step took 9.0 s and not 9.8. The median member's memory rose from 3.2 to 3.6 GB.
The saved loss was 2.057 at 248 s, which is about 0.03 *worse* than before. The two runs' rates decayed to different ends, which we had overlooked, so that is weak evidence. But it showed none of the expected gain of 0.07,
and we [took the head's rate back](the-heads-rate.md). [Balanced holders](a-slow-holder.md) gained nothing either, and went too.

## Two hundred

This run and those below are of `db69b1c1`. It had 100 machines of seven cores for its members, with the three slowest of 103 left out. They were an older kind than the short runs', on which a step took 2.9 s of processor and not 1.9.
[Its table](../docs/results/whole-loom-final-1601.txt) and [its report](../docs/results/whole-loom-final-1601.json) are in `docs/results`. **It is void,** since one machine delayed 1.0% of its packets. No promise broke, and no save was lost.

| | rc.4 | [with quick saves](the-loom-with-quick-saves.md) | **final** | aim |
| --- | --- | --- | --- | --- |
| members on a machine; its cores | 3; 8 | 3; 8 | 2; 7 | |
| **saved loss** of 2.12; 1.8; 1.7, after s | 492; 1,094; 1,460 | 240; 521; 693 | 226; 463; **588** | 1.7 in 490 |
| the loss at the end; with the experts reset | 1.650 | 1.428; 1.63 | **1.331;** 1.58 | 1.40 |
| useful tokens/s a member: from 300 to 900 s; the last six minutes | 53; 38 | 115; 92 | 140; 155 | 250 |
| the rate of a live member from 900 to 1,200 s, over the calm one | | 97% | 91% | 95% |
| a step: median; p99, s | 21; 64 | 11.3; 24 | 10.3; 20 | 11; 16 |
| half; the last of the trainers had finished a step, s | 75; 730 | 55; 120 | 50; 130 | 40; 90 |
| a new owner after a crash: median; p99; most, s | 59; 89 | 13; 38; 74 | 13; 22; **290** | 15; 30 |
| experts' unsaved age: median; p99; most, s | 252; 816 | 74; 440; 1,245 | 78; **512;** 1,063 | 120; 180 |
| saves and repairs in the calm, KB/s a member | 500 | 550 | **580** | 450 |
| the share of its rows that the worst host learned from | 72% | 76% | 80% | 75% |

**The limit** is 423 tokens/s a member, by three cores at the recorded 7.1 ms a token. We are at a third of it, where the aim is a half. These machines took 13 ms a token with all of a member's work.
A step's arithmetic fell from 3.5 to 2.5 s in the run's second half, perhaps as other tenants left the machines. So the rise to 155 doesn't show that the rate recovers.

| from 300 to 900 s | |
| --- | --- |
| **a step's seconds:** forward rounds; arithmetic; backward rounds | 5.1; 3.4; 2.6 |
| **what spaced the steps:** the trainer's processor; its link; the bound on its influence; its memory; hosts | 46; 41; 8; 4; 0% |
| **computing,** cores of 3 | 1.8: experts 0.56, trunk 0.43, optimizers 0.33, compressing pushes 0.14, shards and deltas 0.09, the rest 0.28 |
| **sending; on disk; waiting** | 49%; 6%; 40% |
| **bytes:** saves; pushes; rows; deltas; overhead | 31; 22; 20; 17; 9% |

| when half; 90%; the last had, s | | why the last were last |
| --- | --- | --- |
| experts: an owner | 23; 24; 27 | |
| trainers: finished a step | 50; 60; 130 | Not traced. Their links were no narrower than the rest. |
| experts: a first save | 96; 162; 773 | Not traced. Their owners' links were no narrower either. |
| a new owner, after a crash | 13; 17; 290 | Not traced. Only 11 heirs had to fetch a save, for 48 s at most. |

The run made 52 million tokens from a text of 32 million, so its second half repeats text. **We can't say how much of the gain over the last run is the software's,** since the machines differ too.
The better end may be the rates': this is the first run in which they are capped only while the model is young.

## What stands in the way

1. **About 145 of the 588 s teach the saved model nothing.** The first steps end at 50 s, and the saved model lags the served one by [about 95 s](a-slow-holder.md). Saves already take 31% of the bytes, so a shorter lag needs smaller deltas.
2. **Round trips are 7.7 s of a step.** Eight rounds cross links of up to a second. Ending them sooner loses far hosts' rows, and the worst host is near its bound.
3. **Cores and links now bind about equally.** On the quicker machines of the short run, links spaced two thirds of the steps at 183 tokens/s, while the average link was half used. A member's narrower direction limits it, and rows are only a fifth of the bytes.
4. **A token is worth little.** In [the study's toy](a-tokens-worth.md) it is 0.35 of a dense model's, where the aim is 0.8. No graphics card could be had for a study at the real width.

## Four thousand

This is [`four-thousand.toml`](../scripts/whole-loom/four-thousand.toml), shortened to 300 s with the crash at 170, on 68 machines of eight cores. As before, the lab was patched to give each of 67 machines one trainer.
[The table](../docs/results/loom-4000-final-1602.txt) and [the report](../docs/results/loom-4000-final-1602.json) are from `lab check`. **We stopped the machines about 85 s after the end, to stay within our budget.** So the run is void, and the last probe's reach is not known.

| | rc.4 | [before](thousands-at-work.md#four-thousand-real) | **final** | aim |
| --- | --- | --- | --- | --- |
| useful tokens/s a trainer: calm; in the two minutes after the crash, with the dead counted | 63 | 125 to 150 | **270;** 225 | 250 |
| half of the trainers had finished a step: s after time 0; after the last launch | 150; 270 | 205; 265 | **20;** 80 | 40 |
| a step: median; p99, s | 14.8; 53 | 12.5; 64 | 10.3; 32 | |
| a new owner after a crash: median; p99, s | 14; 86 | 20; 110 | 16; **29** | p99 of 30 |
| experts' unsaved age: median; p99, s | | 37; 70 | 44; 68 | 120; 180 |
| the share of its rows that the worst host learned from | | 0% | **61%** | 75% |

No promise broke, and no council stopped. A first check, of a copy that was taken while the record still grew, called 2,402 calls unanswered, and those that it printed were under way when the copy was made. The check of the whole record found none.
**4,000 members have never all been at work,** even hollow. That needs about 2,000 cores.

## The eight scenarios

Each ran once, with `gcide` as its text. `check/history.py` judged the saves, versions and gradients of all but `deep` from outside.

| | seed | machines | the lab's verdict | time to its loss, s | the worst host learned from |
| --- | --- | --- | --- | --- | --- |
| `home` | 64501 | 6 | held | 120 | 97% |
| `routers` | 64502 | 5 | held | 40 | 79% |
| `modest` | 64503 | 6 | **9 calls took 3.13 s, and 4 joins up to 12.4 s** | 160 | **0%** |
| `thousand` | 64504 | 11 | void; **11,831 calls and a join were late** | 360 | **26%** |
| `deep` | 64505 | 7 | held, but **365 parts waited over 85 s for a save,** and one 193 | 180 | 96% |
| `night` | 64506 | 1 | held | 800 | 98% |
| `hostile` | 64507 | 1 | held, and named its 11 liars and nobody else | 120 | 77% |
| `hot` | 64508 | 1 | void; held | 40 | 88% |

- `deep` trained for all its 900 s, but its scoring fell behind. We judged its record when the scores had reached 560 s.
- The outside judge's only complaint was in `hostile`: 113 saves lacked a copy. [A liar that keeps no copies](the-last-seeds.md) explains the three that it printed.
- `thousand` showed that trainers don't slow down on a full machine. [That is partly mended](a-starved-trainer.md).

Of 1,000 new simulator seeds, 995 passed. [The other five](the-last-seeds.md) were one wrong answer, which is mended, and four errors of the judge.

## Our guesses

- **First: wrong** about the loss.
- **Second: 50 s too hopeful,** and too gloomy about the end.
- **Third: right** about the rate, and all hosts did.
- **Fourth: too gloomy** on both counts.
- **Fifth: right,** but we had not foreseen `thousand` or `deep`.
