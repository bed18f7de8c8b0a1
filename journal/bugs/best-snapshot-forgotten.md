# The best snapshot was deleted when the scores behind it stopped counting

**Found by** a tester of the core, during the round. That it stayed put with one trainer left was known at the start of the round.

**How it showed.** A model was ruined, and the swarm kept its best snapshot. That went when a second trainer joined, when one of two was banned and all restarted, when a leader's clock was slow, or when the curve was thinned.

**The cause.** The best is worked out anew from the scores that a member believes. It believed one member alone only while no other had ever trained. Once the good scores no longer counted, the ruined ones were the best.

**The fix.** The swarm keeps two snapshots: the best by scores that two members agree on, and the best by any. One liar can move only the second. Thinning spares the intervals that date them, and
[a slow clock drops no scores](scores-and-wrong-clocks.md). A newcomer asks for all scores until two answers have had some, since it may first ask another newcomer.

We didn't store the best on each member. A newcomer that leads would lack it, and a ban would not undo a false one.

**Tests.** `a_lone_trainers_best_snapshot_stays_when_a_second_trainer_comes`, `faster_training_after_a_ruin_does_not_thin_the_best_away` and `the_best_snapshot_moves_past_the_last_score_of_a_second_trainer`.

**The cost.** At times one more snapshot, and a second pull of all scores at each start.

**A ban.** A banned member's scores went at a restart, and the best snapshot with them. They now stay in the file, off the curve, and keep
one further snapshot (`the_best_snapshot_outlasts_the_ban_of_its_only_scorer`). Members pass the scores that date it on to newcomers, which take them if that very key is banned
(`members_that_joined_after_its_only_scorer_was_banned_keep_the_best_snapshot`). Any other stranger's key may be made up.

**A banned delegate.** A reading found that newcomers refused the scores of its members, whose own keys are not banned, and so let the best snapshot go. They now take a score whose certificate is from a banned issuer that the organiser had certified
(`members_that_joined_after_the_ban_of_its_only_scorers_issuer_keep_the_best_snapshot`, which lost it before). That costs one more check of a certificate for each such score.

**A run that ends a little above its lowest loss** had no best snapshot, or a much worse one, since only those from before the lowest reading counted. Two lone trainers' runs of five
ended 5 and 8% above it. A later snapshot is now the best if both readings around it are lower than both around the earlier one, and within 15% of the lowest
(`the_last_snapshot_is_the_best_though_a_run_ends_a_little_above_its_lowest_loss`).

**A lucky reading** of 0.69 bits, where the loss had levelled out near 0.9, pinned the best for good. A reading now counts as no lower than both the next one and where the two before it were heading
(`one_lucky_reading_does_not_pin_the_best_once_the_loss_has_levelled_out`). A plain median of three would also discount the last sound reading of a model that was ruined while it still learned fast.

## A run that ended 15% above its lowest loss had no best snapshot

**Found by** `the_best_snapshot_follows_a_run_that_is_down_to_one_trainer` and `the_last_snapshot_is_the_best_though_a_run_ends_a_little_above_its_lowest_loss`, after other changes. Their runs ended at 1.12 bits after 0.98, and at 1.30 after 1.03, with one snapshot each.

**The cause.** A snapshot from after the lowest loss counted only within 15% of it, though there was no better one.

**The fix.** It counts unless it is as far above as a diverged run. It must still score lower than the snapshot that it replaces.

**Not traced.** In 3 of 25 such runs the loss rose by about 0.15 bits at the last readings, with a low rate and steady biases. One of the 32 scored tokens going to another expert could do that.

## A snapshot from a spike was the best by one member's score

**Found by** `a_snapshot_from_a_spike_is_not_the_best_once_the_loss_has_recovered`, which failed on 2 of 24 other seeds too.

**The cause.** The best is worked out twice: from the intervals that two members have scored, and from all. But both took their spikes from the first kind. If the loss came back in an
interval with one score, the second best lay beyond a spike that had not ended, and so was not left out. The earlier snapshot stayed too, by the first kind.

**The fix.** Each best takes its spikes from its own readings. It still takes two scorers to begin one.
