# The witnesses, checked from outside

**The question.** Witnesses and one rule for restarting replaced reviews and censuses, and snapshots got names. Do real processes keep
[the promises](../check/PROMISES.md)? The check's author wrote none of that code. [The earlier runs](strict-check-runs.md) broke P5 whenever a council was
cut off and recovered, or a founder came back with its first disk.

**The answer.** No run showed a fork, a version with two sets of weights, a version that fell, or a gradient that counted twice. Both old ways to lose a save now
hold (97012 and 97015). Confirmed saves were lost only where the story erased every copy, and one run is undecided (97028). Failovers, rollbacks and mornings are
slow enough to break promises of time, and hosts that become slow miss too many rows. One order was reported as given, and reached nobody.

## How

The list gained P70 to P77, and the check six stories, one drill and four rules. Each rule has a planted violation in `check/test_witnesses.py`.
All ran on one machine, with release builds, the Python client of the same commit, 6 MB of text, one recorder and two trainers unless the row says more.
From 97027 on, a newcomer joined every 3 s and not every 2 s. Each seed was played once. "Plugs" means `--power-cuts`.

| build | last commit |
| --- | --- |
| A | "Count losses from the record, and tell what the old stories caught" |
| B | "Journal the witnesses" |
| C | "Say which members get fewer experts" |
| D | "Record a second reading of custody and its tests" |
| E | "List the busy leader's slow failover as a known issue" |

**A mistake.** Six stories and five drills shared eight cores for a while, and later batches also left little idle. Joiners then waited up to 8 s for a processor, and
recorders stalled for over a second. "Crowded" marks a run whose late calls and joins have that in their record. Its timing is void, and is no pass. The rules for saves and versions don't
depend on timing. Allow two cores for a story.

## The runs

