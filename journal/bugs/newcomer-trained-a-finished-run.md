# A member that joined or restarted trained a finished run

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** Newcomers to a run that had ended each took a step, and the next export had other weights.

**The cause.** A node took having no count and no scores for a run that goes on.

**The fix.** Its trainer waits for one member's scores, and for a count if the run has a length.

**Tests.** `newcomers_do_not_train_a_run_that_has_ended`.

**The cost.** A trainer starts a few seconds later. In a run with a length, it waits a minute if most of the trained experts are away, and then goes by the curve's count.
At first it waited for good, which a tester found.
