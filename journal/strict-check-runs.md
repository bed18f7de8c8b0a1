# The strict check's first 90 runs

These are the runs of [the strict check](../check/strict/README.md) up to 1.0.0-rc.2, which other entries cite by number. They were judged by
[the list of promises](../check/PROMISES.md) as it was then: councils had reviews and no witnesses, and `order recover` could pass over a save.
[The check of the witnesses](outside-check-of-witnesses.md) goes on from here.

## Runs 55 to 90

Runs 55 to 80 were on **`2b161058`**, with the Python client of that commit. They ran on one machine, four at once on six cores, with `--clients 1`, and each was played once.
"Plugs" means `--power-cuts`, where every kill also takes what wasn't synced.

| run | story | seed | result |
| --- | --- | --- | --- |
| 55 | `mix at_once=4 --nodes 8`, with plugs | 96050 | **broke** P29 |
| 56 | `plug --nodes 7` | 96051 | held |
| 57 | `leavers at_once=2 stay=0`, with plugs | 96052 | held |
| 58 | `exports` | 96053 | held |
| 59 | `mix` with plugs, snapshots, rollbacks, old disks and wrong clocks | 96054 | held |
| 60 | `give_up --nodes 12`, with plugs | 96055 | held |
| 61 | `rates gap=12` | 96056 | held |
| 62 | `damage` | 96057 | held |
| 63 | `founder_early disk=stale`, as run 1 | 96058 | held |
| 64 | `churn --nat-pct 40 --nodes 8` | 96059 | held |
| 65 | `disks --small-disks --nodes 10` | 96060 | held |
| 66 | `counting` | 96061 | held |
| 67 | `recovery how=off --nodes 11` | 96062 | held |
| 68 | `majority --nodes 10` | 96063 | held |
| 69 | `organiser_early dies=14 disk=own leaves=yes`, with 40 MB | 96064 | held |
| 70 | `storm` | 96065 | held |
| 71 | `deposed` | 96066 | held |
| 72 | `mix --invite-only`, with plugs, bans, new addresses, added text and a blackout | 96067 | held |
| 73 | `capped monthly_gb=0.2`, with 40 MB | 96068 | held |
| 74 | `recovery how=cut --nodes 12` | 96069 | **broke** P5, a known issue |
| 75 | `founder_early disk=stale key=stale`, as run 2 | 96070 | **broke** P5, P42 and P43, a known issue |
| 76 | `forgetful stale=6 empty=1 away=70 restarts=1 --nodes 13` | 96071 | **failed** P5, since the story erased every copy of four saves |
| 77 | `failovers rounds=2 --nodes 9` | 96072 | held |
| 78 | `garbled who=founder` | 96073 | **broke** P23 twice |
| 79 | `four_of_nine rounds=leader --nodes 11 --trainers 2` | 96074 | **failed** P29, since the story destroyed both trainers |
| 80 | `small_router --nodes 13` | 96075 | held |

With seed 96200, `snapshot_share` **broke** P41, and 22 other drills held. `upgrade` held from both 1.0.0-rc.1 and `63c0676b`. The drills `thinning`, `greed`, `patient` and `beside` were not run.
Nor were the stories of starved processors and collapsing uplinks, which are known to break P17 and P23.

**Run 55.** In a blackout of eight voters, one was destroyed, three returned with empty disks and one with an old disk. Nothing was saved until `order recover`, as `status` said. No save was lost.

**Runs 74 and 75.** A council that was only cut off, or a second council, confirmed saves that were then abandoned. In run 74 no part went on from less than its save from before the cut,
and `status` reported abandoned copies of 65 parts. In run 75 all 77 parts went on from the first council's saves. Two exports during the merge had those, which the judge counts as below the false ones.

**Run 76.** All four holders of four parts were among the seven voters that got old or empty disks. Those parts went on from the saves that the old disks had, and every member warned of it. The other 73 lost nothing.

**Run 78.** The leader was named for a forged save and deposed, and its parts moved while the lead changed twice. Two joins to those took 10.4 and 11.3 s.

