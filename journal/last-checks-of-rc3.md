# The last checks of 1.0.0-rc.3

## The final code

These ran on `8daf1863`, once each, on a machine that they shared with each other. [The outside check](outside-check-of-rc3.md), [2,000 new seeds](two-thousand-seeds-of-rc3.md) and [the timings](timing-of-rc3.md) have their own entries.

| check | result |
| --- | --- |
| `long-run.py --held-out-windows 64`, for 300 million tokens | Passed, in 78 minutes. The export less the trainers was -0.002 to -0.008 bits. The quarters' means were 1.805, 1.726, 1.713 and 1.701. |
| the same with `--slow-mbps 2 --tokens 40e6` | **Stopped at 20 million,** for lack of time. Three comparisons gave -0.004 to -0.012. The slow nodes were sent no rows. |
| `night`, whole, seed 70913 | Every promise held, and it ended at 1.877. It made 15,666 useful tokens/s, where rc.2 had made 23,383 on another seed and ended at 1.879. |
| `split`, whole, seed 70913 | Every promise held, and it ended at 1.899. The one score taken 10 s into its power cut was 2.282, between 1.919 and 1.914. We didn't trace that. |
| `far.toml`, seeds 101 to 103 | The worst host learned from 99.7%, 99.0% and 99.3% of its rows. |
| A fresh clone | The demo and `cargo install` worked. The full tests passed in another checkout. |
| `pip install ".[torch]"`, used outside the checkout | The 47 tests of calls and layers passed against it. PyTorch was already installed. |
| Folders of `ba5fea5` and `f9f28bba` | The outside check's `upgrade` drills held, with those builds. |
| Windows, under Wine 8 | Passed at the third attempt, as below. It was cross-built with rustup's target, and not by the release script. |

**At first the Windows node couldn't listen at all.** `quinn-udp`, which is new in this release, asks an IPv4 socket for `IPV6_V6ONLY`, and Wine 8 refuses. The library does that on every Windows, so we take it for a gap in Wine,
and the script now supplies the answer. That is not verified on Windows. In the second attempt the node trained, but its cores were crowded and it was given no experts. The third had quiet cores.

Not run on this code: the whole `loom`, `deep`, `hot`, `hostile`, `modest` and `routers`. The stand-in for 4,000 has never run.

## Before the last fixes

These ran on `be107555`, on a machine that was busy with builds.

| check | result |
| --- | --- |
| `long-run.py --slow-mbps 2 --tokens 40e6 --held-out-windows 64` | Passed. The export less the trainers was -0.003 to -0.010 bits. The slow nodes were sent no rows, and the others learned from 92% or more. |
| `long-run.py`, for 300 million tokens | Stopped unfinished, past 114 million. The first two comparisons gave -0.007 and -0.008. |
| `far.toml`, seeds 101 to 103 | The worst host learned from **72.9%**, 99.0% and 96.3% of its rows. The first is not traced. |
| `modest`, seed 5101, on 25 shared cores | **Void,** with 74% of packets late. Training all but stopped, two councils stopped, and 1,032 calls and 245 joins were late. On a quiet machine [it didn't collapse](timing-of-rc3.md#modest-and-routers). |
| `routers`, likewise | **Void,** with one late join. |
| The stand-in for 1,000, seeds 1 and 3 | Did not form in 300 s. On seed 3 the founder still had 172 experts by then. |
