# The first round's last benchmarks

These were the figures at `edf861c`, against the first round's targets. "The present code" means that commit here, and [docs/performance.md](../docs/performance.md) has today's.
The reports are in [docs/results/earlier](../docs/results/earlier/), with seeds 601 to 603. The runs shared one machine of 32 cores, unless the text says otherwise.

**In short.** `home` reaches its target at the first sample, 20 s, against 420 s asked for. So did the baseline. No run here broke a promise. What is missed or in doubt:

- `full-size` made 46, 49 and 59% of the link limit, against 50% asked for. The median misses.
- 1,000 nodes on several machines made 75% of the 50-node rate in the latest run, against 80% asked for. Three earlier runs made 83%. None is of the present code.
- Memory is not flat: it stepped up by 12 to 16% in a storm, and rose by 14% over the last 35 minutes of the soak.
- On a machine with far more work than cores, [a few calls are still late](a-starved-node.md).
- The GPU's gain was never measured.

## `home`

| | target | seeds 601, 602 | |
| --- | --- | --- | --- |
| time to 2.75, s | at most 420 | 20, 20 | met |
| step p99 ÷ p50 | at most 2 | 1.12, 1.09 | met |
| useful tokens after the crash ÷ before | at least 70% | 92%, 94% | met |
| calls drawn by the top 5% of experts | at most 15% | 5.5%, 5.7% | met |
| cost of resetting the experts, bits | at least 0.05 | 2.71, 2.79 | met |
| calls that succeed | at least 95% | 99.9%, 99.9% | met |
| failover p99, s | at most 30 | 10.0, 10.5 | met |
| unsaved age p99, s | at most 60 | 12.9, 13.1 | met |
| back to 3 copies p99, s | at most 60 | 12.9, 14.1 | met |
| broken promises | 0 | 0, 0 | met |

| seed 601 | to 3.53, s | to 2.75, s | loss at 20 s | at the end | useful tokens/s |
| --- | --- | --- | --- | --- | --- |
| `home` (540 s) | 20 | 20 | 2.61 | 1.92 | 23,023 |
| one round a layer (200 s) | 40 | 60 | 5.75 | 2.22 | 17,021 |
| `lab solo` (540 s) | 20 | 20 | 2.39 | 1.92 | 9,724 |
| the baseline's code (100 s, seeds 201 to 203) | 20, 20, 20 | 20, 20, 20 | 2.58, 2.62, 2.62 | 2.15, 2.15, 2.15 | 19,848; 20,876; 21,784 |

The [baseline](baseline.md) held nothing back, and nothing since has made `home` faster. **One core with no network learns
`tiny` as well as 64 machines on home links do, and sooner.** That is the price of 2 s a step, and the reason that a swarm is for models that one
machine can't hold.

Two choices make most of this speed ([journal](optimizer.md)): a preconditioned optimizer, and an embedding that takes its
channels from the last four tokens. The second adds no weights, but it suits bytes and a target that is a trigram's score. Expect less
of it on a vocabulary of words.

## `hot`, `split` and `routers`

| | target | seeds 601, 602 | |
| --- | --- | --- | --- |
| `hot`: the stormed host's answers ÷ before | at least 0.5 | 0.89, 1.34 | met; the storm's own answers count |
| its failures that are refusals | at least 80% | 99.9%, 99.9% | met |
| its memory before the storm, and at most in it, MB | flat | 72 to 80, 69 to 80 | **bounded, not flat** |
| staleness p99 | at most 8 | 5, 5 | met |
| `split`: experts callable at the end | all | 100%, 100% | met |
| the power cut's change to the saved loss | at most +0.03 | -0.003, -0.001 | met |
| `routers` (seed 601): experts callable at the end | all | 100% | met |
| trainers behind NAT ÷ open ones | at least 70% | 90% | met |
| broken promises and unplanned exits in these five runs | 0 | 0 | met |

Each `hot` run resent nearly 300 gradients and each `split` run about 2,300; about 440 and 2,100 were refused as stale. In `split`, 43 and 21 joins were excused
by faults, and the slowest of the others took 9.7 s. Joins that no fault touched are [timed in the simulator](late-joins.md).