**Run 79.** With no trainer left, most parts had nothing new to save, and the story waits for nine in ten. Saves were confirmed again 16 s after the deaths, and of 47 parts in the first 100 s.
`order recover` was rightly refused. Once newcomers had come, the council had nine voters and saving passed the story's mark.

**`snapshot_share`.** Snapshots took 4,502,159 bytes on three nodes, of a share of 4,500,000. Saving went on. In the code, a copy is admitted by its size, and its mark is appended later with no look at the room.

**After three more fixes,** a shorter set was played. Runs 81 to 87 were on the node of `d935b427`, where `upgrade` and `lone_founder` also held. Runs 88 to 90 were on `cada7368`, with the Python client of `d935b427`.

| run | story | seed | result |
| --- | --- | --- | --- |
| 81 | `leavers at_once=2 stay=0`, with plugs | 96080 | held: as in run 57, only the last three had to keep their folders |
| 82 | three leaves, beside holders that were starved, slowed to 1 Mbps, or damaged (a one-off script) | 96081 | held: each was let go, in 17 to 24 s |
| 83 | `leavers stay=3 --nat-pct 30` | 96082 | **broke** P23 once |
| 84 | `founder_early disk=stale`, as run 1 | 96083 | **broke** P23 twice |
| 85 | `mix` with plugs, `leave`, `pause`, damage and an old disk | 96084 | held |
| 86 | `four_of_nine rounds=leader --nodes 11 --trainers 5` | 96085 | held. It was added because of run 79. |
| 87 | `plug --nodes 7` | 96086 | held |
| 88 | `mix` with plugs and `recover` | 96090 | held. The snapshot and the rollback that were ordered during the outage failed, and said why. |
| 89 | `exports` | 96091 | held |
| 90 | `mix` with plugs, and blackouts amid snapshots, rollbacks and old disks | 96092 | held |

The late joins of runs 83 and 84 took 10.0 to 10.8 s. They began within 2 s of each other, when other work had raised the machine's load to 220, and each joiner had waited 5.7 s or more for a processor.

**Before run 55,** 30 stories were played on `63c0676b`, `a7454d65` and `576ba0fc`, with seeds 96001 to 96035. Three of those broke a promise:

- In two of four `nights` (96001 and 96031), 13 and 2 joins were late or unanswered (P23). In those that were traced, an heir had the expert, and its council had no majority to confirm it or was in its review.
- Run 75's split, with `order recover` just after the merge (96013), broke P5 and P42 in the split. The census then took the first council's saves for all 77 parts.

## Each promise after run 90

In this table, **a result is of `2b161058` unless it names another commit, or a run after 80.** A bare "held" is judged in every story. A name in `code` is a drill.

