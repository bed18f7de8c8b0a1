# The whole `loom` again, old code and new

## The questions, as written before the runs

Two hundred nodes of twenty experts each need 900 GB and 500 cores, so only many machines can answer these.

1. How soon does the present code bring the saved 12B model to 2.12 bits per byte? The aim is ten minutes.
2. How soon does 1.0.0-rc.2, on the same kind of machines? [Its one run](the-whole-loom.md) took 31 minutes, but with five nodes crowded on eight cores.
   [A quarter of the model](a-quarter-of-the-loom.md) showed that this cost it much, so a factor taken against that run would flatter us.

Both get `scripts/whole-loom/scenario.toml` as it is, with its crash of a tenth at 900 s, three nodes to a machine, and a score every 120 s.
Each takes its default share of a six-core PC: two cores for the old code, and three for the new.

## The predictions

| | 1.0.0-rc.2 | the present code |
| --- | --- | --- |
| time to 2.12 bits per byte, s | 1,150 (900 to 1,500) | 480 (400 to 620) |
| useful tokens/s a node | 26 | 75 |
| a step, s | 28 | 12.5 |
| loss at 1,860 s | 1.98 | 1.70 |

Half of the model took 402 s, with a rate that had begun to decay by then. Here it has not, which should cost more than twice the tokens gain.
So we expect 2.4 times as soon on like machines, and 3.9 times against the first run.

## The answers

**531 s against 1,141 s, which is 2.15 times as soon.** Ten minutes is met. Three times as soon is not, and the new code had three cores against two.
Each ran once, on seed 1601 and on its own 68 machines of eight cores. Times are interpolated between scores. The new code was `be107555`.

| saved loss at about, s | 125 | 255 | 370 | 490 | 600 | 720 | 840 | 960 | 1,080 | 1,200 | 1,325 | 1,800 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.0.0-rc.2 | 2.925 | 2.579 | 2.455 | 2.393 | 2.348 | 2.285 | 2.226 | 2.176 | 2.138 | 2.101 | 2.070 | |
| new | 2.775 | 2.413 | 2.261 | 2.142 | 2.073 | 2.020 | 1.976 | 1.938 | 1.919 | 1.903 | 1.888 | 1.845 |

**Neither run has a report,** so we have no verdict on its promises, or on whether it was void. The figures are from the lab's progress lines, which showed 0.00% of packets over 100 ms late.
We lost the old run's machines before collecting its files. After [the new run](../docs/results/whole-loom-rc3-1601.txt), the lab had no room to write the model, and ended without a report.

## What we had wrong

- **We predicted 75 tokens/s a node, and got 64 at the peak, 38 at 400 s and 21 by 1,300 s.** Half of the model made 83, and the stand-in says 75 to 109. The cause is not known, though [two faults](bugs/backing-off-among-busy-peers.md#what-it-doesnt-show) that the stand-in couldn't show were mended later. `plan` is fitted to the stand-in, so it shares the error.
- **Crowded machines were not why the old code made 13.** With room it made 8 to 14. Both codes lose most of their rate between the smaller swarms and this one.
- The loss came to 1.845, where we predicted 1.70.
