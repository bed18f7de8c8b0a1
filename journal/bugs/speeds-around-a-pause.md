# A paused run had a speed, and a resumed one almost none

**How it showed.** Twelve minutes into a pause, `status` said "at 649 tokens/s; about 8 h to go". After `resume`, the monitor logged 48
tokens/s while the swarm made 970.

**Cause.** Both come from the curve's points, and a run that stands still makes none. So the last speed stayed, and the next was averaged over the pause.

**Fix.** `Progress` has no speed while the run is paused or has diverged, or after three intervals with no point. The monitor leaves the speed
out of a row that follows an unscored interval, or an order such as `pause`. That covers a night in which nobody trains too.

**Test.** `a_run_has_no_speed_while_it_stands_still_nor_across_that_time`.

**What stays.** In the thinned part of a long curve, a gap says nothing. A monitor that is first started then averages over a break that no order caused.
