# The outside check of 1.0.0-rc.5

**Result.** We found no lost save, no fork, no wrong version or sum, no late call or join, and no gradient that counted twice. Once, work waited about 90 s for its save, where 85 are promised.
We mended two bugs and listed two more. All four cost only time or a gap in the curve.

The tester is a model that wrote none of the code that it checked, but for those two fixes. The builds were **start** (`ca65693d`) and **final** (`db69b1c1`). Nothing after that was checked on real processes.
The machine was shared, and its cores were nearly always full.

## What is promised

[The last check](outside-check-of-quick-saves.md#what-is-promised) lists what lanes, sums and gradual handovers add to [the promises](../check/PROMISES.md). No honest run below broke any of it, except for that one wait.
These hold for a member that lies, and had hardly been tried:

| promise | verdict |
| --- | --- |
| A holder's false delta or receipt costs no copy ([chains](a-chain-of-holders.md)). | held |
| A sum counts only for its host's own experts, and a host that lies is named ([defences](../docs/reference/defences.md)). | held |
| A handover loses no step, and no owner can save noise. | held |
| An expert is closed for about 8 s in a handover, and is taken after 45 s from an owner that starts nothing ([placement](../docs/internals/placement.md#moves)). | **broke** |
| A relay's forged weights are never used, and it is left at once ([the trunk](../docs/internals/trunk.md#when-a-source-fails)). | never used, but **one kind of forger was not left** |
| An owner's word for its room sizes only its own shards' pushes. | held |

## Members that lie

These are tests on virtual time, of one seed each. The figures are of start.

| the liar | what happened |
| --- | --- |
| A holder passes on deltas of the wrong length. | No copy was lost. |
| A holder signs falsely, always asks for the base, or answers no offer. | It was replaced, and every listed holder had its copy. A round of saves took 61 s, or **90 s** beside the mute one, and the next about 60. The test allows that first round 180 s, as its neighbours do. |
| An heir signs for copies and keeps none. It then dies. | Nothing was lost. |
| An heir answers no offer of a copy. | **Two experts were closed for 70 and 78 s.** This is a known bug. |
| An heir runs the first expert, and starts no more. | **Experts were closed for up to 159 s, and 483 s if the heir was no holder.** We read, and didn't trace, that the one that it runs draws the rest back to it. This is a known bug. |
| The old owner serves false checkpoints, or saves noise. | No heir used either. Holders accused it of the noise. |
| An heir shows the old owner another expert's certificate, another member's, an old one or its own. | The owner went on answering. |
| A sum is misshapen, not finite, or names another host's expert or a later epoch. | It was refused, and that expert still answered. |
| A host reverses its sums, and is true when an expert is called alone. | All named it after 589 s. Its experts are small, and [large ones may be harder](../docs/known-issues.md#with-no-test-yet). |
| A relay sends other weights under the owner's true signature. | It was left. |
| A relay forges versions of an epoch to come. | **It was never left,** since such a version was excused as an heir's. Its follower pulled 729 times, and not 61. **Mended:** no honest source sends a change across epochs. |
| A relay says that it lacks every shard. | It was never left either. [That was mended meanwhile](off-the-trees.md). |
| An owner states infinite, negative or no room for pushes. | It got no more than an idle owner, and other shards lost nothing. |

## Faults under load, on final

The model is `small` as a `nemotron_h` of two layers, with 32 experts of 1.2 MB in groups of 8, on nine real nodes.

| run | seed | checked | verdict |
| --- | --- | --- | --- |
| `split_groups`, where each kill also takes what wasn't synced | 640121 | 8 blows at a group on two hosts, 57,000 calls, 1,693 sums, 1,392 input gradients | held |
| `mix`: three blackouts, with damaged, stale and empty disks, a partition and sleep | 640122 | 28,000 calls, 9,608 checks of saves | **P9 broke once** |
| `large-groups.toml`, by both judges | 640123 | 148,000 calls, 287 heirs, 62 handovers with every step | held |
| `upgrade` from rc.3, and from rc.4, with `tiny` | 640124, 640125 | every part's last save, and a rollback to the old snapshot | held, as on start (640111, 640112) |

- **The late save.** Two members had lost their disks and three were asleep. One expert's step waited 89 to 95 s. Its owner said that the last save lacked copies for about 90 s, and saved new steps only once that was mended. We didn't trace why the repair was slow.
- **Two saves were declared lost** in the lab, when all four of their holders lost or rolled back their disks within 31 s. Both parts went on from a later copy of the same epoch, so no learning was lost. Repairs had put the saves on other disks by then, but had not been recorded.
- Five answers in `split_groups` were below a save that another client had seen. The promise is for each client, and [a deposed owner can do that](bugs/two-owners-took-gradients.md).
- Both rollbacks that `mix` drew were refused, as the council was still down. So no rollback of groups was checked.
- The first try at `split_groups` stopped on an error of the story's own: it asked for the holders of an expert that had no save yet. We mended that, and played the same seed.

## The 166 reproductions of rc.3's bugs

On start 150 passed as they are, and on final 152. Six show known issues on both: DoRA, packed examples, a bare id, a deposed owner, four of five after a blackout, and the last member.

**One found a bug.** A run that began with room for under nine tenths of its experts had no held-out loss for ten minutes, where rc.4 had one at once. [The rule for outages](bugs/a-false-point-after-a-suspension.md) assumed that all experts had been in reach.
It no longer does in a run that has never had a loss, and the script passes on final.

| reproduction | failed on | why |
| --- | --- | --- |
| Large inputs; an unbanned member's invites; different initial weights; the count after a rollback | both | The scripts are outdated, [as before](last-checks-of-rc4.md). Copies that know the present error, invite and end of a run passed. |
| Other councils' troubles | both | It waits 15 s for news that is shared every 20 s. A copy that waits 45 s passed. |
| A slow clock in a diverged run | both | Its set-up waits for 3 bits at ten times the rate, and the loss was still 3.2 after four minutes. rc.4 also missed it in the 90 s that are allowed. A copy that waits for 3.7 passed. |
| An overtaken rollback | final | The second command gives its order only once the sleeper wakes. In three traced runs the swarm served the first snapshot until 2 s after that, and the first command then failed rightly. So it was most likely right when it spoke. |
| The end of a source | final | It estimates a share of 20% from 100 s of training, and got 32% where it allows 28. Three other runs gave 14, 15 and 23%, and the corpus's code had not changed. We take it for chance. |
| Attempts that fill a disk; a copy that was stored twice; room in two councils | start | Their set-ups failed on the crowded machine. All three passed on final. |

Nobody else has read those copies, which are not in the tree.

## Stored data, and the README

- **Folders of formats 1 to 4,** after a blackout and after all had left, on both builds. Exports from the folders, the swarm and the snapshots had the old bytes, and every part trained on.
- **Their exports** score the same to four decimals as by rc.2, rc.3 and rc.4. rc.2 stood in for format 1. They load in Python, and `init --from` keeps every weight to within 0.4% of its tensor's largest, which is the rounding to 8 bits. All four trained on.
- **In a fresh clone** of `fd48ad3c`, `cargo run --release -- demo` and `scripts/test quick` passed, the latter with 758 tests. The demo passed on final too.

## The judges

[A second reading](second-reading-of-quick-saves.md#tests-that-changed) had called two of them weaker. Another reader has checked the first three changes here.

- **Gaps between scores.** Any gap passed for a large model, or across a power cut. Now a gap may be 20 s for each billion weights, where the longest on record is 195 s for twelve billion. Beyond that it is excused only while a part has no running holder, or a node of the power cut is still down.
  A run with both kinds of gap passed. The old rule would have failed `night`.
- **The floor of `upgrade` from rc.3** was an export of some seconds before the kill. It now includes the newer program's export from all the old folders, which raised it for 59 parts of 77. That part of the floor rests on the program under test.
- **The judge of reports failed a sound run.** It counted the whole wait of a save that came after the run's end.
- `split_groups` may now strike before a group's first save.

## Not checked

- Liars among real processes, two liars together, and false numbers for the gate beside a true sum, whose bound we only read.
- The whole `loom`, several councils with groups, NAT and graphics cards.
