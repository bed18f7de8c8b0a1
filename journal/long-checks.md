# The long checks of 1.0.0-rc.2

**Result.** The run of 300 million tokens passed, and no scenario that was run broke a promise or was void. The drills found one bug,
a stall that lost nothing. **Only three of the ten scenarios were run,** for want of cores, and `home` and `full-size` are not among them.

All ran on one machine of 32 cores, whose other cores and disk were busy with builds and tests. So their speeds can't be compared with
[those of an idle machine](../docs/performance.md).

## 300 million tokens

It passed at `598ad52a`. [The bug's entry](bug-large-experts.md) has the figures.

## Scenarios

Each ran once, as its file has it, with its own seed and all its faults. The text is Debian's `dict-gcide`.

| scenario | commit | cores | broken promises | packets over 100 ms late | time to the target, s | loss at the end | useful tokens/s | failover p99, s | slowest join, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `hostile` | `33cced25` | 5 | 0 | 0.53% | 140 | 1.880 | 41,736 | none | 8.67 |
| `split` | `33cced25` | 5 | 0 | 0.07% | 20 | 1.883 | 25,272 | 50 | 9.85 |
| `night` | `33cced25` | 5, shared for its last minutes | 0 | 0.02% | 60 | 1.879 | 23,383 | 727, while holders were off | 5.69 |

Every expert was callable at the end of each.

- `hostile` named all eleven liars, each within a minute, and nobody else. It filled its five cores, and reached its target 40 s later than
  [a shortened one](cost-of-the-fixes.md#hostile) did on 32.
- In `split`, 1.0.0-rc.1 had a failover p99 of 37 s, on another seed. We didn't trace the difference. The saved loss was 1.90 before the power cut and after it.

## The drills

These are the 50 reproductions on real processes by which the bugs of 1.0.0-rc.1 were first shown. They use the public commands and the Python client, and
are not in the tree. All shared their cores with other work. We ran 46 at `7fe0a998`, with the client of `598ad52a`, and the four others at `bd660ef0`.
47 passed as they were written:

| the other three | what happened | whose fault |
| --- | --- | --- |
| An owner leaves after 80 steps from Python on features that are not centred | `leave` had not returned after the drill's 300 s. | **The node's.** In ten traces it waited for 90 to 334 s, the longer the younger the last save was, and kept every step. The drill that allows 150 s for that save had passed by chance. [It has since been mended](bug-held-back-saves.md#a-young-expert-that-moves-very-far). |
| A huge call makes no other thread's call late | It had timed no call, and failed on an empty list. | The drill's: the huge call is now refused at once. We made it time at least one, and it passed. |
| A user's files in a node's folder | It waited in vain for the node to join. | The drill's: the node now refuses that folder. We took out the wait, and the files were left alone. |

The drill of a full disk waits for 30 minutes, which is longer than the drills' runner allows, so it was run by itself.

We ran 25 of the drills of the commands again at `33cced25`, and 10 of those of the Python client and of learning at `fd0c1b80`, which has that fix. All passed, the owner that leaves among them.
The rest were not run on that later code.

## Not run

- `thousand` needs the whole machine, `modest` 24 cores, `deep` 20 and `routers` about 14.
- `home` and `full-size` need 16 cores or more, and `hot` about 8. So nothing here ran experts of `loom`'s size, or more than 40 nodes.
- `scripts/rolling-upgrade` needs two more release builds.
- `scripts/whole-loom` needs 41 machines.

## Five hundred new seeds

Of seeds 6000000 to 6000499, at `92fe64a2`, 498 passed. Of those, 36 met a known issue or needed an order, and said so. The other two end with a council that saves nothing. Neither reports a lost save.

- **6000294** fails at `7fe0a998` too. Full disks hold up a change of voters for 42 s, during which four of the new voters are destroyed and a fifth restarts. The change then commits, and
  can't be finished. The simulator looks only at the old voters, so it gives no `order recover`.
- **6000356.** A council has rightly shrunk to five. Three lose power, and one of them is destroyed before the next election. By elimination, the simulator takes a member that was removed for
  serving garbage for a spare that the council should have used, and so gives no order either.

Both are known issues of councils that need an order. The simulator [now sees that](bug-stranded-seeds.md).