The stormed host's heap grows in the storm's first seconds, mostly with the streams that its callers may open, and then stands ([journal](claims-and-overload.md#memory-in-a-storm)).

## `thousand` on one machine

| | target | seed 601 |
| --- | --- | --- |
| void | no | no |
| broken promises | 0 | 0 |
| experts updated | at least 90% | 100% |
| loss at the end | under 3.53 | 1.88 |
| cost of resetting the experts, bits | at least 0.05 | 2.67 |
| memory p50, MB | at most 50 | 38 |
| lookup p99, s | at most 3 | 0.45 |
| time to 2.75, s | | 40 |
| useful tokens/s | | 27,948 |
| kept when 100 nodes crash at once | | 85% |
| failover p99, s | | 21 |
| the slowest of 41 million calls, and the slowest join, s | | 2.67, 9.5 |
| experts callable at the end | | 100% |

This is one run, with nothing beside it; the scenario takes most of 32 cores. The run before it, on earlier code, had two late calls, which [led to a change](a-starved-node.md). In that one, 12 parts also had all four
copies among the 100 nodes that crashed, and waited over 100 s for one to return. Nothing was lost, but it would have been had those nodes gone for good.

## `thousand` on several machines

Every node trains, and each is capped at 0.2 cores. The 1,000 ran on 31 machines of 8 cores, with one more to score; the 50 on three. We had those machines for too short a time
to repeat these runs, so **they are of earlier code, and only estimates for this.**

| | target | 1,000 nodes at `28da400` | 50 nodes at `cdde51b` | 1,000 at `14c040a` | 50 then |
| --- | --- | --- | --- | --- | --- |
| useful tokens/s a node | at least 25 | 257 | 320, 344, 349 | 268, 269, 270 | 323, 320, 346 |
| the same, 1,000 ÷ 50, of medians | at least 80% | **75%**; 80% on the same seed | | 83% | |
| time to 2.75, s | no later than the 50 | 40 | 40, 40, 40 | 40, 40, 40 | 40, 40, 40 |
| loss at 540 s | | 1.76 | 1.93, 1.91, 1.92 | 1.75, 1.76, 1.76 | 1.93, 1.92, 1.92 |
| most bytes sent ÷ the median's | under 10 | 1.7 | 1.2, 1.4, 1.3 | 1.6, 1.8, 1.7 | 1.2, 1.3, 1.3 |
| broken promises | 0 | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| void | no | no | no, no, no | no, no, no | no, no, no |

**The ratio is at its target's edge.** Among 1,000 hosts a trainer is held to about 300 tokens/s by its own limits of 200 messages a second and 3,072 tokens a step, and uses 0.12 of its 0.2 cores.
The 50 are held only by their processors, so they gain from a faster machine and the 1,000 don't. The 1,000 also made 4% less than before, mostly in the first two minutes; we don't know why. In that run
one step took 203 s and one part went unsaved for 165 s, and we haven't found the cause of those either, though [the lab's cap on processors could do it](the-roll-call.md#a-step-of-203-s).
Larger steps would raise the ratio, but [the last such change](step-size.md) cost loss in the first 40 s, and we could not have measured another.

One run of 200 nodes reached 2.75 at the first sample. An early attempt at 1,000 (`void-many-1000-301`) was void.

**Losing a machine.** In one more run, of 220 s at `14c040a`, a machine with 32 nodes was destroyed at 115 s. Every promise held, every expert was
callable at the end, and the next 30 s kept 96% of the useful tokens (`machine-lost-314`).

## `full-size`

| | target | seeds 601, 602, 603 | |
| --- | --- | --- | --- |
| time to 4.0, s | | 40, 40, 40 | |
| useful tokens ÷ what the links allow | at least 50% | 45.9%, 48.7%, 58.7% | **missed** in two |
| loss at the end | under 4.0 | 2.30, 2.26, 2.29 | met |
| unsaved age p99, s | at most 120 | 84, 83, 86 | met |
| trunk gap, worst trainer, s | at most 60 | 54, 47, 52 | met |
| most memory, MB | at most 2,000 | 1419, 1322, 1381 | met |
| broken promises | 0 | 0, 0, 0 | met |

All shared the machine, the third least. Seed 601 on the code before the last changes (`e3888de`) made 41.8%, on a busier machine still.

The gap is the longest that *any one* of 87 shards went without a trainer's gradient.

**The bottleneck is the links' narrower direction.** The limit counts only uplinks, but a call needs both, and the trunk and saves take over a third of the bytes. So the draw of links decides
much: four seeds of earlier code made 49 to 64%. Two rounds of work, on [slow links](slow-links.md) and on [full ones](full-links.md), met the gap and the unsaved age and brought the saved model forward.
They cost about a sixth of the tokens ([timed alternately](earlier-benchmarks.md#full-size)).

## `loom` with all 16 layers

The whole trunk (68M with bytes as tokens, in 565 shards), 4 rounds and no faults, with four nodes on each machine. The held-out
text was only a few kilobytes, because scoring is slow, so these losses are rough. **All are of earlier code, and only estimates for this.** A fifth run was the latest: 15 nodes and 32 experts for 240 s made 257 tokens/s,
reached 2.38 and kept every promise, with 82% of calls succeeding.

| | first | second | third | fourth |
| --- | --- | --- | --- | --- |
| nodes, experts | 21, 32 | 21, 32 | 120, 128 | 60, 64 |
| seconds | 720 | 600 | 400 | 480 |
| useful tokens/s from 120 s on | 172 | 254 | 2,682 | 1,449 |
| step p50, s | 26.5 | 26.5 | 27 | 28 |
| calls that succeeded | 44% | 88% | 72% | 84% |
| loss at the end | 2.20 | 2.31 | 2.00 | 1.95 |
| most memory, GB | 4.0 | 4.2 | 5.0 | 5.6 |
| broken promises | 1 | 0 | 0 | 0 |

The first run had a join of 10.4 s on saturated links, and pushed too much of the trunk at once ([journal](pulling-the-trunk.md)).

## Where the bytes and the seconds go

A visit is one token through one expert and back. Its four rows at 4 bits are 136 bytes in `tiny` and 1,088 in `loom`.

| seed 601 | wire bytes a visit | calls | trunk | saves | DHT | custody | relay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `home` | 241 | 81.1% | 13.8% | 4.0% | 0.8% | 0.2% | 0.0% |
| `routers` | 279 | 67.5% | 14.4% | 4.4% | 3.9% | 0.4% | 9.5% |
| `thousand` | 259 | 69.6% | 3.8% | 16.4% | 8.4% | 1.8% | 0.0% |
| `full-size` | 2,073 | 60.3% | 22.4% | 16.3% | 0.8% | 0.2% | 0.0% |
| `loom`, 16 layers (an estimate, as above) | 3,073 | 49.5% | 32.2% | 16.8% | 1.3% | 0.1% | 0.0% |

| medians, s | a step | its rounds | the rest: the trunk's arithmetic | one call |
| --- | --- | --- | --- | --- |
| `home` | 2.12 | 2 of 1.03 | 0.06 | 0.64 |
| `thousand` | 2.56 | 2 of 1.13 | 0.31 | 0.75 |
| `full-size` | 6.12 | 2 of 2.25 | 1.62 | 0.88 |
| `loom`, 16 layers (an estimate) | 28.00 | 8 of 2.62 | 7.00 | 0.98 |

In `home` a round is the farthest host's round trip and little else. At full size half of it is the time that the rows take to cross the links.

## 45 minutes under churn

`scripts/soak.py`: 32 nodes on `home`'s links, each crashing once an hour, and returning with its own, a stale or an empty disk.
No promise broke, and every expert was callable at the end. [results/soak.csv](../docs/results/soak.csv) has each minute.

| minute | 1 | 10 | 20 | 30 | 40 | 45 |
| --- | --- | --- | --- | --- | --- | --- |
| memory p50, MB | 82 | 91 | 98 | 100 | 105 | 104 |
| the most, MB | 107 | 115 | 143 | 138 | 147 | 156 |
| most open files | 14 | 14 | 14 | 14 | 14 | 14 |
| largest folder, MB | 1.4 | 1.4 | 3.1 | 3.4 | 2.1 | 2.0 |
| largest council log, KB | 257 | 325 | 324 | 303 | 289 | 201 |
| saved loss | | 1.919 | 1.837 | 1.800 | 1.784 | 1.781 |

Files, disks and logs have no trend, and the loss keeps falling. **Memory is not flat.** In a second, shorter run, all the growth that we could count was the scratch space of worker threads, of which a node starts more when the machine is busy.
A volunteer's node has at most 8, but the lab's has no cap ([journal](claims-and-overload.md#memory-over-45-minutes)).

## The GPU

`--features gpu` runs the trunk through wgpu and falls back to the CPU. These figures are of earlier code, and so estimates. On a software driver, the whole `loom`'s gradient was within
3 parts in a million of the CPU's, and four real nodes trained a narrower model through it and kept every promise ([output](../docs/results/gpu.txt)).
No card was to be had, so **what it buys is unmeasured** ([journal](gpu.md)). Expect little:
one core runs that trunk at 132 tokens/s, several times what a home link lets a trainer use.
