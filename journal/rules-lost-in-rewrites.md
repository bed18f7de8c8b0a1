# Rules that were lost in two rewrites

**Decision.** When tests are deleted with their mechanism, their rules are compared one by one with what replaces them. A second reading did that for the merger
of the two outside checks, and for [placement by capacity](work-follows-capacity.md).

## The outside check

The merged judge was meant to have the rules of both. It passed each of these, and now names them in `check/test_progress.py`.

| planted | why it had passed |
| --- | --- |
| A client hangs for good. | Its calls counted as unreturned only once it had ended, and the rig let the wait for it time out in silence. |
| A rollback misses an expert, goes too far, is late, or gives it other weights. | Only the trunk of a paused run was compared. |
| A cut is never mended. | It excused its host from then on, and raised no doubt. |
| A small part's work is missing from an export a minute later. | All parts had the 85 s of the largest. |

Still looser than before: `order recover` has 100 s where it had 45; `leave` and `pause` may fail if they say so; a record needn't have put stale gradients, dead
hosts' records or old disks to the test; and no export is made over the slowest link.

## Placement

Two tests went with the host's own cuts: that it may lose a tenth of its rows for ten minutes, and that good moments don't hide bad ones. The leader has both
rules, and now has both tests. The longer wait after a second cut is gone, with its rule.

## What else was tried

| on three real nodes | result |
| --- | --- |
| A run of words from the release before is killed, and starts with this one. | Its curve goes on, from 8.61 bits a token to 7.63, with no warning. All 116 parts export. |
| `small` trains for 150 s. | 7.33 bits a token. `transformers` loads its export with no key missing. |
| `medium`, cut to 96 experts, trains for 200 s. | 8.04, and it loads too. |
| A mix leaves a source out. | [The run came near to being stopped.](stopping-a-diverged-run.md#where-it-goes-wrong) |

Reading found no way for [a shard's saved deltas](saving-shards-by-their-deltas.md) to give wrong weights. Each epoch has a log of its own, and a holder stores
only a whole checkpoint whose digest it has checked. A processor that rounded differently would refuse the save, but only x86-64 was tried.

The story `absent_shard` fails, and looked like a new fault. It asks a newcomer to train on a lent shard, which [an older defence](bugs/shard-owners.md) forbids.
The guides now state that limit.