| | result |
| --- | --- |
| P1 | **broken** by runs 74 and 75 (see P5), and by run 55, which needed an order. |
| P2 | **broken** by run 75, where the organiser's folder is as old as the founder's. Otherwise held (runs 55, 59, 63, 65 and 76). |
| P3 | **broken** by runs 74 and 75, whose abandoned saves are not gone on from. Otherwise held, but where the story erased every copy (run 76). |
| P4 | held, by the lists, and by the disks after a power cut (run 56) |
| P5 | **broken** by runs 74 and 75. Otherwise held, but where the story erased every copy (run 76). |
| P6 | held, with power cuts (runs 55, 56 and 59). Kills that are aimed at a write (`sigkill`) were last tried on `7fe0a998`, and lost nothing. |
| P7 | held (run 61: all seven first members, 12 s apart, in a paused run) |
| P8 | held for the wait, for every member's `status`, and for one holder's return (run 60) |
| P9 | held (run 61, after `rate 10`, `rate 1` and `pause`) |
| P10 | held (run 62), for damage to stopped nodes and to running ones. Only a stopped node's files are followed. |
| P11 | held (run 65, `full_disk`) |
| P12 | held for `leave` (runs 57, 81 to 83 and 85) |
| P13 | held. A download is often below the same client's last forward call, as a last save may be. |
| P14 | held, also for two overlapping exports (run 58) |
| P15 | held across rollbacks and a give-up (runs 58 to 60). See runs 74 and 75 for two councils. |
| P16 | **broken** by runs 74 and 75, where two councils save. Otherwise held (run 71). |
| P17 | held, also in a storm. **Broken** on `c864952` for a caller with under a hundredth of a core (run 22), a known issue that was not played again. |
| P18 | held (run 70: 935 answers, 5,484 refusals, and 11 MB more memory) |
| P19 | held |
| P20 | held by the owners' answers. By the weights, it held on `bd660ef0` (run 44). |
| P21 | held |
| P22 | held, also for a cut-off owner (run 71) |
| P23 | **broken** twice by run 78, and three times by runs 83 and 84, whose joiners were short of processor. Held in the other 33. Known issues that were not played again: a starved owner (run 21, on `598ad52a`) and a collapsing uplink (run 38, on `33cced25`). |
| P24 | held |
| P25 | held with 40% behind NAT (run 64). A stray packet was last tried before `c864952`, and held. |
| P26 | held for owners that were serving (runs 57 and 68). On `63c0676b` and `576ba0fc`, heirs that no majority could confirm were not reached (`nights`). |
| P27 | held for restarts, sleep and cuts (run 55), and for new addresses (run 72) |
| P28 | held (runs 57 and 61). A sole voter that is lost for good is a known issue, and was not played. |
| P29 | **broken** by run 55: nothing is saved until `order recover`. Held for four of nine voters that are destroyed at once (run 86). |
| P30 | held (run 65) |
| P31 | held for the 30 s (run 61). In run 77 a new leader took 4.1 and 4.8 s, and a new owner 8.6 and 9.5 s. |
| P32 | held (run 68) |
| P33 | held for the refusal (run 68) and for the saves (runs 55 and 67). **Broken** by run 74, where the council answers, but not to the organiser. |
| P34 | held for a founder that restarts stale (run 63), and for a backup (`second_founding`) |
| P35 | held for members that were off, and for a newcomer (run 68) |
| P36 | held (run 60). The story can't force the case that broke it on `598ad52a` (run 13). |
| P37 | held (runs 55, 57, 58, 59 and 62) |
| P38 | held, with five copies of each part on the disks 15 s later (run 66), and at least three after a power cut as the order returned (run 56). The order may return at three or four. |
| P39 | held (run 58), and part by part amid other faults (runs 55, 59 and 78) |
| P40 | held for the rate (run 58), the count (run 66) and the refusal (run 60) |
| P41 | **broken** for the share of the disk, by 2 KB in 4.5 MB (`snapshot_share`). Held for a snapshot each minute (`short_run`). Two tiers held on `c864952` (`thinning`). |
| P42 | **broken** by run 75. Otherwise held, also around rollbacks. |
| P43 | **broken** by run 75. Otherwise held, also for power cuts (`pulled_plug`), and for kills at each point of the swap (`cut_off_export`). |
| P44 | held, also from the folders that leavers had to keep (run 57) |
| P45 | held for older exports (`upgrade`), for the first export and `transformers` (`loads`), and for an import amid crashes and power cuts (`short_run`, `imported_plug`) |
| P46 | held when the organiser's `leave` ended (run 69), and after a power cut at that moment (run 56) |
| P47 | held |
| P48 | held (run 69) |
| P49 | held for a node's own disk (run 62), and for a mirror and the organiser's (`false_text`) |
| P50 | held (`cut_off_init`) |
| P51 | held (run 66). The rate followed from the count in every `status`. |
| P52 | held (`gathering`, `short_run`) |
| P53 | held with 8 nodes, of which one vanished every 25 s: from 2.82 to 2.20 bits a byte (run 64). This check can't hold 1,000 nodes. |
| P54 | held |
| P55 | held (`lone_founder`, and every restart) |
| P56 | held for upload, disk, memory and the month (run 73), for flows (run 80), and for the processor, the hours and a pause (`limits`) |
| P57 | held (`folders`) |
| P58 | held for `join --found` (`lone_founder`), and for `init`, `replace-key` and `passphrase` under kills and power cuts (`invites`, `pulled_plug`) |
| P59 | held for older folders and snapshots (`upgrade`), and for another version's folder (`other_versions`). By design this release does not work beside 1.0.0-rc.1, so that half is **broken** (`beside`, on `7fe0a998`). |
| P60 | held |
| P61 | held, also for one invite used twice (`invites`) |
| P62 | held (`folders`) |
| P63 | held for old orders, another key's orders and another's run file (`forgeries`), for a leader that forges an entry (`liars`), and for spoiled and replayed messages (run 78). No forgery with a plan was tried on records, grants or labels. |
| P64 | held for an order and an invite (`invites`) |
| P65 | held for an owner that saves noise and a voter that seizes the lead (`liars`). **Broken** on `bd660ef0` by a patient owner (`patient`), a known issue that was not played again. |
| P66 | held for one key against five (`outvoted`), which shows a bound of under five, and not of three. Non-finite numbers are refused (`gradients`). |
| P67 | held (`lone_accuser`) |
| P68 | held for a stranger's random packets (`page`), and for 20,219 false messages of 60 kinds (run 78). 48 greedy keys held on `598ad52a` (`greed`). |
| P69 | held (`page`) |

