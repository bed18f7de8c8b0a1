# One place for syncs, and one hook for faults

**Decision.** A small crate, `durable`, syncs files and folders for everyone. A trainer and a host each pass what they send
through one `FaultHook`, which changes nothing in the volunteers' build. Neither change was for speed, and neither was timed.
[Thirteen simulations](last-checks-of-rc3.md) have the same digests with them as without.

## Syncs (`6667ed22`)

Writing a synced file was spelled out four times, and the tolerance for folders that can't be synced twice. They couldn't share
`world`'s, because `model` must not depend on it. `durable` lies below both.

The simulator has no real files, so its digests say nothing of this change. A second reading of the diff found every sync still there, in the same order:

| caller | before and after |
| --- | --- |
| a node's `Folder::create` | write and sync the draft, close it, rename it, sync the folder |
| the commands' `files::create` | write and sync, then sync the folder |
| an export's journal and swap; a corpus's staging | the same calls, to functions that do the same |

## Hooks (`26d8b05c`, `2c9084dc`)

A trainer's step had three feature switches, and a host's calls four. `bad_gradients` had none, so it was in the volunteers' build.
It is now an attack, behind the feature `hostile`, and the lab and the simulator lose the channels that they had for it alone.

The second reading checked that this weakens no judge. The checker sets a node's record aside for the fault named `hostile`, and
not for its attacks, so a trainer with bad gradients is still judged. One gap is older than the hook: `flip` doesn't reverse a shard's
gradient that a graphics card has compressed.
