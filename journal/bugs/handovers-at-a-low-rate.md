# At a low rate, handovers undid all learning

**Found by** a reading of the project's records.

**How it showed.** At a two-thousandth of the usual rate, an expert that changed owner every ten steps learned nothing.

**The cause.** A checkpoint has only the 8-bit weights. Each owner began its master weights exactly on those codes, and ten such steps move no weight by the half code that changes one.

**The fix.** An owner draws each master weight evenly from the values that round to its code. A weight then reaches the next code with a chance in proportion to its movement, so on average nothing is lost.
The first owner does so too, since a run that starts from an export had the same dead zone. The checkpoint is unchanged.

**Tests.** `an_expert_learns_at_a_low_rate_though_it_is_handed_over_every_ten_steps`, `experts_that_are_handed_over_learn_in_proportion_to_the_rate_on_average` and `handovers_at_a_rate_of_zero_change_no_weight`.
The first has 84 weights, of which about 15 move, so its result is noisy: it failed while only heirs drew their weights, and while each group's largest weight was left out. The second has a hundred such experts.

**The cost.** Each change of owner adds noise of under one code to the weights that move. An heir's optimizer still warms up anew, so with a handover every ten steps an expert learns two thirds as fast, at any rate.

**Not chosen.** Saving the master weights would make each save four times as large.
