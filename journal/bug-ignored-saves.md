# A leader that recorded no saves was never accused

**How it showed.** Seed 960328: nothing was saved under a lying leader, and nobody named it.

**Cause.** An owner timed one save's wait, and the end of an epoch began the count again.

**Fix.** The waits under one leader add up until a second replica confirms a save. Waits of under 10 s don't count, so
handovers accuse nobody. A leader that records one of an owner's saves every 2 minutes is still not accused.

**Test.** `a_leader_that_records_no_saves_is_accused_though_it_keeps_ending_epochs`.
