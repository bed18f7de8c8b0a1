# Model-checking Raft with voters that forget

**Decision.** A `stateright` model of a council is part of custody's tests. It visits 1.7 million states in about 15 s
of one core, and fails when any of four safeguards is taken out. It showed two ways to lose a committed entry within our
own assumptions, and both are fixed. A third is now an assumption.

## The problem

We change `raft-rs`'s quorum rule and write to its internals, so that
[a voter's disk may go back in time](rejoining.md). The evidence was an argument of five lines, and random faults that
had missed four of the six safeguards when we took them out. Someone who had written none of that code wrote the model.

## The model

It is in `crates/node/custody/tests/unit/consensus/model_check`. A voter can stand for election, vote, append any prefix
of a leader's log, and restart with its own disk, a stale one or an empty one. A leader's messages may arrive after it
has gone. Two properties must always hold: a term has one leader, and a leader has every entry that an earlier one
commits, however late.

It calls the real `quorum::is_met` and `Probation::review`. The real replica can't be copied or hashed, so Raft itself
and the filters around it are restated, and a slip in the real ones would not show.

| left out | why, or what that misses |
| --- | --- |
| Time, PreVote, CheckQuorum and leadership transfer | Anyone may stand at any moment, and a leader may stay for ever. That only adds runs. |
| Late answers | An answer arrives at once or never, since an earlier one only lets its receiver do more. That is an argument and not a check. |
| Changes of configuration, learners, and the second opinion of a small council | **Not checked.** The voters are fixed, and there are at least four. |
| Writes that are under way, Raft snapshots, and followers' commit indexes | **Not checked.** A write is atomic. The random tests cover these. |
| A stale disk with entries that were since overwritten | **Not checked.** A stale log is a prefix of the present one. |
| Liars, and progress | **Not checked.** |

Voters are sorted to remove their symmetry, and a run ends once no election is left and no old leader remains.

## What held

Every run starts with one entry that a bare majority has, and lets two voters be forgetful at once. After a *blackout*
all are unsure and nobody leads. In a *coarse* run every append is of the whole log and is answered, and every restart
loses all entries. To repeat a run that is not among the tests, put its bounds in one.

| voters | elections | entries for each leader | restarts | | states | in the tests |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 2 | 1 | 1 | | 553,330 | yes |
| 4 | 2 | 1 | 2 | | 476,452 | yes |
| 5 | 1 | 2 | 3 | coarse | 230,684 | yes |
| 4 | 2 | 2 | 1 | blackout | 105,345 | yes |
| 7, 9 and 13 | 1 | 1 | 3 | blackout | 5,792, 10,811 and 27,230 | yes |
| 5 | 1 | 2 | 2 | | 3,972,918 | |
| 5 | 2 | 1 | 2 | | 7,746,187 | |
| 5 | 2 | 2 | 1 | blackout | 896,693 | |
| 7 | 2 | 1 | 1 | blackout | 9,819,422 | |
| 5 | 1 | 2 | 4 | coarse | 423,453 | |
| 5 | 1 | 3 | 3 | coarse | 3,795,743 | |
| 4 | 2 | 2 | 3 | coarse | 2,154,106 | |
| 7 | 1 | 2 | 3 | coarse | 3,590,959 | |

With three restarts and five voters, the run that was not coarse had taken 5 GB when we stopped it.

## What fails

| taken out | what breaks | states until then |
| --- | --- | --- |
| the quorum rule: any majority elects | a committed entry is lost | 4,386 |
| probation: a restarted voter is trusted at once | the same | 12,144 |
| a vote names the candidate's incarnation | the same | 74,491 |
| no second vote for the same candidate in a term | a term has two leaders | 233,925 |
| the assumption: a third voter forgets | a committed entry is lost | 8,829 |

## What it found

Each bug was then told as a script for the real replicas, in `forgetting.rs`. Both scripts failed before the fix.

**A vote for an earlier incarnation.** A candidate asks for votes with a full log, restarts from a stale disk, and
stands in the same term again. The late votes then elect a leader that lacks committed entries. One forgetful voter is
enough, and the transport helps, since it sends a call again to a peer that has restarted. We saw this while deciding
what the model could leave out, and the model confirmed it. A vote now names the incarnation that asked for it.

**Three forgetful voters, two at a time.** A deposed leader hears from a voter that has forgotten the election, and
falls asleep. That voter catches up with the new leader. Then two others forget, and the old leader wakes and hears from
them. It strikes out two of its three unsure voters, takes the third to be reliable, and commits. The bound speaks of
one moment, and the leader had added up answers from several. The model found this in 17 steps. An unsure voter now
counts only for an entry that was made after its restart was heard of, so all who are counted were running when that
entry was made. After a blackout this costs no round trip, since the followers' barrier was awaited anyway.

**A wrong guess.** We had suspected that sum, tried one script by hand, seen it pass, and argued that the order of the
barriers made it safe. We had overlooked that the old leader's sure followers can change sides too.

## What is left

A candidate adds up votes in the same way. With five voters, three entries and **four** restarts, the model elects a
leader that lacks a committed entry, in 19 steps. Two voters must each lose a disk and catch up, and two more lose
theirs, all while one candidate's requests are on their way. A request is given up after 5 s, so that takes a candidate
that sleeps as it sends them. A blank voter has no incarnation to name, so the fix above doesn't carry over. We have put
it in [the assumptions](../docs/internals/custody.md#what-we-assume): an election counts as one moment.

That model lacks a rule that a council has. The only sure vote of the five is the candidate's own, so the quorum isn't firm (`raft_node/doubt.rs`), and those votes are not counted.
`a_council_loses_no_entry_when_four_disks_forget_within_one_election` plays that order of events on real replicas. Without the rule the sleeper is elected. With it, it isn't, and every voter ends with the entry.
A candidate whose pre-vote wasn't firm either can still be elected so. By reading, it begins with [a review of the record](bugs/stale-voters.md), as after any blackout, which looks for the saves
that the log has lost. Reviews are not model-checked.
