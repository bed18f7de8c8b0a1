# Benchmarks of earlier code

[docs/performance.md](../docs/performance.md) has the present code's figures. These are the runs that came before them, with the misses that led to changes, as we wrote them up at `ba87d5f`.
"Now", "the present code" and "the last commit" mean that one or an earlier one; [the end](#where-they-ran) says which. The reports are in [docs/results/earlier](../docs/results/earlier/).

## `home`

| | target | seeds 401, 402, 403 | |
| --- | --- | --- | --- |
| time to 2.75, s | at most 420 | 20, 20, 20 | met |
| step p99 ÷ p50 | at most 2 | 1.12, 1.09, 1.11 | met |
| useful tokens after the crash ÷ before | at least 70% | 93%, 95%, 102% | met |
| calls drawn by the top 5% of experts | at most 15% | 5.6%, 5.6%, 5.6% | met |
| cost of resetting the experts, bits | at least 0.05 | 2.68, 2.83, 2.86 | met |
| calls that succeed | at least 95% | 99.9%, 99.9%, 99.9% | met |
| failover p99, s | at most 30 | 11.0, 10.3, 11.5 | met |
| unsaved age p99, s | at most 60 | 13.0, 13.2, 13.1 | met |
| back to 3 copies p99, s | at most 60 | never short, 12.3, 11.9 | met |
| broken promises | 0 | 0, 0, 0 | met |

| | to 3.53, s | to 2.75, s | loss at 20 s | at the end | useful tokens/s |
| --- | --- | --- | --- | --- | --- |
| now (540 s) | 20, 20, 20 | 20, 20, 20 | 2.60, 2.60, 2.60 | 1.91, 1.93, 1.94 | 23,517; 22,649; 19,303 |
| the baseline (100 s, other seeds) | 20, 20, 20 | 20, 20, 20 | 2.58, 2.62, 2.62 | 2.15, 2.15, 2.15 | 19,848; 20,876; 21,784 |
| one round a layer (200 s) | 40, 40, 40 | 60, 60, 60 | 5.14, 5.44, 5.79 | 2.19, 2.21, 2.27 | 19,329; 17,363; 9,351 |
| `lab solo` (540 s) | 20, 20, 20 | 20, 20, 20 | 2.36, 2.32, 2.35 | 1.88, 1.87, 1.89 | 13,775; 17,150; 13,524 |

The [baseline](baseline.md) held nothing back, and nothing since has made `home` faster. **One core with no network learns
`tiny` better than 64 machines on home links do,** though 200 or 1,000 overtake it within minutes. That is the price of 2 s a step, and the reason that a swarm is for models that one
machine can't hold.

Two choices make most of this speed ([journal](optimizer.md)): a preconditioned optimizer, and an embedding that takes its
channels from the last four tokens. The second adds no weights, but it suits bytes and a target that is a trigram's score. Expect less
of it on a vocabulary of words.

## `hot`, `split` and `routers`

| | target | seeds 401, 402, 403 | |
| --- | --- | --- | --- |
| `hot`: the stormed host's answers ÷ before | at least 0.5 | 0.91, 1.28, 1.06 | met; the storm's own answers count |
| its failures that are refusals | at least 80% | 99.9%, 99.9%, 99.9% | met |
| its memory before the storm, and at most in it, MB | flat | 66 to 86, 66 to 76, 71 to 82 | **bounded, not flat** |
| staleness p99 | at most 8 | 5, 5, 5 | met |
| `split`: experts callable at the end | all | 100%, 100%, 100% | met |
| the power cut's change to the saved loss | at most +0.03 | -0.001, -0.006, -0.003 | met |
| `routers`: experts callable at the end | all | 100%, 100%, 100% | met |
| trainers behind NAT ÷ open ones | at least 70% | 84%, 89%, 92% | met |
| broken promises and unplanned exits in these nine runs | 0 | 0 | met |

Each `hot` run resent about 300 gradients and each `split` run about 2,300; about 480 and 2,100 were refused as stale. In `split`, 29, 45 and 46 joins were excused
by faults, and others that a fault held up took up to 10.0 s. Joins that no fault touched are [timed in the simulator](late-joins.md).

The stormed host's heap grows in the storm's first 10 s, mostly with the streams that its callers may open, and then stayed flat through
a storm of 240 s ([journal](claims-and-overload.md)).

`routers` with seed 221 once stopped saving for good (`last-routers-221`). [That is mended](keeping-a-majority.md), and the same seed now passes (`mended-routers-221`).

## `thousand` on one machine

| | target | seeds 400, 401, 402 |
| --- | --- | --- |
| void | no | no, no, no |
| broken promises | 0 | 121, 0, 0 |
| experts updated | at least 90% | 100%, 100%, 100% |
| loss at the end | under 3.53 | 1.89, 1.88, 1.87 |
| time to 2.75, s | | 40, 40, 40 |
| cost of resetting the experts, bits | at least 0.05 | 2.70, 2.65, 2.69 |
| memory p50, MB | at most 50 | 37, 37, 37 |
| lookup p99, s | at most 3 | 0.44, 0.52, 0.53 |
| useful tokens/s, thousands | | 27.9, 27.7, 28.3 |
| experts callable at the end | | 24%, 100%, 100% |

**Seed 400 broke the 3 s deadline 121 times, and the lab didn't call it void.** The late calls that we looked at came at 479 s and at the end, while a run of `full-size` that we had started beside it filled the machine. It has not been repeated alone.

**In that seed the last client also reached only 24% of the experts.** It calls all 4,096 in 4 s, and was short of processor; [two defects made that a collapse](the-roll-call.md), and are mended.
Since then, alternating on an idle machine for 280 s (`thousand-roll-call-alternating`), and in one whole run of the last node:

| | seeds 461, 462, 463 at `494bc1c` | at `fb181c0` | seed 444, whole |
| --- | --- | --- | --- |
| void, or broken promises | none | none | **void; 4,604 late calls** |
| time to 2.75, s | 40, 40, 40 | 40, 40, 40 | 80 |
| useful tokens/s, thousands | 28.3, 28.3, 28.2 | 28.3, 28.4, 28.2 | 27.8 |
| step p99, s | 7.25, 4.38, 4.75 | 4.38, 4.13, 4.38 | 13.3 |
| experts callable at the end | 100%, 99.9%, 100% | 100%, 99.9%, 100% | **90%** |

In all six, every expert was updated, memory p50 was 34 to 36 MB, and lookup p99 was under 0.75 s. **The whole run was void:** a tenth of its packets were over 100 ms late.
A compiler had three of its cores, and shortly before, the machine's own host had been withholding some of them. We didn't separate those from the last change to the node, so that commit has no valid run of `thousand`.

It was also run alternately with the baseline, at an earlier commit and for 280 s (`thousand-alternating`): 2.75 at 40, 40 and 40 s against 60, 113 and 60, with
28,000 useful tokens/s against 10,000 to 14,000. One of those three was void, with 7 late calls; two of the baseline's were, and all three of them broke promises.
The scenario takes most of 32 cores.

## `full-size`

| | target | seeds 441, 442, 443 | median | seed 444 |
| --- | --- | --- | --- | --- |
| time to 4.0, s | | 40, 40, 40 | | 40 |
| useful tokens ÷ what the links allow | at least 50% | 50.0%, 63.7%, **48.8%** | met, with nothing to spare | 53.7% |
| loss at the end | under 4.0 | 2.27, 2.27, 2.30 | met | 2.28 |
| unsaved age p99, s | at most 120 | 85, 79, 84 | met | 80 |
| the longest, s | | 95, 87, 92 | | 92 |
| trunk gap, worst trainer, s | at most 60 | 49, 48, **65** | met | 56 |
| most memory, MB | at most 2,000 | 1370, 1358, 1368 | met | 1388 |
| broken promises | 0 | 0, 0, 0 | met | 0 |

The gap is the longest that *any one* of 87 shards went without a trainer's gradient. Seed 443 had a failover of 21 s.

**The bottleneck is the links' narrower direction.** The limit counts only uplinks, but a call needs both, and the trunk and saves take over a third of the bytes. So the draw of links decides
much: one seed that we worked on, whose downlinks were mostly slow, made a third of the limit in its first 140 s.

Two rounds of work were each timed against the code before them, alternately on an idle machine, for 420 s (`full-size-*-alternating`):

| | before [slow links](slow-links.md), seeds 411 to 413 | after | before [full links](full-links.md), seeds 431 to 433 | after |
| --- | --- | --- | --- | --- |
| time to 4.0, s | 60, 80, 60 | 60, 60, 60 | 60, 40, 60 | **40, 40, 40** |
| loss at 60 s | | | 3.37, 3.11, 3.27 | 3.08, 2.94, 2.94 |
| at 420 s | 2.26, 2.31, 2.31 | 2.35, 2.44, 2.39 | 2.37, 2.33, 2.33 | 2.35, 2.32, 2.34 |
| useful tokens ÷ what the links allow | 70%, 49%, 54% | 59%, 40%, 46% | 50%, 60%, 59% | 49%, 63%, 57% |
| unsaved age p99, s | 88, 123, 124 | 82, 87, 89 | 84, 84, 83 | 85, 82, 82 |
| worst trunk gap, s | 70, 80, 160 | 49, 48, 64 | 56, 58, 47 | 51, 47, 48 |
| slowest join, s | | | 5.8, 6.0, 6.3 | 10.0, 7.5, 6.7 |

The first met the gap, and cost 15 to 18% of the tokens and 0.1 bits. **The second brought the saved model forward by about 15 s, and won back neither:** the bytes that it took from the trunk went to saves and to slack.
Its joins were slower. The 10.0 s was 9.996, and its history is gone; in a second run of that seed, the only join over 6 s was to an owner that had just been killed.
Seeds 401 to 405 are of the code between the two rounds.

## 45 minutes under churn

`scripts/soak.py`: 32 nodes on `home`'s links, each crashing once an hour, and returning with its own, a stale or an empty disk.
No promise broke, and every expert was callable at the end. [soak.csv](../docs/results/earlier/soak.csv) has each minute.

| minute | 1 | 10 | 20 | 30 | 40 | 45 |
| --- | --- | --- | --- | --- | --- | --- |
| memory p50, MB | 87 | 97 | 98 | 98 | 102 | 102 |
| the most, MB | 121 | 134 | 140 | 140 | 138 | 137 |
| most open files | 14 | 14 | 14 | 14 | 14 | 14 |
| largest folder, MB | 1.4 | 1.5 | 1.4 | 2.1 | 1.5 | 1.5 |
| largest council log, KB | 269 | 315 | 315 | 356 | 354 | 324 |
| saved loss | | 1.934 | 1.850 | 1.823 | 1.809 | 1.805 |

The median's memory rose by 5% after the tenth minute, and the largest by 2%. In an earlier soak it went from 108 MB to 111.

## Where they ran

| runs | commit | machine |
| --- | --- | --- |
| `home`, `hot`, `split`, `routers`, one round a layer | `d08e5a1` | one of 8 EPYC cores each |
| `lab solo`, 50 and 200 nodes | `cdde51b` | 1 to 7 of those |
| the fourth `loom` run | `d08e5a1` | 16 of those |
| 1,000 nodes on several machines | `28da400` | 32 of those; their speeds differ, and tunnels between them use some of their cores |
| `full-size` seeds 441 to 443, the other seeds 441, and the soak | `fb181c0` | 32 cores, shared with each other and with checks |
| `full-size` seed 444 | `ba87d5f` | the same, overloaded |
| `thousand` seed 444 | `ba87d5f` | the same, beside a compiler |
| the other seeds 444 | `ba87d5f` | one of 4 or 8 cores each |
| `full-size` seeds 401 to 403, and the earlier soak | `d08e5a1` | 32 cores, shared with each other and with tests |
| `full-size` seed 404 | `28da400` | the same |
| `thousand` seeds 400 to 402 | `c13585b` | the same; the first shared its first minutes with the soak and with tests, and seed 400 much of its time with `full-size` |
| `full-size`, alternating | `296f4fe` and `d08e5a1`; `494bc1c` and `ec7e050` | 32 EPYC cores, idle |
| the baseline's `home` | `2feb627` | one of 8 EPYC cores |

The node's last change is `ba87d5f`, which repeats small calls to a silent host. Before it, `fb181c0` has the work on full links, on the roll call and on waking owners. The tables above for
`home`, `hot`, `split` and `routers` are older than both, so each ran again on each, and kept every promise:

| | seed 441, `fb181c0` | seed 444, `ba87d5f` |
| --- | --- | --- |
| `home`: time to 2.75, s; step p99 ÷ p50; kept through the crash; top 5% | 20; 1.09; 90%; 5.6% | 20; 1.12; 93%; 5.5% |
| `home`: cost of resetting the experts; failover p99, s; unsaved age p99, s | 2.80; 10.0; 12.9 | 2.78; 10.2; 12.9 |
| `hot`: answers ÷ before; refusals; memory, MB | 1.02; 99.9%; 93 to 100 | 1.20; 99.9%; 81 to 90 |
| `split`: callable; the power cut's change | 100%; -0.004 | 100%; -0.002 |
| `routers`: callable; behind NAT ÷ open | 100%; 85% | 100%; 88% |

A report's name ends with its seed. Seeds under 400, and names that begin `earlier`, `last`, `baseline` or `slow-links`, are of still earlier code. `many-N` is `thousand` with N nodes, all training.
Two runs of `full-size` (seeds 406 and 407) shared a machine with `thousand`, fell behind, and were stopped.
