# A clock that was set right gave a fresh month

Found by the third tester of the operator's tools. A power cut had emptied the ledger and reset the clock. The node rested, until the clock was corrected.

**Cause.** The lost count was dated by the reset clock, so the true date ended its month.

**Fix.** The first date that the swarm gives after such a loss is taken for the lost month's.

**Test.** `a_lost_count_stays_lost_for_the_month_that_the_swarm_first_names`.

**Cost.** If the computer stays off from the loss until the next month, it rests for that month too, or until the limit is given again.