## Runs 27 to 54

These were on one machine, three at once on six cores, with `--clients 1` and the Python client of the same commit. **F** is `7fe0a998`, **G** is `bd660ef0`,
**H** is `fd9b54e8` (built with less optimisation), **I** is `496f7eb6`, **J** is `33cced25` and **K** is `fd0c1b80`. "Plugs" means `--power-cuts`, where every kill also takes what wasn't synced.
Before I, most runs also **broke** P43, by the rule as it is now: a resumed export kept parts that had been saved again. On I and J the only story that broke it was run 39, and on K none did.
On K each story was played once, and no confirmed save was lost. The stories and drills that are known to break a promise were not played on it.

| run | story | seed | on | result |
| --- | --- | --- | --- | --- |
| 27 | `plug --nodes 7` | 95001, 95051 | F, J | held. With `planted=yes` (95047) it broke P4 and P46, as it must. |
| 28 | `mix` with plugs and wrong clocks, with 7 to 9 nodes and one or three councils | 95002, 95012, 95023, 95031, 95050 | F, F, F, G, I | held |
| 29 | `mix` with `ban`, `shrink`, `text` and `snapshot` | 95003 | F | held |
| 30 | `mix --invite-only`, with `key` and `blackout` | 95013, 95024, 95040 | F, G, I | on F four joins were late: see below. Held on G and I. |
| 31 | `mix` with plugs and `recover`, and once with `give_up` | 95008, 95022, 95045 | F, F, I | held |
| 32 | `mix` with plugs, with 3 nodes, and with experts of `expert_hidden=8192` | 95018, 95017 | F | held |
| 33 | `mix --nat-pct 40`, with `move` and `sleep` | 95032 | G | held |
| 34 | `sigkill rounds=2 --nodes 7`, with plugs | 95019 | F | five joins to a restarted owner took up to 13.5 s, while two leaders died within 7 s |
| 35 | `leavers`, `give_up`, `forgetful` and `founder_early` (twice), with plugs | 95021, 95030, 95034, 95020, 95043 | F, G, G, F, I | held |
| 36 | `failovers`, with 10 and 9 nodes | 95005, 95033 | F, G | held: a new leader in 3.8 to 5.0 s, and a new owner in 7.5 to 9.2 s |
| 37 | `garbled`: a voter, the founder twice, and all members | 95016, 95015, 95044, 95014 | F, F, I, F | held. With all members, which sent 139,000 false messages of 65 kinds, only P54 and P68 count. |
| 38 | `overlaps --nat-pct 30 --nodes 11` | 95011, 95049, 95049 | F, I, J | **broke** P23, seven times in each: see below |
| 39 | `founder_early disk=stale key=stale`, as run 2, with plugs | 95041 | I | **broke** P5, P42 and P43, as run 2 |
| 40 | `recovery how=cut --nodes 12` | 95052 | J | **broke** P5, as run 12 |
| 41 | `capped`, with 40 MB, and again with `monthly_gb=0.2` | 95042, 95048 | H, I | **broke** P56 in each, and P23 in the first: see below |
| 42 | `small_router --nodes 13` | 95006 | F | the limit held. Six joins failed through that node, which the story no longer offers as an address. |
| 43 | `exports --nodes 7` | 95046 | I | held |
| 44 | the black box with no trainers, with 20 nodes | 95036 | G | held: 2,077 changes of weights were traced to a gradient |
| 45 | `mix --invite-only`, with `ban` and `blackout` | 95053 | J | **broke** P23 once: see below |
| 46 | `plug --nodes 7` | 95070 | K | held |
| 47 | `mix` with plugs: the usual faults; rollbacks and wrong clocks; and `--invite-only` with `key` and `ban` | 95071, 95074, 95078 | K | held, with no `order recover` |
| 48 | `mix` with plugs and `recover` | 95076 | K | held, but one `order snapshot` never ended: see below |
| 49 | `exports --nodes 7`, and `leavers at_once=2 stay=0` with plugs | 95072, 95073 | K | held |
| 50 | `founder_early`, as run 1, and `disks`, as run 7 | 95079, 95080 | K | held |
| 51 | `give_up --nodes 12`, with plugs | 95075 | K | **failed** P8 and P36, since the story missed its fault: see below |
| 52 | `forgetful stale=6 empty=1 away=70 restarts=1 --nodes 14` | 95077 | K | **broke** P23 once: see below |
| 53 | `mix` with plugs, `recover` and `give_up`, as in run 31 | 95022 | K | held, through two give-ups. It was added because of run 51, and doesn't judge P36's warnings or kept copies. |
| 54 | `garbled who=founder --nodes 7` | 95081 | K | held, with 16,646 false messages of 54 kinds |

