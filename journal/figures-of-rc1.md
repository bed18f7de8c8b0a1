# The figures of 1.0.0-rc.1

These are the last runs of every scenario at full length on a quiet machine, made on 2 January 2027. Times are to each scenario's
target, in bits per byte of `gcide.dict.dz`. A cell has one figure for each run, and no run broke a promise or was void.
Their reports, their plot and `scripts/plot-results.py`, which drew it, are in the tree of `29506178`.

| scenario | nodes | target | time to it, s | the first round's code, s | one core alone, s | loss at the end | useful tokens/s | failover p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `home` | 64 | 1.95 | **137** | 336, 355, 340 | 300 | 1.78 | 87,358 | 13 |
| `modest` | 200 to 300, at 0.08 cores | 2.05 | **77** | 177, over 300 | 242 | 1.86 | 79,649 | 20 |
| `thousand` | 1,000 | 1.95 | **158, 173** | 273, on the second's seed | | 1.78, 1.78 | 65,459; 66,108 | 24, 29 |
| `full-size` | 16 | 2.40 | **83** | 275, 267, 298 | | 1.64 | 7,545 | 17 |
| `deep`, on four machines | 20 | 2.55 | **167** | 532, 826, 573 | | 1.99 | 1,292 | 25 |
| `hostile`, and the same calm | 40 | 2.10 | 104, and 79 | | | 1.85, and 1.83 | 48,526, and 61,174 | |
| `hot` | 48 | | | | | 1.87 | 42,808 | |
| `routers` | 30 to 90 | | | | | 1.86 | 66,117 | 20 |
| `split` | 36 | | | | | 1.88 | 27,417 | 37 |
| `night` | 30 | 2.30 | 56 | | | 1.90 | 16,294 | 726, while holders were off |
| [the whole `loom`](second-round-benchmarks.md#the-whole-loom), on 40 machines | 200 | | | could not start | | 2.12 | 2,684 | 161 |

These are of 1.0.0-rc.1, but for its last small fix, which acts only after a pause. `deep` and `thousand` lack one to three more, and the whole
`loom` is of older code. The first round's code mostly ran on other seeds.

At full size a token taught more than in the first round. In `home` it taught less at first, and the gain came from four times as many.

## Its limits

Most have not been measured again, so they may still hold.

- No trainer has filled a link of 500 Mbps.
- With twenty experts a node, a failover took up to 287 s, and work went unsaved for up to 1,714 s. Saves now get twice the
  share of such a link, and [repair goes first](bugs/slow-repair.md).
- A slow trainer's gradients reach some shards seldom. The worst wait was 34 to 244 s in `full-size` and 185 s in `deep`,
  where the median trainer's was 65 s and we want 60.
- While a crowd of 100 joins `modest`, a node's rate falls to about 55% of its best, where we want 70%.
- After a tenth of `thousand` crashes, the next 30 s have 77 to 78% of the tokens of those before. The first round's code
  kept 87% of a much lower rate.
- With all 1,000 nodes training, a node made 385 tokens/s, or 58% of what it makes among 50. We want 400 and 90%. That run
  was of earlier code, was void, and had one late call.
- `full-size` makes all that its links allow at 8 bits when it has the processors, but on some machines only 71 to 87%.
- Calls are late if their caller suddenly has [less than about a hundredth of a core](bugs/sudden-starvation.md), and
  joins are late to an owner that has as little. Earlier code had 4,604 late calls in one void run, and 2,551 in
  [a run of `home`](second-round-benchmarks.md) that was never traced.
- About one simulator seed in 400 failed with 1.0.0-rc.1 ([the list](bugs/bugs-from-the-simulator.md#the-releases-seeds)).
- A part is lost if all its holders are destroyed before it can be copied again. That happened in two runs, to two experts
  and to three shards, before [repair went ahead of other saves](bugs/slow-repair.md).
- Nodes that a game has starved can raise the saved loss when they resume: by 0.07 for under a minute, in `modest`.
- A node of the smallest model takes 150 to 400 MB while it trains, two to four times what it did in the first round. In
  [two hours of churn](two-hours-of-churn.md) the largest grew by 16%, to 758 MB. In a smaller swarm such a rise was
  [memory that the allocator keeps](bugs/memory-under-churn.md), and no leak.
