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