Of the drills, `outvoted`, `loads`, `other_versions` and `snapshot_share` held on F, `imported_plug` on G, and `upgrade` (from F), `invites` and `lone_founder` on I.
`beside` **broke** P59 on F, and `patient` **broke** P65 on G: its saved model went from 2.6 to 14,621 bits a byte, and nobody was named.
On K, `pulled_plug`, `upgrade` (from F), `imported_plug`, `cut_off_export` and `loads` held.

**`pulled_plug` broke P43 on I** (95102 and 95103). After a power cut early in an export, the next one went on from its drafts, ended well, and replaced a whole export with
a file that had no header. The drafts' headers weren't synced, and only their length was checked. On F its random cuts missed that moment, at which it now aims.
That [is mended](bugs/export-without-a-header.md). On K it held with both of those seeds and with 95200, which make nine cuts at that moment.

**Run 48.** A snapshot was ordered 2 s before five of nine voters died, and `order recover` followed. Saves went on 77 s after the snapshot's order, but that command had said nothing
when the story killed it at 150 s. It confirmed nothing, so no rule of the judge's broke. In the code, a new generation takes no snapshot with an earlier id, and the command
looks only for a review. It would wait for 180 s, and then say that the swarm goes on with the snapshot. That has since been [mended](bugs/outdated-order.md).

**Run 51.** The part was moving to a new owner, and the story killed its holders by a list that had just gone out of date. The new owner had the last save, and served it 3 s later. So the part
never waited, and `order give-up` was rightly refused. The judge's 29 complaints are all of warnings and kept copies that were then not due. The run shows nothing about a give-up, and was not repeated.

**Run 52.** One join took 10.2 s. It began while the part waited in a review, 3 s before the last two voters returned. After the review the part went to another owner, which served it 8.5 s after the join began.

