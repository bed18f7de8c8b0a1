# A give-up in a review let a version fall, and stayed in force

**How it showed.** A part waited for a save that one member remembered, and the organiser gave that up. Readers then got step 63 of an epoch
whose step 198 had been saved. And the part stayed given up, so it would have begun from random weights, with no order, whenever its holders were next away.

**Cause.** The search that follows a give-up ends the order, and makes readers wait for a new save. But here the recorded save's holders run, so
an owner can start first, and a part that runs is not searched for. One slow member is enough for that. With nobody training, no save came to end it.

**Fix.** A part that leaves a review given up is saved again, and readers wait for that.

**Tests.** `a_give_up_in_a_review_lets_no_version_fall` and `a_give_up_that_ends_a_review_does_not_cover_holders_that_go_away_later` failed before.

**Cost.** One more save of each such part.
