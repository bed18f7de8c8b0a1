# Checking the witnesses: a model, old folders, and the judges

[Witnesses](witnesses.md) replace the rule by which every council restarts. Three things could make that go wrong unseen: the rule itself is unsafe,
a real swarm of an earlier release can't start under it, or the simulator excuses a council that has stopped.

## The model check

The design came with a model that had its own copy of the rules. That shows that *some* rules are safe, and the built ones differ in two ways: a witness that refuses an offer
still stops signing for earlier eras, and it promises one offer an era. So `tests/unit/witness_model_check` calls the product's `WitnessRecord`, `WitnessList` and `Electorate`.
Those hold vectors and hash each offer, which is too heavy to copy for each state. A state has small numbers for them instead, and each answer is worked out once.

| members, first list, unreliable | eras tried | entries | states |
| --- | --- | --- | --- |
| 3, 3, 1 | 0, 1, 2 | 2 | 89,833 |
| 3, 3, 1 | 0, 1, 2, 3 | 1 | 105,935 |
| 4, 4, 2 | 0, 1, 2 | 1 | 13,395 |
| 5, 5, 2 | 0, 1, 2 | 1 | 322,581 |
| 6, 6, 2 | 0, 1 | 1 | 261,482 |
| 7, 7, 2 | 0, 1, 2 | 0 | 163,806 |
| 3, 2, 1 | 0, 1 | 4 | 151,879 |
| 4, 2, 0 | 0, 1 | 2 | 130,946 |
| 4, 3, 1 | 0, 1 | 3 | 576,741 |
| 5, 5, 2 | 0, 1 | 2 | 217,823 |
| 3, 3, 1 | 0, and 1 twice | 2 | 34,390 |
| 7, 7, 2 | 0, and 1 twice | 0 | 19,536 |

None loses a confirmed state or begins an era twice. Together they took under a minute on a machine that was three times oversubscribed. Seven members with one entry
did not end in 25 s, and are left out, so no list of seven changes in any search. Each of nine weakenings is caught, in under a second.

Its offers at first had no mark, and so took a shorter rule of the product's, which compares only places. A second reader found that. Each now has a mark and the entries before it, as a real one does.

**Not covered:** Raft, the veto, unmarked logs, orders and progress. The leader's wait between two steps of the list is the model's own code, and not the product's.

## Old folders

Samples of each file's format can't show that a swarm starts. `golden/folders/make.py` had both earlier releases write three stories each, 280 KB in all.
The third story was an afterthought, and is the likeliest upgrade: members stop with Ctrl-C, one by one, so the council shrinks to whoever left last. That is
seldom the founder, which is why [the confirmation](no-restart-on-one-disk.md) takes no key. Format 1's release never elected itself again after a lone restart in the seven minutes that we gave it,
so only format 2's folders have chains that skip.

## Stopped councils in reports

A run in which two of eight councils had stopped was printed as "passed", since waiting breaks no promise. There were three ways to count them.

| way | why not, or why |
| --- | --- |
| No save in the last minute | A paused run, or a council whose parts all wait, has none either. |
| The members' `status` | It is the swarm's own word, and comes only after 30 s. |
| **An outside client asks each council a question that needs a confirmed mark** | Chosen. It is the same on real processes, and needs no access to a node. A council that is just restarting counts too. |

The simulator's organiser gives the order that `status` names, but only after checking that the absent really are gone and really are too many. Otherwise an order would hide a stall.
The judge of stalls has lost the minute that it allowed a review.

## `give-up --all`

It used to give up only the parts that wait. Scripts may repeat it, so it must not pass over saves where waiting a little would do. It touches a council only if that has been silent for 40 s and again
when the node checks, and then tries a recovery first. It gives up no part in the same call, since a census has yet to say which of them wait.

## What the old stories caught

Three of nine members go back to old disks, and the two who know better return a minute after a blackout. That is beyond the assumed two, so the model has nothing to say of it. The review
had waited that minute, and the first restart waited 12 s, so `three_stale_voters_undo_no_save` broke the first promise 16 times. We first wrote a like story down as a known bug. That was wrong, since
the release before had kept those saves, and a wait loses nothing. A restart after a blackout now [waits for latecomers](witnesses.md).
