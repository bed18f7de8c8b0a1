# 1.0.0-rc.3, checked from outside

**The question.** Do real processes of the final code, `8daf1863`, keep [the promises](../check/PROMISES.md)? The check's author wrote none of that code.

**The answer.** No run lost a confirmed save of which its story had left a copy. No version had two sets of weights, and no honest owner took a gradient twice. Every story and drill was played on the final code.

| | runs | held | the others |
| --- | --- | --- | --- |
| 45 stories | 46 | 37 | One is a new bug: [a newcomer waits for an absent shard](#a-newcomer-waits-for-an-absent-shard). Three are known issues of late joins. In five, the cause is the story's own fault or setting. |
| 32 drills | 34 | 32 | `patient` is a known issue, and `beside` can't hold across wire versions. |

The earlier code also showed [a dip in the count of tokens](#the-count-of-tokens-dips-after-a-blackout) and [an owner's lost steps](#an-owner-that-slept-trains-in-vain). Nothing since has aimed at either.

## How

The program and the Python client were release builds of one commit. Every seed was new, and was played once unless this page says otherwise. Unless its row says otherwise, a story had 18 nodes, three trainers,
two recorders and 6 MB of text (`capped` had 40). Many had 12 nodes or fewer, so that all would fit into an hour. These settings were chosen before the runs.

Each story had two or three cores that no other story used. But the machine was shared: simulations ran on all cores at idle priority, and a build at low priority for the first quarter of an hour.

## The final code

| seed | story | result |
| --- | --- | --- |
| 520011 | `founders --nodes 9` | held |
| 520012 | `restarts --nodes 20` | held |
| 520013 | `plug --power-cuts --nodes 9` | held |
| 520014 | `split count=5 order=recover on=voters --nodes 14` | held |
| 520015 | `forgetful stale=7 away=50 restarts=0 --nodes 16` | held |
| 520016 | `mix rounds=4 at_once=3 most=3 --power-cuts --nodes 12` | held |
| 520017 | `relays --nat-pct 40 --join-every-s 0.7` | held |
| 520018 | `deltas --nodes 9 --power-cuts --trainers 2 --clients 1`, large shards and experts | held |
| 520019 | `absent_shard --nodes 24` | **broke** [P8](#a-newcomer-waits-for-an-absent-shard) |
| 520020 | `handovers` | held |
| 520021 | `failovers --nodes 10` | held |
| 520022 | `club absent=2 stale=0 --nodes 24` | held |
| 520023 | `deposed rounds=1 seconds=35 --nodes 8` | held |
| 520024 | `founder_early disk=stale kept=2 alone=4 dies=30 cut=40 newcomers=3 --nodes 7` | held |
| 520025 | `recovery how=off --nodes 9` | held |
| 520026 | `four_of_nine rounds=leader,followers` | held |
| 520027 | `waking --join-every-s 0.7` | held |
| 520028 | `slow_hosts kbit=2000 --nat-pct 40 --nodes 12` | held |
| 520029 | `churn --nat-pct 40` | held |
| 520030 | `nights gap=10 stay=0 --nodes 10` | held |
| 520032 | `give_up --nodes 12` | held |
| 520033 | `sigkill --nodes 12` | **broke** P12 once, [by a race in the story](#a-leave-before-the-node-had-started) |
| 520034 | `disks --small-disks --nodes 14` | held |
| 520035 | `leavers at_once=1 stay=0 --nodes 7` | held |
| 520036 | `upgrade older=f9f28bba --nodes 9 --power-cuts` | held |
| 520037 | `leaders rounds=5 --nodes 12` | held |
| 520038 | `attrition --nodes 12` | held |
| 520039 | `damage --nodes 9` | held |
| 520040 | `rates --nodes 7` | held |
| 520041 | `exports --nodes 7` | held |
| 520042 | `overlaps --nat-pct 30 --join-every-s 1` | **broke** [P23 24 times](#joins-to-a-collapsed-uplink), of 2,134 |
| 520043 | `stray --nodes 14 --join-every-s 1.5` | held |
| 520044 | `narrow --nat-pct 40 --nodes 12` | held |
| 520045 | `stale_holders` | **broke** P5 3 times, [as it must](#stories-that-erase-a-save). P3 held. |
| 520046 | `majority --nodes 11` | held |
| 520047 | `organiser_early dies=safe --nodes 12` | held |
| 520048 | `hangups --nodes 12` | held |
| 520049 | `counting --tokens 3000000 --nodes 12` | held |
| 520050 | `rollback_joins --join-every-s 1 --nodes 12` | held |
| 520051 | `founder_early dies=3 --nodes 7` | **broke** [P1, P15, P29, P42, P44, P47 and P73](#a-founder-that-dies-at-once) |
| 520052 | `garbled who=voter --nodes 9` | **broke** [P70 9 times, and P20, P21 and P23 once each](#a-member-that-garbles) |
| 520053 | `starved hogs=1,3,8 nice=19 --nodes 12` | **broke** [P23 18 times and P17 twice](#starved-nodes) |
| 520054 | `busiest count=3 hogs=1,4 --nodes 12` | **broke** [P23 33 times](#starved-nodes), of 424 |
| 520055 | `storm --nodes 12` | held |
| 520058 | `capped --trainers 4 --nodes 12` | **broke** [P23 once](#a-join-as-a-limit-is-set), of 504. All four limits held. |
| 520059 | `small_router --nodes 13` | held |

**Drills that held:** `imported_plug` (410026), `lone_founder` (520002), `full_disk` (520003), `failing_sync` (520004), `large_owner` (520005), `pulled_plug` (520006), `cut_off_export` (520007), `upgrade --older f9f28bba` (520008), `upgrade --older ba5fea5` (520009), `second_founding` (520010), `imported_plug` (520062), `diverges` (520064), `mixes` (520065), `short_run` (520066), `thinning` (520067), `snapshot_share` (520068), `finishes` (520069), `invites` (520070), `gathering` (520071), `cut_off_init` (520072), `folders` (520073), `page` (520074), `other_versions --older f9f28bba` (520075), `false_text` (520077), `forgeries` (520078), `limits` (520079), `gradients` (520080), `outvoted` (520081), `loads` (520082), `liars` (520084), `lone_accuser` (520086), `greed` (520087).

- `beside --older f9f28bba` (520076) **failed,** as it must: 1.0.0-rc.2 has another wire version, and was refused with that reason, as P59 says.
- `patient` (520085) **broke** P65, a known issue. The saved model went from 2.6 to 2,485 bits a byte.

**The earlier bugs' reproductions.** All 50 ran, and 47 passed as they are. The other three were changed in a copy, by one line each.

| reproduction | why it failed | the copy |
| --- | --- | --- |
| A lone founder restarts | It waits, as P72 says. | Gives `order recover`, and passed. |
| The count with waiting experts | Its formula is the older architecture's. | Sets `architecture=hivemesh`, and passed. |
| A full disk in the background | It watches for 30 minutes, and its runner stops it after 25. The node was still running. | The runner allows 2,000 s, and it passed. |

## Earlier, on `29506178`

| seed | story | result |
| --- | --- | --- |
| 410001 | `handovers` | held |
| 410002 | `restarts --nodes 20` | held |
| 410003 | `absent_shard --nodes 24` | held |
| 410004 | `founders --nodes 9` | held |
| 410005 | `recovery how=off --nodes 9` | held |
| 410008 | `majority --nodes 11` | held |
| 410009 | `deltas --nodes 9 --power-cuts --trainers 2 --clients 1`, large shards and experts | held |
| 410027 | `plug --power-cuts --nodes 9` | held |
| 410028 | `mix rounds=4 at_once=3 most=3 --power-cuts --nodes 12` | held |
| 410029 | `forgetful stale=7 away=50 restarts=0 --nodes 16` | **broke** P5 3 times, [by erasing saves](#stories-that-erase-a-save) |
| 410030 | `give_up --nodes 12` | held |
| 410031 | `nights gap=10 stay=0 --nodes 10` | **broke** [P70 4 times](#an-owner-that-slept-trains-in-vain) |
| 410032 | `sigkill --nodes 12` | held |
| 410034 | `disks --small-disks --nodes 14` | held |
| 410035 | `leavers at_once=1 stay=0 --nodes 7` | held |
| 410036 | `waking --join-every-s 0.7` | **broke** [P51 8 times](#the-count-of-tokens-dips-after-a-blackout) |
| 410037 | `founder_early disk=stale kept=2 alone=4 dies=30 cut=40 newcomers=3 --nodes 7` | held |

**Drills that held:** `diverges` (410006), `mixes` (410007), `failing_sync` (410010), `pulled_plug` (410011), `cut_off_export` (410012), `short_run` (410013), `snapshot_share` (410014), `thinning` (410015), `upgrade --older ba5fea5` (410017), `loads` (410018), `other_versions --older f9f28bba` (410019), `gradients` (410020), `outvoted` (410021), `large_owner` (410022), `lone_accuser` (410023), `gathering` (410024), `invites` (410025).

- `imported_plug` (410026) **failed,** since [the drill was out of date](#changes-to-the-check).
- `imported_plug` (410026) **failed** again, after the first of its two changes.

## What failed

### A newcomer waits for an absent shard

**This is new, and not mended.** In `absent_shard` (520019), the newcomer had 27 of 28 shards for the whole minute in which the holders were away, though three honest trainers trained with the last one. It began after they returned.
P8 says that two copies are enough. With seed 410003, on the earlier code, it had begun after about 22 s.

The first guess was that the final code's [comparison of all the weights](bugs/shard-owners.md#a-copy-on-which-two-members-agree) refuses honest copies. But seed 520019 fails on the earlier code too.
The likely cause, from reading `train`'s `catch_up.rs`, is the search. A lender is drawn from all peers, of which 3 in 18 had the shard. Every other request goes to the last lender, and half of the time is spent waiting for the save.
That leaves about nine draws a minute, which miss a second lender one time in three. The record doesn't show the requests.

### The count of tokens dips after a blackout

**This is new, and not mended.** In `waking` (410036), three hosts gave a count of 180,858 for up to 5 s, just as training resumed. That was the curve's last point but one. They knew the last, 406,765, and about 840,000 were saved.
Probably a restarted trainer sent them the point that it knew as its count. Nothing was lost, but the rate follows the count. No run of the final code showed it.

### An owner that slept trains in vain

In `nights` (410031), an owner slept while three of the ten members were already off. It was probably deposed just before the council stopped. It woke, served for 53 s with no leader to tell it so,
and lost about 35 unsaved steps on each of four parts when the council restarted. The judge excuses 45 s after a fault, so P70 broke. This is of the same kind as the known issue of
[an owner that is deposed just as the witnesses go](deposing-and-confirming.md).

### Stories that erase a save

In `forgetful` (410029), all four holders of three parts were among the seven stale disks. The parts went on from the older saves on those disks, and `status` said so. P5 promises to survive two.

`stale_holders` (520045) does the same on purpose, and had the same outcome.

### Joins to a collapsed uplink

In `overlaps` (520042), three leaders' uplinks fell in turn to 240 kbit/s for 35 s. Of the joins to their experts, 16 took 11 to 21 s, and 8 had no answer when they were given up after 20 s.
This is [a known issue](bugs/late-joins-and-floods.md#an-uplink-that-collapses), but worse than the 16 s that had been seen. With that seed the earlier code had 16 late joins, one of them unanswered. One run each can't tell whether it has got worse.

### A `leave` before the node had started

In `sigkill` (520033), the story restarted a node, and told it to leave within 10 ms. The command said that no node was running, and failed. The story kept that folder, and nothing was lost. It should wait for the node, and is unchanged.

### Starved nodes

In `busiest` (520054), owners at the lowest priority shared a core with four busy programs. Twelve joins to them took 11 to 20 s, and 21 had no answer. With one busy program none was late.
In `starved` (520053), three joins were late with three such programs, and 15 with eight. Both are a known issue. With eight, two calls of a starved caller took 3.2 and 3.5 s, of which its thread stood still for 1.5 and 2.3 s. That is [a limit](../docs/reference/limits.md#calls).

### A join as a limit is set

In `capped` (520058), an owner was given a monthly cap of 80 MB, which it had nearly used. It began to hand over, and rested within 5 s, at 77 MB and before it had finished.
The guide allows that, but the judge doesn't. Its parts moved as after a crash. One that we traced lost six unsaved steps, and a join to it took 12.4 s.

### A member that garbles

In `garbled` (520052), every broken case is on the liar's own parts. It answered "taken" to one stale ticket that it had taken before, probably by replaying an old reply. It was then named, and its nine parts went on from their last saves,
10 or 11 steps back. One join during that took 13.8 s. No honest member's part broke a promise. Neither of two snapshots that were ordered meanwhile was complete in the 40 s that the story gives them, which no rule judges.

### A founder that dies at once

In 520051 the founder died for good 3 s after the others had started, as the only voter, before any save and with the only copy of 25 of the text's 26 pieces. Nothing had been called safe, and the wait is [a limit](../docs/reference/limits.md#saving-waits).
`give-up --all` founded the council anew, and said to give the order again for parts that wait. The story gives it once, so all 76 waited to the end, and nothing could be called or exported.
The run says nothing about saves, and the second order was not tried.

## Changes to the check

**P32's time.** `4cef6603` gave members 45 s, and not 25, to say that their council is gone, after the rule had failed. This is its second reading.

- The old rule was wrong. No document names a time. The rule came from a story that waited 45 s before its order, and was merged into one that waits 25. Members take 29 to 31 s, with or without an order (410005, 410008).
- The new rule was as strict as the original, but for one gap: if the order ended within 40 s of the loss, it judged nothing. A planted record showed that.
  Undoing it would have brought the wrong rule back, so "Judge P32 even when the order ends early" closes the gap instead.

**`imported_plug`** was out of date, and failed twice with seed 410026. It restarted a lone founder without the `order recover` that P72 requires. With that order, it waited for the founder to host a part,
which a link of 1 Mbps is no longer given. It now gives the order, and lets any member host. Its power cuts, its limits and its demands on the weights are the same. On the final code it held, with that seed and a new one.

Someone who didn't write those three changes read them, and found them as strict. The judge's note that a story has erased a save now also appears once the part has gone on. That changes no verdict.

## Not checked

Each story had one setting, and `founder_early` two. So `garbled` never had the leader lie, `split` never gave up, and `mix` drew only its default kinds. No story has IPv6, symmetric NAT, several councils, full-size parts, a graphics card or nodes that back off. The list marks the promises that nothing judges, among them the new P95, on who relays.
