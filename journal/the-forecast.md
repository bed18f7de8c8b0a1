# Forecasting a run that can't be made

## The problem

Open Loom is 4,000 nodes with 12B parameters. The largest runs that we can make have 1,000 nodes or full-size experts, but not both.

## Options

- **Divide the uplinks by the bytes a token takes.** That gave the design's 229,000 tokens/s. `full-size` reaches 56 to 64% of that
  bound and the whole `loom` 15 to 33%, so it is no forecast.
- **Simulate it.** Only reasoned about: the simulator does the real arithmetic in one thread.
- **Apply the trainer's pacing rules to a population of links,** with one measured share for what is refused or late. This is
  `scripts/forecast.py`, calibrated on `full-size`.

## The test, which it failed

Each prediction was committed before its run. For 21 nodes with all 16 layers it said 653 tokens/s, and the run made 183. That run
showed two defects in the trainer, and we expected mending them to close the gap. It made 228. With 21 nodes, saves and the trunk take
two thirds of all bytes, and we think that the slowest hosts then refuse or delay so much that every trainer backs off. The method has
no slowest host in it.

We did not refit it to that run, which would have tested nothing. Unchanged, it said 3,732 for 120 nodes with about one expert each,
as Open Loom has, and the run made 2,682 from 120 s on. The prediction is 39% too high, where 25% was asked. Step time came within a
quarter, and upload within a fifth.

So [docs/performance.md](../docs/performance.md) gives the method's figure and also that figure scaled by 0.72. A better method would
find the rate at which the slowest tenth of hosts fill up.
