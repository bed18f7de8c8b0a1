# A crash started a diverged run again

**Found by** `a_member_with_a_slow_clock_knows_that_the_run_has_diverged`, once another change had moved its timing.

**How it showed.** A run had stopped as diverged. One member lost power, and ten seconds later all trained on, at the rate that had ruined it.

**The cause.** A run is stopped while its last five readings all show ruin. One that is taken with experts away shows none, since a sound model scores badly then too. So it counted as recovery.

**The fix.** A high reading with experts away is passed over. A low one still ends the stop.

**Test.** `a_crash_that_takes_experts_away_does_not_start_a_stopped_run_again`.

**The cost.** The five readings need no longer be in a row, if only such readings lie between them.
