# The whole `loom` with quick saves and cheaper steps

## The questions, as written before the runs

Two short runs of the whole `loom` go side by side, each on 68 machines, with the plan of the long one. Both have saves that take what calls leave, handovers of one expert at a time,
cheaper optimizers and rates at 0.6.

1. When does the saved loss pass 1.887, which took 540 s, and 476 with the lower rates alone? *Our guess:* after 390 s, at 115 tokens/s a member.
2. Served shards lag their optimizers by a tenth. Do deltas of 800 KB/s, in place of 450, bring the loss down sooner, though narrow members then train less? *Our guess:* a tenth sooner.

Then the whole run, which also has pushes of their former size, copies on wide uplinks, and gradients for a group that is split by a handover:

3. When does the saved loss reach 1.7, and where does it end with the lower rates? *Our guess:* after 560 s, and at 1.37.
4. After a tenth crash, does every host learn from three quarters of its rows, and is failover's p99 under 30 s? *Our guess:* all but two hosts, and 35 s.
