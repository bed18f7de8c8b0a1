# What the fixes of 1.0.0-rc.2 cost

In calm training, nothing that we could measure. The costs are in faults and in formats, and
[the changelog](../CHANGELOG.md#what-it-costs) lists them.

We timed ba5fea5 and b3cec11 alternately, on 32 idle cores. The later commit has the first fixes, and lacks most of those
that came of attacking them. The times to the target are interpolated between samples.

| scenario | seed | 1.0.0-rc.1, s | with the fixes, s |
| --- | --- | --- | --- |
| `home` | 4301 | 124 | 106 |
| `home` | 4302 | 135 | 103 |
| `home` | 4303 | 139 | 112 |
| `full-size` | 4311 | 94, on one sample | 97 |
| `full-size` | 4312 | 93, on one sample | 94 |
| `full-size` | 4313 | 95 | 95 |

We don't know why `home` gained. One `full-size` swarm took 29 s to form with the fixes, and the other five 18 to 20 s.

**Each run was interrupted** soon after it reached its target, so its report calls it void. No promise had been broken by
then. The runs ended before their scripted faults, and say nothing of failovers, repair or the final loss. `hostile` has
not been run. Neither scenario compresses its pushes as hard as `loom` does, where
[clearing the residual](bug-late-gradients.md) cost 0.07 bits in the study.
