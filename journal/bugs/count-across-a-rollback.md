# Members kept the count of tokens that a rollback had undone

**Found by** the tester who checked clients' records against the promises, at the start of the round.

**How it showed.** A run was rolled back from its end, with no trainer connected. All members went on saying that it had ended.

**The cause.** A member without a count took the curve's last, and a point was hidden only by a later one. A host also kept its callers' old counts for a minute.

**The fix.** Experts' rows, trainers' sums and points each name [their side](ruined-snapshot-marked-best.md), and count only on it. That replaces the ten minutes for which trainers ignored the curve after a rollback.

**Tests.** `a_rollback_with_no_trainer_left_takes_back_the_count_and_the_end`.

**The cost.** Up to seven bytes in each forward message and in its reply. There is no count until most experts have gone back, so a run with a length doesn't train until then.
