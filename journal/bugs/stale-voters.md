# Three or more stale voters undid saves

**How it showed.** Three of nine voters came back with disks that were 35 s old. Parts went on from older saves, their
epochs were begun twice, holders deleted the later copies, and nothing warned. With seven stale voters on real
processes, 74 of 77 parts went back.

**Cause.** Any seven restarted voters may elect a leader, and nothing compared its state with the members' disks.
Holders dropped a later copy as outdated, or as forged if its epoch was beyond the record. And an audit dropped old
copies on the very reply which showed that the disk lacked the new one.

**Fix.** No log can show that it has gone back, so every election without enough sure voters is treated as if it had.
[Witnesses](../witnesses.md) have since replaced it. No copy is dropped as forged any more.

| tried or weighed | why not |
| --- | --- |
| A new generation after each blackout | It would give a leader the organiser's right. |
| The census's `Resume` for the review | The leader alone chooses what that resumes from, and any leader can declare a doubt. |
| Waiting 90 s for absent voters | A blackout that one voter doesn't survive must settle in 90 s. A minute is enough for the slow starters of `three_stale_voters_undo_no_save`. |
| A leap of a fixed size | Two starts from the same old disks would reach the same epoch. |

The first version made a leader step down whenever a slow learner lacked a barrier that a quorum had. And a review's
branch made a lineage forget what it had abandoned before. Existing stories caught both.

A reshuffled seed of `chaos.rs` ended with a leader that had used up its quota and hosted nothing. Such a leader now
hands the lead on.

**Tests.** `races/stale_voters.rs` and `three_stale_voters_do_not_outvote_those_who_have_the_last_saves` failed before
and pass. `stories/stale.rs` adds all nine voters, small councils, every disk again and again, saves that turn up late,
and voters that return with the forgotten entries. `hostile/review.rs` has a lying member and a lying leader. The model
checker and the tests in `consensus/tests` still run the rules for two forgetful voters, without these additions.

On real processes, with seven stale voters and two away for 50 s, no saved version fell and none had two sets of weights.
No expert was served during the review, so the check from outside counted missed joins and experts without an owner,
and one `saved` took 43 s. An export from stopped nodes also notices logs that have gone back
(`logs_that_have_gone_back_do_not_hide_the_later_saves_on_other_disks`, which failed before).

**Cost.** After a blackout, or when about half of a council's voters restart together, all its parts stop for 12 s, or
for a minute if a voter or one of their holders is away, and running owners lose their unsaved steps. One member that
doesn't answer can make it the minute. A checkpoint that was never committed is reported as abandoned if all who had it
were away. Epochs become large numbers, and a generation has room for about 3,500 reviews that leap.

**Tried against it.** A forgotten rollback held, but [a forgotten snapshot](forgotten-snapshot.md) did not. Owners that still
run now go on answering while every part is in review, and `saved` has one limit of 40 s for all its steps
(`owners_that_run_go_on_serving_during_a_review_and_a_reader_waits_no_longer_than_it_was_told`). They stop once the first
part is decided, so a part that then waits for an absent holder is not served meanwhile. The story with seven stale voters
then broke no promise on real processes.

**Since then,** [a forgotten give-up](forgotten-give-up.md), [a save that one member remembers](one-members-memory.md) and
[downloads of what a review adopts](unconfirmed-downloads.md) have been mended.