**Run 30 on F.** Three of the late joins came through a member that had been unbanned 12 s before, and still had the old orders. One took 10.1 s, in a rollback.

**Run 45.** The owner had been banned and unbanned in a blackout. A join began 10 s before it served again, and still had no answer 10 s after, though another client had. Its bootstrap node had [missed the end of the ban](bugs/late-joins-and-floods.md).

**Run 38.** The leader, which also owns experts, has its uplink cut to 240 or 500 kbit/s for 35 s. On J the late joins were all answered, in 10.9 to 15.9 s. They began up to 26 s after the fall.

**Run 41.** On H the node had used 85 MB when it was given a cap of 80, so it stopped at once, and two joins to its experts took 10.7 and 11.4 s. With 200 MB it handed over,
kept its cap, and no join was late. In that run another node's link sent 1.0005 Mbps over 45 s, under a limit of 1, which was [mended later](bugs/upload-limit.md).

## Runs 1 to 26

All were on one machine, up to five at once on six cores, with `--clients 1`, 6 MB of text, and the Python client of the same commit. **A** is `c864952`,
**B** is `9868d1ba`, **C** is `6a9a76b7`, **D** is `a1f9dc96` and **E** is `598ad52a`, each with more fixes than the one before. On E no more than three ran at once, and each story once. A result marked *earlier* is from before A.

| run | story | seed | on | result |
| --- | --- | --- | --- | --- |
| 1 | `founder_early disk=stale kept=3 alone=5 dies=20 cut=60 newcomers=4 after=30 --nodes 8` | 94056, 94073 | C, E | held |
| 2 | `founder_early disk=stale key=stale kept=2 alone=4 dies=30 cut=40 newcomers=3 --nodes 7` | 94020, 94031, 94050, 94058, 94059, 94081 | A, B, C, C, D, E | **broke** P5 each time, and at times P1, P23, P42 and P43 |
| 3 | `founder_early dies=3 disk=empty --nodes 7` | 94041 | C | held, after 70 s |
| 4 | `exports --nodes 7` | 94033, 94055, 94072 | B, C, E | held on B and C. On E, P43: see below |
| 5 | `sigkill rounds=2 --nodes 9` | 94035 | B | three joins took 10.1 to 10.2 s, beside a compiler |
| 6 | `forgetful stale=4 empty=2 away=70 --nodes 14`, and `stale=6 empty=1 --nodes 16` | 94022, 94034, 94077 | A, B, E | held |
| 7 | `disks --small-disks --nodes 11` | 94039, 94075 | C, E | held |
| 8 | `leavers stay=0`, two or three at once, with 7 to 10 nodes | 94021, 94032, 94052, 94071 | A, B, C, E | held |
| 9 | `rates gap=12 --nodes 7` | 94053 | C | held |
| 10 | `four_of_nine rounds=leader+restart@1 newcomers=first --nodes 12` | 94042 | D | **broke** P29, a known issue |
| 11 | `recovery how=off --nodes 12` | 94018 | A | held |
| 12 | `recovery how=cut --nodes 12` | 94019 | A | **broke** P5 |
| 13 | `give_up --nodes 12` or 13 | 94013, 94026, 94036, 94076 | A, A, B, E | held on A and B. On E it **broke** P36: see below |
| 14 | `damage --nodes 9` or 8 | 94005, 94043, 94078 | A, C, E | held |
| 15 | `organiser_early dies=14 disk=own leaves=yes --nodes 8`, with 40 MB | 94008, 94054, 94079 | A, C, E | held |
| 16 | `counting --tokens 3000000 --nodes 8` | 94007, 94061 | A, D | held on A. On D, one late join, and P43: see below |
| 17 | `majority --nodes 11` | 94010, 94062 | A, D | held on A. On D nine joins took 10.5 to 12.1 s, on cores that run 21 was filling |
| 18 | `storm --nodes 7` | 94011 | A | held |
| 19 | `churn --nat-pct 40 --nodes 10` | 94012 | A | held, but for 34 late joins while `greed` took the same cores |
| 20 | `capped --trainers 4 --nodes 8`, with 40 MB | 94064, 94080 | D, E | the limits held. On D six joins were late. On E it **broke** P23 and P26 once each: see below |
| 21 | `busiest count=3 hogs=1,4 --nodes 10` | 94001, 94060, 94082 | A, D, E | **broke** P23: 47 joins on A, 73 on D with busier cores, and 29 on E (3 beside one busy program, 26 beside four) |
| 22 | `starved hogs=1,3,8 nice=19 seconds=20 --nodes 10` | 94002 | A | **broke** P17 (25 calls) and P23 (36 joins) |
| 23 | `rollback_joins --join-every-s 1 --nodes 10` | 94003 | A | held: the slowest of 1,112 joins took 7.4 s |
| 24 | `mix`, with 5 to 18 nodes and eight choices of faults | 94006, 94009, 94014 to 94016, 94023 to 94025 | A | three held; **see below** for the rest |
| 25 | `mix`, with 7, 8 and 12 nodes | 94030, 94051, 94057 | B, C, C | held, but that 94051 **broke** P29 |
| 26 | `mix rounds=3`, with `at_once=4 --nodes 7`, and with `most=4 --nodes 12` | 94070, 94074 | E | held, with no `order recover` |

