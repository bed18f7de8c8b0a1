# The long checks of 1.0.0-rc.2

**Result.** The run of 300 million tokens passed, as did all 50 drills and the rolling upgrade, and no scenario broke a promise.
**The long run with two slow hosts failed,** and [that bug is open](bugs/slow-hosts-experts.md). `thousand` was void, and [some scenarios were not run](#not-run).

All ran on one machine of 32 cores. Except for `thousand`, its other cores and its disk were busy with builds and tests, so the speeds can't be compared with
[those of an idle machine](figures-of-rc1.md). [The cost of the fixes](cost-of-the-fixes.md) was timed apart. Of the commits below, `5062729a` is the latest.
`2b161058` lacks two of its fixes, `63c0676b` the last batch, and `33cced25` is older still.

## The export and the trainers

`scripts/long-run.py`, at `63c0676b`. The export may differ from the trainers' score by 0.03 bits, and no quarter's mean may be above the one before.

| hosts | tokens | the export less the trainers, bits | the quarters' means | |
| --- | --- | --- | --- | --- |
| five alike | 300 million, in 104 minutes | -0.008 to -0.014, in eight comparisons | 1.755, 1.640, 1.627, 1.570 | passed |
| two of five at 2 Mbps | 20 million | -0.005 to +0.016, in eight | 2.080, 1.958, 1.894, **1.896** | **failed** |
| the same, from that run's export | 20 million more | +0.004, +0.013, **+0.039, +0.050** | 1.976, 1.912, **1.947, 1.953** | **failed** |

- In the first, nobody was accused. Drills took half of its speed in the last quarter. The loss fell whenever the rate of tokens did, so that quarter is flattered. The nodes warned four times that the loss had turned up.
  [Two earlier runs](bugs/large-experts.md) passed too.
- With slow hosts the swarm makes 10,000 tokens/s, so 300 million would take over eight hours. Each of those runs had one core.
- In the third, one member charged an honest slow trainer with false gradients. Nobody seconded that, and it lapsed after 20 minutes.

## Scenarios

Each ran once on a commit, as its file has it, with its own seed and all its faults. The text is Debian's `dict-gcide`. A run is void if over 1% of its packets are late.

| scenario | commit | cores | broken promises | packets over 100 ms late | time to the target, s | loss at the end | useful tokens/s | failover p99, s | slowest join, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `home` | `2b161058` | 16 | 0 | 0.39% | 120 | 1.746 | 75,857 | 15 | 6.94 |
| `full-size` | `2b161058` | 16 | 0 | 0.07% | 120 | 1.775 | 4,047 | 22 | 6.31 |
| `routers` | `5062729a` | 16 | 0 | 0.43% | 20 | 1.858 | 47,455 | 20 | 9.74 |
| `hot` | `5062729a` | 16 | 0 | 0.00% | 20 | 1.864 | 43,542 | none | 5.84 |
| `thousand`, **void** | `63c0676b` | 32 | 0 | 6.25% | 460 | 1.913 | 17,495 | 32 | 5.75 |
| `hostile` | `2b161058` | 6, shared with builds | 0 | 1.00%, just valid | 180 | 1.931 | 29,935 | none | 6.50 |
| `hostile` | `33cced25` | 5 | 0 | 0.53% | 140 | 1.880 | 41,736 | none | 8.67 |
| `split` | `5062729a` | 6, shared with builds | 0 | 0.62% | 20 | 1.896 | 24,017 | 49 | 9.85 |
| `split` | `33cced25` | 5 | 0 | 0.07% | 20 | 1.883 | 25,272 | 50 | 9.85 |
| `night` | `33cced25` | 5, shared for its last minutes | 0 | 0.02% | 60 | 1.879 | 23,383 | 727, while holders were off | 5.69 |

Every expert was callable at the end of each, but for two of 4,096 in `thousand`, where three hosts crashed in the last 33 s.

- `hostile` named all eleven liars, each within a minute, and nobody else, both times.
- **`full-size` reported four stalls:** experts whose work stayed unsaved for over 85 s, and at most 106 s. They were being saved every 60 to 70 s when two holders crashed. Each had its last save
  copied again 4 s after the crash, and its next save came late. The run of 1.0.0-rc.1 had 95 s at most, before reports counted stalls. That one made 7,545 tokens/s, on more cores.
- The slowest join in `routers` was close to the promised 10 s. It was 6.8 s in 1.0.0-rc.1, on another seed. We didn't trace it.
- In `split`, 1.0.0-rc.1 had a failover p99 of 37 s, on another seed. We didn't trace the difference. Both times, the saved loss was the same before the power cut and after it, and the slowest join was close to the promised 10 s.

### `thousand`

1.0.0-rc.1 reached the target in 158 and 173 s, at 65,000 tokens/s. This run had the machine to itself, but the machine's own host withheld 11 to 22% of the processor, which
[has voided it before](void-runs.md#nor-is-an-idle-machine-if-it-is-virtual). A fifth of its calls failed as starved, and the 30 s after the crash kept 31% of the tokens, against 78%. Nobody was accused, and no save was lost.

A profile was flat. Straight afterwards we ran both programs side by side at a tenth of the size, without faults: 100 nodes on three cores each. Both were void, with 4.5% of packets late for
1.0.0-rc.1 and 4.8% for this one, and they made 5,711 and 5,676 tokens/s. So we blame the machine. That comparison would miss a cost that grows with the swarm, and **the speed of 1,000 nodes with the fixes is not known.**

It did show one cost: [dials to dead nodes](bugs/unreachable-hosts.md) raised the relayed bytes from 5 MB to 1,136 MB, or 4% of all traffic.

## The drills

These are the 50 reproductions on real processes by which the bugs of 1.0.0-rc.1 were first shown. They use the public commands and the Python client, and
are not in the tree. **All 50 passed at `2b161058`,** with the client of that commit, each at the first try and on shared cores. So had the 46 that we ran at `63c0676b`.
The two of leaving with text or as the last member, and that of a council that shrinks and grows, passed again at `5062729a`.
Four of the 50 depend on a race, and don't always show their bug in 1.0.0-rc.1 either. The drill of a full disk waits for 30 minutes, so we allowed it more time than the drills' runner does.

48 ran as they were written. The fixes had made the other two impossible, and someone who didn't change them has read the changes:

| drill | why it was wrong | the change | second reading |
| --- | --- | --- | --- |
| A huge call makes no other thread's call late | The huge call is now refused before a small one begins, so it failed on an empty list. | It times at least one call. | As strict: every call that overlaps the huge one is still timed, against the same 3 s. |
| A user's files in a node's folder | It waited for the node to join, and the node now refuses that folder. | It doesn't wait. | Its check of the files is the same. It would now also pass if the node stopped for another reason, so we read the log, which has that refusal. |

An earlier pass, at `7fe0a998`, found one bug: `leave` waited for up to 334 s for a young expert's save, and lost nothing. [That is mended](bugs/held-back-saves.md#a-young-expert-that-moves-very-far).

## Upgrading, and the demo

`scripts/rolling-upgrade` passed all its 14 checks at `63c0676b`. None of 108 new owners began before the last save. It upgrades to a make-believe next release: from 1.0.0-rc.1 there is
[no rolling upgrade](../docs/guides/upgrades.md), since the two don't connect.

`cargo run --release -- demo` ran in a fresh clone of `2b161058`, with its dependencies already built. It learned, brought a killed host's experts back in 9 s, and kept every promise. But it shared six cores
with a long run and four drills, so it called itself void, and exited with 3. On six cores of its own it was valid, took 105 s, and exited with 0.

## Not run

- `modest` needs 24 cores and `deep` 20. So nothing here ran all 16 layers of `loom`.
- `thousand` and the long runs were not repeated after `63c0676b`, nor `night` after `33cced25`.
- `scripts/whole-loom` needs 41 machines.

## Five hundred new seeds

Of seeds 6000000 to 6000499, at `92fe64a2`, 498 passed. Of those, 36 met a known issue or needed an order, and said so. The other two end with a council that saves nothing. Neither reports a lost save.

- **6000294** fails at `7fe0a998` too. Full disks hold up a change of voters for 42 s, during which four of the new voters are destroyed and a fifth restarts. The change then commits, and
  can't be finished. The simulator looks only at the old voters, so it gives no `order recover`.
- **6000356.** A council has rightly shrunk to five. Three lose power, and one of them is destroyed before the next election. By elimination, the simulator takes a member that was removed for
  serving garbage for a spare that the council should have used, and so gives no order either.

Both are known issues of councils that need an order. The simulator [now sees that](bugs/stranded-seeds.md).

## The last seeds

We meant to run 2,000 new seeds on the final code, and had the cores for about 580. They lack the last four small fixes to the node.

| seeds | commit | failed |
| --- | --- | --- |
| 8000000 to about 8000480 | `63c0676b` | 8000188, [by a fault of the judge](bugs/joins-to-waiting-experts.md) |
| 8100000 to 8100399 | `576ba0fc` | none |
| 9000000 to about 9000580 | `2b161058` | 9000034 and 9000293, [since mended](bugs/reader-after-a-recovery.md), and the three below |

The first and last batches were stopped, so a few of their seeds never ended. **Three seeds still fail. We found no cause, tried no fix, and have no test for them.** (The causes of the first two [were found later](bugs/export-routing.md#two-seeds-that-differed-at-rest).) `hivemesh lab sim --seeds N` replays each.

- **9000249.** The export scores 3.297 bits and a trainer 3.220, for minutes with all at rest. The run has 1,024 experts, a blackout and a long partition. That trainer saw every expert, had the same biases as their hosts, and held none to be steadily too large.
- **9000499.** The export scores 4.366 bits and a trainer 4.333, where 0.03 is allowed. It has 1,024 experts too.
- **9000529.** A part stayed unsaved for 85 s from the run's first second, though its owner and its council were well.
