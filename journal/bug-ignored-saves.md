# A leader that recorded no saves was never accused

**How it showed.** Seed 960328: nothing was saved under a lying leader, and nobody named it.

**Cause.** An owner timed one save's wait, and the end of an epoch began the count again.

**Fix.** The waits under one leader add up until a second replica confirms a save. Waits of under 10 s don't count, so
handovers accuse nobody. A leader that records one of an owner's saves every 2 minutes is still not accused.

An heir's wait to have its epoch confirmed is timed in the same way.

**Cost.** None in bytes or time. An honest leader whose saves keep waiting for over 10 s has those waits added up too.

**Still open.** A leader that ends epochs every few seconds, or gives out no parts, makes nobody wait and is not accused.

**Tests.** `a_leader_that_records_no_saves_is_accused_though_it_keeps_ending_epochs`,
`a_leader_that_confirms_no_heir_is_accused`, and
`known_bug_a_leader_that_lets_no_part_run_for_long_enough_to_be_saved_is_accused`.

**Tried against it.** Seed 960328 passes now: three owners accuse its leader after two minutes, and another is elected.
An earlier build still failed it. There the part that saved nothing had begun no epoch since the liar took the lead, a minute
before the rollback, so the rollback was not the cause. That liar gives heirs false confirmations.

With every disk taking 7 s to sync, a commit outlasted the call that asked for it. Saves were
recorded, but their owners never heard so, and accused the honest leader. An owner now asks the followers before it accuses.
If two have the save it counts as recorded, and if none can be reached nobody is accused. A handover's wait is no longer
added to the others, since it ends with the loss of the parts either way.
The tests are `saves_go_on_and_nobody_is_accused_when_a_leaders_answers_come_too_late` and
`owners_and_heirs_that_reach_no_follower_do_not_accuse_the_leader`.

An heir still accuses so slow a leader, since only the leader can confirm it, and a liar could be just as slow:
`known_bug_a_leader_whose_council_is_too_slow_to_confirm_an_heir_is_not_accused`. Syncs of 5.5 s accused nobody.
