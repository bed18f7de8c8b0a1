# An outside check of groups, trees and chains

**Result.** We found no lost save, no wrong version, no late call and no gradient that counted twice. Three things did break. With groups, a host that answers
with noise can have an honest trainer named. In the stand-in, experts stay unsaved for minutes, and one join was late.

The tester is a model that wrote none of this code. The machine was shared and busy, and real nodes had 0.3 to 0.5 cores each. There were three builds:
**early** had groups, trees and 8-bit products, **middle** added the chains and the step off the lock, and **last** is `7b09890c`. The first two were made before their changes had all landed, and have no commit.

The model is `small` on bytes, as a `nemotron_h` of two layers. It has 12 to 24 experts of 1.15 MB, and a token visits two groups of 4. One run was 512 wide, so that its trunk multiplied in 8 bits.

## What is promised

| promise | source | verdict |
| --- | --- | --- |
| A save has three copies first, also along a chain, and every heir starts from the last one. | [promise 1](../docs/reference/promises.md) | held, for over 800 heirs |
| A version has one hash, also from a relay, and never falls. | promise 2 | held |
| Every call ends within 3 s. | promise 3 | held, for 1.15 million calls |
| A gradient counts once, and at most 32 versions late. So does a push with no ticket, and its residual. | promise 4, [the trunk](../docs/internals/trunk.md) | held, for 445,000, and the oldest residual was 32 |
| All of a sum's experts take its gradient, or none does. | promise 4 | held, for the 33,000 sums that we could tell apart |
| A join takes 10 s, and the dead are gone in 30. | promise 5 | **one join took 10.3 s** |
| Work is saved within 85 s. | [custody](../docs/internals/custody.md) | **broke in the stand-in** |
| A group moves as one, and comes together again. | [placement](../docs/internals/placement.md) | held: split for 24 s at most on early, and 3 s since |
| Each host's experts learn from three quarters of their rows. | [the model](../docs/reference/model.md) | missed under faults, with 52 to 80% |
| An export has what was served, and a handover loses no step, or `leave` says so. | [volunteers](../docs/guides/volunteers.md) | held |
| Liars are named, and nobody else. | [suspects](../docs/internals/suspects.md) | **broke** |
| A ban and a rollback undo a liar. | [organisers](../docs/guides/organisers.md) | held |
| Folders of 1.0.0-rc.4 open whole, and keep their routing. | [upgrades](../docs/guides/upgrades.md) | held, on early and last |

## What was run

A second judge read each history of the first two kinds. It also asks whether each accepted gradient is in a step, unless its epoch ended, and how old trainers' copies were.

- **Eight real nodes,** for 400 to 440 s. One run on each build had leaves, kills, sleep, partitions, empty and stale disks, and a power cut. A fourth, on middle, had `bad_gradients`, `garbage` and `wreck`.
  Both liars were named, after 106 and 9 s, and no honest member was accused. No move for balance lost a step or an accepted gradient.
- **The stand-in for 512,** whose 32 nodes are enough for relays, once on early and once on last. It had empty and stale disks, sleep and a partition. On last, two fifths also lost power.
- **Seven attacks in the simulator,** on middle, with `tiny` in groups, and `garbage` on early. No honest member was accused. `patient_wreck` ruined the saved model, which is a known bug.
- **The project's stories of liars, with groups,** on `cbb0ee64`. A patient owner took the saved loss from 1.07 to 7.82, and a ban and a rollback gave 1.07 again. For one of two trainers it was 1.42, 15.83 and 1.42.
  Two stories fail their bound of 8 bits on that harm, and the one that we tried without groups does too.
- **Commands on seven nodes,** on middle. `leave` and `pause` lost no step. An export kept its hash while holders were killed, left, lost their store or slept. A ban and a rollback gave the snapshot's bytes.
  Two checks failed. One was wrong, since a shard had moved in the pause, which raises only its epoch. In the other all left at once, two shards lost a step each, and `leave` said so.
- **Five folders of 1.0.0-rc.4,** from a cut-down `loom` with a snapshot. The model and the snapshot were the same, and both releases scored them alike. Two nodes were then lost, every part trained on without groups, and a rollback was exact.

## What broke

**A noisy host has an honest trainer named.** The story is `a_host_that_answers_with_noise_is_named_and_its_experts_go_to_others`, with the model of `races/nemotron_h.rs` and a grid of 2 x 12.

| seeds in which | no groups, `cbb0ee64` | groups of 4, `cbb0ee64` | groups of 4, `7f7839c3` |
| --- | --- | --- | --- |
| an honest trainer is named for false gradients | 0 of 7 | 2 of 7 | 1 of 12 |
| the liar still has its parts after 120 s | 0 of 7 | 0 of 7 | 6 of 12 |

The last column is after each group got one visit in a round, which was meant to mend this. We traced neither row's cause.

**Experts stay unsaved for minutes in the stand-in.** On last, the mean age was 87 s in the second minute, before any fault, and the oldest work waited 364 s. On eight real nodes the longest wait for a save that came was 84 s.
[Saves in turn](steady-saves.md) found the same.

**A new leader that owns shards stalls them.** After the stand-in's power cut, a member with seven shards and a group took the lead, with 132 parts to restart. For the remaining 130 s most pushes to it failed, and trainers
worked from copies that old. The late join was to it. It moved none of its shards, and the handover of its group was unfinished after a minute. A leader's upkeep weighs 16 times too much in the stand-in, so real members may be spared, but we did not show that.

`check/history.py` also fails on these runs' reports. It took each expert's line for a gradient, where the report's `staleness` counts one for a sum, and it expected a score every 20 s.
It now finds a sum's lines by their ids, and reads the time between scores from the scenario. On eight real nodes with groups of 4 it found 9,392 gradients of the report's 9,427, where it had asked for 14,506.

## On the final code

On `2f84290b`, eight real nodes went through leaves, kills, sleep, a partition, empty and stale disks and a power cut. Both judges found every promise held, for 84,009 calls, 31,846 gradients and 266 heirs.
One group was split for 55 s, and 11% of the calls timed out, against 3% before, for no reason that we know. In the stand-in, experts waited up to 402 s for a save, and one join took 10.3 s during a partition.
A sum's ticket now skips experts that are moving, so "all or none" was checked only among calls that ended alike. The stories of liars were last run on `7f7839c3`, and the folders of 1.0.0-rc.4 on `7b09890c`.

## Not checked

- The whole `loom`, groups of 16 with real arithmetic, and graphics cards.
- A sum's value against its experts' saves, other than by trainers' own spot checks and by the saved loss.
- Relays among real processes. No attack of the lab's lies as a relay or in a chain.
- [The stories](../check/strict/README.md) and the Python client, which had no current build.