| seed | on | story | result |
| --- | --- | --- | --- |
| 97001 | A | `leaders rounds=2 --nodes 9` | held |
| 97002 | A | `upgrade` from `f9f28bba`, 9 nodes, plugs | held |
| 97003 | A | the drill `mixes` | held: 15.9 bits a byte on the source with no weight, under 4 with one, and 15.4 after the rollback |
| 97010 | B | `split --nodes 14` | **failed** P5: [heirs that never began](#heirs-that-never-began) |
| 97011 | B | `forgetful stale=7 away=50 restarts=0 --nodes 12` | **failed** P5: the story erased all four copies of 4 parts, and every member warned of those |
| 97012 | B | `founder_early disk=stale key=stale`, as run 2 | held |
| 97013 | B | `mix at_once=4 rounds=3 --nodes 8`, plugs | held |
| 97014 | B | `nights count=1 --nodes 8` | **broke** P23 three times, at heirs that no majority could confirm. **Failed** P70, by [a wrong rule](#two-of-the-new-checks-were-wrong). |
| 97015 | B | `recovery how=cut --nodes 12` | saves held. Crowded: one `saved` took 41.1 s. |
| 97016 | B | `leavers at_once=2 stay=0 --nodes 7`, plugs | held |
| 97017 | B | `club absent=6 gap=3 --nodes 24` | **broke** P29: [a slow morning](#a-slow-morning). Crowded: 5 calls, 3 joins and one `saved` were late. |
| 97018 | B | `split order=give-up on=rest count=6 --nodes 13` | saves held. Crowded: 2 calls, 37 joins and one `saved` were late. |
| 97019 | B | `plug --nodes 7` | held |
| 97020 | B | `sigkill rounds=2 --nodes 8`, plugs | saves held. **Failed** P29, since both trainers had left. Crowded: 2 calls and 34 joins were late. |
| 97021 | B | `disks --small-disks --nodes 10` | saves held. Crowded: 18 joins were late. |
| 97022 | B | `recovery how=destroyed --nodes 9` | saves held. **Failed** P29, since the story destroyed both trainers. |
| 97023 | B | `majority --nodes 9` | held |
| 97024 | B | `exports --nodes 7` | saves and exports held. Crowded: 8 joins were late. |
| 97025 | B | `four_of_nine rounds=leader+restart@1 newcomers=first --nodes 12 --trainers 3` | held with no order, after 92 s. Run 10 needed one. |
| 97026 | C | `mix` with blackouts, snapshots, rollbacks, old and empty disks and wrong clocks, 9 nodes, plugs | held |
| 97027 | C | `give_up --nodes 12`, plugs | held |
| 97028 | C | `upgrade` from `ba5fea5`, 9 nodes | **failed** P59, [undecided](#two-of-the-new-checks-were-wrong) |
| 97029 | C | `damage --nodes 9` | held |
| 97030 | C | `counting --tokens 3000000 --nodes 8` | held |
| 97031 | C | `rates gap=12 --nodes 7` | **broke** P31 and P23, once each: [slower heirs](#slower-heirs) |
| 97032 | C | `hangups --nodes 7` | held |
| 97040 | C | `split --nodes 14` | **failed** P5 as 97010 did, before the fix. Crowded: one call was late. |
| 97041 | C | `recovery how=destroyed --nodes 9 --trainers 6` | held. It was added because of 97022. |
| 97050 | D | `split --nodes 14` | held |
| 97051 | D | `upgrade` from `f9f28bba`, 9 nodes, plugs | saves held. **Broke** P23 once, in the rollback (11.7 s). |
| 97052 | D | `club absent=2 stale=2 gap=3 --nodes 12 --trainers 3` | held, 80 s after the tenth was back |
| 97053 | D | `upgrade` from `ba5fea5`, 9 nodes | held |
| 97054 | D | `mix` with a blackout, a partition, old and empty disks and two rollbacks, 9 nodes, 3 trainers, plugs | saves held. **Broke** P23 twice, once in a rollback (11.2 s) and once with a joiner that waited 2.7 s for a processor. |
| 97055 | D | `forgetful stale=3 empty=2 away=60 restarts=0 --nodes 9` | **failed** P5: the story erased all four copies of 6 parts, and `status` warned of those. Crowded: 2 calls were late. |
| 97056 | D | `slow_hosts --nodes 8` | **broke** P74: [hosts that become slow](#hosts-that-become-slow) |
| 97057 | D | `deposed rounds=1 seconds=35 --nodes 8` | held |
| 97060 | D | the drill `snapshot_share` | held: 4.485 MB of 4.5 |
| 97061 | D | the drill `lone_founder` | held |
| 97070 | E | `leavers at_once=3 stay=4 away=2 --nodes 7 --trainers 5`, plugs | held |
| 97071 | E | `hangups rounds=2 --nodes 7` | held |

**Not played:** the black box (`run.py`), several councils, full-size parts, NAT, starved processors, storms, limits, liars and the other drills. P76 and P77 have no outside check.
Most stories ran only on B or C, before the last changes to custody.

## What failed

### Heirs that never began

A leader that is cut off with a minority gives the other side's parts to heirs, in the 10 s before it counts as stalled. They load the last save, and are never confirmed. But `status` listed them with
their new epoch, while the true owners went on saving in the old one, and the judge takes a listed version for an owner's start. None of the 46 and 36 heirs served, saved, or was shown to a client.

The judge was left as it is. `status` now lists a part only once its heir is confirmed, and 97050 held. That has a cost: a join that misses such a part, as in 97014, now looks like one whose owner is down, and is excused.

### A slow morning

In 97017, 18 of 24 members were back, and `status` said for a minute that enough witnesses were there and that the council was restarting. Nothing was served meanwhile. It was waiting for latecomers' vetoes.
Saves came about 80 s after the 18th member, too late for half of the parts to save twice within the story's 100 s. No order was needed. The wait has since been shortened, but 24 nodes were not played again.

### Slower heirs

In 97031 an heir had loaded its part about 10 s after a crash, and was still unconfirmed when the leader died, 12 s after that crash. The second failover took 20 s, which makes 32. The same story held in run 61, and in run 77 an
heir served after 8.6 to 9.5 s. The likely cause is the witnesses' round, which was not timed by itself. In the rollbacks of 97051 and 97054, a join that began a few seconds before its part's new epoch was answered only after it.

### Hosts that become slow

In 97056 two hosts' uplinks fell to 2 Mbps. From 100 to 145 s later they still had six and five parts, and learned from 69% and 71% of their rows, where three quarters are promised. They were sent a fifth and a tenth
as many as the other hosts, which learned from 95% or more. This was not traced.

### Two of the new checks were wrong

Both were replaced after they failed.

- **P70** excused an owner that had a fault within 45 s of its last `status`. In 97014 an owner was deposed in its sleep, and served on for 48 s after waking. The rule now counts from the first sign of a later epoch. That record then holds P70.
- **`upgrade`** took its floor from the old program's export of all folders. That export treats a log's last entries as committed. In 97028 eight parts of one owner, whose save was of the last second or two, went on from the save before.
  That fits an entry that only the leader had, and the story had given the leader an old disk. The disk is gone, so it can't be proved. The floor now comes from the seven folders that stay sound, which have every committed entry.

## The earlier bugs' reproductions

These are 50 scripts that drive real processes on loopback, and are kept outside the repository. The eight for councils and saves passed on B. Of the 42 for users and learning, 39 passed on C.

- **A lone founder that restarts** no longer goes on by itself, by design. A copy with one added line, `order recover`, passed.
- **An order through a lonely node** failed, and [has since been mended](bugs/order-taken-by-one.md). Three members were frozen just after they joined. `order pause` said "Handed to 1 member" and ended well, and the three never got it. A node counts the members that it has met by its
  DHT's table, so a founder that has none there yet asks for one confirmation. That is from reading the code, which is as it was in `f9f28bba`. Six more tries on C and seven on `f9f28bba` were rightly refused.
- **A full disk in the background** waits for 30 minutes. It was stopped after 22, with its node still training and warning of the disk, so it is no pass.
