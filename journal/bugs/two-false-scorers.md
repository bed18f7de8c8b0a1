# Two false scorers stopped a healthy run

**Found by** a reading of the project's records.

**How it showed.** Two members signed rising losses, and a member whose own scores were healthy stopped training. They could also sign a very low loss for an
interval that nobody else had scored, beside which every honest one looked ruined, in a swarm of any size.

**Cause.** Two scores made a reading, however many members trained, and a member's own score counted no more than another's.

**Fix.** While four or more score a loss, each bound of a reading rests on three scores. And no reading is further from the best than the member's own score of that interval.

**Tests.** `two_liars_stop_no_run_whose_own_scores_are_healthy` was an expected failure. `two_liars_stop_no_run_that_two_others_score_and_one_hides_no_ruin_from_three` has the false best.

**Cost.** Members can now differ on a loss that is just at the threshold. A best that only two had scored is left out once four score, so a ruin from that time no longer stops the run.

**Its limit.** Of three scorers, two that report a ruin may be honest and the third a liar who hides it, or the other way round. The scores are the same, so other members believe the two.