The drills `liars`, `lone_accuser`, `greed`, `gathering` and `thinning` held on A. `forgeries` held on A and D, `false_text`, `second_founding` and `invites` on A and C, and `upgrade`,
`cut_off_export`, `full_disk` and `lone_founder` on C. On E, `liars`, `lone_accuser`, `greed`, `upgrade` and `cut_off_export` were run, and held.

**Runs 2 and 12** are known issues. A second council, or one that was only cut off, confirms saves that are then abandoned, kept and reported. In run 2 an export
made just after the merge has the true council's saves, which the judge counts as below the false ones. On A and C a client of the false council also lost four experts for a minute; not on D.
On E all 256 joins after the merge were answered within 8.3 s.

**Run 16 on D.** An export was cut off during a rollback, and resumed after it. It kept three parts at a few steps below the saves at its second start, but in the same
epochs as those, so nothing that the rollback had undone. The judge then allowed a resumed export no older part once a rollback had ended, and named P43. Now it allows none at all.

**Run 4 on E** is the same: two parts, 1 and 9 steps below, both confirmed saves from after the rollback. With no rollback, a resumed export often has such
parts (52 of 77 in 94074), which the judge then only noted. None of the exports that were traced had a part below the saves at its first attempt's start.

**Run 13 on E.** The last confirmed save of the part was at step 38, and its owner was at step 40 when the holders were killed. After `order give-up` the part went on
from step 40, so a running member must have had a later checkpoint. Nothing confirmed was lost. But no member warned, and the returning holders' copies were
neither kept nor reported, though the order had said that they would be. In the code, a part that doesn't go back isn't marked as having lost a save.

**Run 20 on E.** None of 481 joins was refused as `Busy`. The member with a monthly limit had used its day's share, and rested at once, with no handover.
One join through it never connected, and one to its expert took 11.3 s. The judge doesn't count a resting member as down.

**Runs 24 and 25.** No confirmed save was lost, and no version had two sets of weights.

- On A, in 94009 and 94016, a review adopted a checkpoint that had never been confirmed, after an heir had loaded the one before it. That breaks P5. It did not show on B, C or E.
- In 94016, 94025 and 94051, so many voters were destroyed while others restarted that saving needed `order recover`, as `status` said. That breaks P29.
- In 94025 the story wiped 11 of 18 disks during a rollback. No folder was left with a copy of one part of the snapshot. That part waited, the exports refused and named it,
  and its own copies stayed on their disks. `mix` now leaves each snapshot a copy.
- In five of the runs on A, some joins were late or unanswered. In those that were traced, the expert's heir had loaded it, but its council had no majority to confirm it.
