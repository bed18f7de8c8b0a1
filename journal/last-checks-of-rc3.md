# The last checks of 1.0.0-rc.3

All ran on `be107555`, on a machine that was busy with builds.

| check | result |
| --- | --- |
| `long-run.py --slow-mbps 2 --tokens 40e6 --held-out-windows 64` | Passed. The export less the trainers was -0.003 to -0.010 bits. The slow nodes were sent no rows, and the others learned from 92% or more. |
| `long-run.py`, for 300 million tokens | Stopped unfinished, past 114 million. The first two comparisons gave -0.007 and -0.008. |
| `far.toml`, seeds 101 to 103 | The worst host learned from **72.9%**, 99.0% and 96.3% of its rows. The first is not traced. |
| `modest`, seed 5101, on 25 shared cores | **Void,** with 74% of packets late. Training all but stopped, two councils stopped, and 1,032 calls and 245 joins were late. It needs a quiet machine, to rule out a regression. |
| `routers`, likewise | **Void,** with one late join. |
| The stand-in for 1,000, seeds 1 and 3 | Did not form in 300 s. On seed 3 the founder still had 172 experts by then. |

Not run: 2,000 new seeds, `night`, `split`, the stand-in for 4,000, a fresh clone, the installed package, and Wine. The outside check has no new verdict.

## Adopted after these checks

None of the checks above included these commits.

- `16a92e58` computes calls in 32 bits exactly. `1a170276` lets a newcomer train on a shard on which two members agree. `71140574` judges divergence after NaN, a change of mix and a slow rollback. Their own tests pass.
- `c3e747aa` syncs files in one place. `07c42aee` and `6bd849bc` give trainers and hosts one hook for faults. Thirteen simulations have the same digests with them as without.
