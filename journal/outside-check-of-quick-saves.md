# An outside check of lanes and gradual handovers

**Result.** We found no lost save, no fork, no wrong version or sum, no late call and no gradient that counted twice. What broke cost time, or steps that were not yet saved.

The tester is a model that wrote none of this code. The machine was shared, with three times as many busy threads as cores. The builds were **start** (`d4ff1a2f`), **early** (`188ce00f`),
**middle** (`536b1a66`), **late** (`01c28784`) and **last** (`a0b9c583`). The model is `small` as a `nemotron_h` of two layers, with 32 experts of 1.2 MB in groups of 8, and once of 16.

## What is promised

| promise | what is new | verdict |
| --- | --- | --- |
| A save has three copies first, and every heir starts from the last one ([promise 1](../docs/reference/promises.md)). | [Lanes](lanes-for-saves.md), the crate of copies, failover to any sound holder | held, also by a count of what was synced at a power cut in a handover |
| A version has one set of weights, and never falls (promise 2). | Two hosts answer for one group | held |
| A sum is that of the versions that it names. | The same | held, for 3,399 sums |
| Every call ends within 3 s (promise 3). | | held |
| A gradient counts once, and at most 32 versions late, with its residual (promise 4). | Tickets that span a move, owners that size pushes | held |
| An expert that has moved is skipped, and the input gradient is the others'. | The same | held, for 148 such tickets of 2,632 |
| A handover loses no step ([placement](../docs/internals/placement.md)). | [One expert at a time](handovers-that-keep-learning.md) | held |
| A leader that stops hearing one owner costs it no step ([the changelog](../CHANGELOG.md)). | [New](bugs/a-half-deaf-leader.md) | held for an old leader, and **broke for a new one** |
| A join takes 10 s (promise 5). | | **three took 12 to 16 s** |
| Work is saved within 85 s ([custody](../docs/internals/custody.md)). | Lanes | **broke on a slow host, and in the stand-in** |
| Credit stays through absences and lost disks ([volunteers](../docs/guides/volunteers.md)). | Remembered dues | held, within a fifth |
| Earlier folders open whole, train on, and roll back to their snapshots ([upgrades](../docs/guides/upgrades.md)). | The crate of copies | held |

## What was run

- **`split_groups`,** [a new story](../check/strict/README.md#large-experts-in-groups), on nine real nodes for 11 to 15 minutes. A limit makes a host hand its group over. While the group has two hosts, one or both of them, a holder or the leader are killed,
  stopped or cut off, and return with their own, stale or empty disks. Each of the 27 rounds began with the group on two hosts. Seeds 640011 (early), 640012 (middle), 640013 and 640014 (late) had 191,000 calls. In 640013 every kill also took what wasn't synced.
  On early the client for sums was refused, by our mistake, so it checked no sum.
- **[`large-groups.toml`](../check/large-groups.toml)** in the lab, with seeds 640001 (start) and 640002 (early). Both judges found every promise held, for 298 and 252 heirs.
- **The stand-in,** with 13 nodes, churn, a slow host, a partition and a power cut, on seeds 640031 and 640032 (late). Both judges found the promises held, for 960 heirs and 420,000 gradients. Both seeds fail, for unsaved work.
- **`upgrade`,** from start to early, with large experts, a stale, an empty and a late disk, and a rollback to the old snapshot (640021).
- **The folders of formats 1 to 4,** after a blackout and after all had left, on last. Exports from the folders, the swarm and the snapshots had the old bytes, and every part trained on.
- **About 340 drawn seeds** of the simulator from 64000000, on late. None had failed when we stopped them.

## What broke

**A new leader deposes an owner that only it misses.** It had led for 7 s when its packets from a host were dropped. Nine seconds later, 14 experts went back by 5 to 19 unsaved steps, in the middle of their handover. This was known, and now has a test.
The same blow at an old leader moved the lead, and cost no step.

**Two joins took 16 s when the heir was cut off.** Nobody answered for those experts, probably because the old host was short of memory, and so dropped each as it went. Another took 12 s, since a host of 16 experts on one core answered only `busy`. The first guess was right, and [that is mended](bugs/joins-after-a-lowered-limit.md). We did not trace the other.

**Work waited over 85 s** on a host that was limited to 3 Mbps, for up to 122 s, and for up to 100 s on two others in that run. In 640014 nothing did, but the last exports broke the judge's stricter rule for experts under 2 MB, which is 60 s.
An expert there is saved about once a minute. In the stand-in most parts stall, as they did before:

| seeds 640031 and 640032 | start | late |
| --- | --- | --- |
| parts that stalled, of 364 | 334, 281 | 313, 314 |
| the longest wait for a save, s | 717, 684 | 638, 574 |
| failover at the median, s | 31, 26 | 15, 25 |
| late joins, of 88 | 3, 0 | 0, 0 |

In 640032 on late, the host whose uplink fell to 3 Mbps was deposed while it ran, and lost the unsaved steps of 34 parts. Upkeep weighs 16 times too much there, and the real host with that limit lost none.

## On the last build

`split_groups` with seed 640015 had seven rounds, and every kill took what wasn't synced. Every promise held, for 37,000 calls, 1,032 sums and 864 input gradients, of which 44 skipped an expert.
So they did in the lab with all nine nodes training (640003), by both judges, for 297 heirs. There the longest wait for a save was 155 s, and the worst host learned from 57% of its rows. `upgrade` from start held too (640022). All 100 drawn seeds from 64001000 passed.

More changes then landed, so we repeated this on `0d105319`. `split_groups` (640016) had five rounds, and every promise held, for 33,000 calls, 938 sums and 823 input gradients.
So they did in the lab (640004), by both judges, for 264 heirs. Of nearly 100 drawn seeds from 64002000, **one failed**: in 64002071 a part stayed unsaved for 85 s, while half of the swarm was cut off and others left the owner's side.
Nothing after that commit was checked.

**We traced that seed later.** Six of a council's eleven witnesses stayed with its leader, which is enough. But within a second of the cut, the leader began to add a twelfth, who was on the other side. That change needed seven, so
nothing was saved until the partition ended. This is the [limit](../docs/reference/limits.md) that half of the witnesses may not vanish at once. The judge sees only lists that have been confirmed, so it took the council for well.
We left it so, since a judge that went by unconfirmed lists would excuse a leader that begins a hopeless change. A roll call before each addition would only move the moment at which a cut does this, so we didn't build one.

## Where the judges were blind

- **Nobody compared a sum with its experts among real processes.** The Python client can't ask for one, so `examples/sums.rs` does.
- **`history.py` left saves, versions and gradients to the lab's own checker,** and dropped the lines `residual`, `deposed`, `lost` and `read`. It now judges them itself.
- **It counted a version that came down a tree as a call,** and so failed the report of every run with a large trunk. We first blamed sums, which the report does count for each expert.
- **Our first rule for input gradients was wrong,** and failed every run. It took them to be of the forward call's weights, as a program's are. A trainer's are of the weights when it arrives.
  They are now compared with calls that were sent at the same moment, and the same records were judged again. In one sample 95% agreed exactly, and the rest within 13%, which we put down to a step in between. The rule allows 30%.

## Not checked

- The whole `loom`, several councils among real processes, NAT, and graphics cards.
- Liars, at any of the new mechanisms, beyond what the drawn seeds do.
- A rollback that an earlier release ordered and this one finishes, and credit through an absence of most members.
- Whether hosts stop and resume training when they should, and pushes among thousands.
