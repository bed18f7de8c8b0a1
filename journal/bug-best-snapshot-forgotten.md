# The best snapshot was deleted when the scores behind it stopped counting

**Found by** a tester of the core, during the round. That it stayed put with one trainer left was known at the start of the round.

**How it showed.** A model was ruined, and the swarm kept its best snapshot. That went when a second trainer joined, when one of two was banned and all restarted, when a leader's clock was slow, or when the curve was thinned.

**The cause.** The best is worked out anew from the scores that a member believes. It believed one member alone only while no other had ever trained. Once the good scores no longer counted, the ruined ones were the best.

**The fix.** The swarm keeps two snapshots: the best by scores that two members agree on, and the best by any. One liar can move only the second. Thinning spares the intervals that date them, and
[a slow clock drops no scores](bug-scores-and-wrong-clocks.md). A newcomer asks for all scores until two answers have had some, since it may first ask another newcomer.

We didn't store the best on each member. A newcomer that leads would lack it, and a ban would not undo a false one.

**Tests.** `a_lone_trainers_best_snapshot_stays_when_a_second_trainer_comes`, `faster_training_after_a_ruin_does_not_thin_the_best_away` and `the_best_snapshot_moves_past_the_last_score_of_a_second_trainer`.

**The cost.** At times one more snapshot, and a second pull of all scores at each start.

**A ban.** A banned member's scores went at a restart, and the best snapshot with them. They now stay in the file, off the curve, and keep
one further snapshot (`the_best_snapshot_outlasts_the_ban_of_its_only_scorer`). They aren't passed on, so a leader and a second replica that both joined after the ban can still let it go.

`known_bug_the_best_snapshot_follows_a_run_that_is_down_to_one_trainer` still fails, because its run ends 4% above
its lowest loss. Its premise seems wrong, but no replacement has been as strict, so it stays.
