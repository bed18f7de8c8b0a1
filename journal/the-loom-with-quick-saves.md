# The whole `loom` with quick saves and cheaper steps

## The questions, as written before the runs

Two short runs of the whole `loom` go side by side, each on 68 machines, with the plan of the long one. Both have saves that take what calls leave, handovers of one expert at a time,
cheaper optimizers and rates at 0.6.

1. When does the saved loss pass 1.887, which took 540 s, and 476 with the lower rates alone? *Our guess:* after 390 s, at 115 tokens/s a member.
2. Served shards lag their optimizers by a tenth. Do deltas of 800 KB/s, in place of 450, bring the loss down sooner, though narrow members then train less? *Our guess:* a tenth sooner.
