# A leader that recorded no saves was never accused

**How it showed.** Seed 960328: nothing was saved under a lying leader, and nobody named it.

**Cause.** An owner timed one save's wait, and the end of an epoch began the count again.

**Fix.** The waits under one leader add up until a second replica confirms a save. Waits of under 10 s don't count, so
handovers accuse nobody. A leader that records one of an owner's saves every 2 minutes is still not accused.

An heir's wait to have its epoch confirmed is timed in the same way.

**Cost.** None in bytes or time. An honest leader whose saves keep waiting for over 10 s has those waits added up too.

**Tests.** `a_leader_that_records_no_saves_is_accused_though_it_keeps_ending_epochs`,
`a_leader_that_confirms_no_heir_is_accused`, and
`a_leader_that_lets_no_part_run_for_long_enough_to_be_saved_is_accused`.

**Tried against it.** Seed 960328 passes now: three owners accuse its leader after two minutes, and another is elected.
An earlier build still failed it. There the part that saved nothing had begun no epoch since the liar took the lead, a minute
before the rollback, so the rollback was not the cause. That liar gives heirs false confirmations.

With every disk taking 7 s to sync, a commit outlasted the call that asked for it. Saves were
recorded, but their owners never heard so, and accused the honest leader. An owner now asks the followers before it accuses.
If two have the save it counts as recorded, and if none can be reached nobody is accused. A handover's wait is no longer
added to the others, since it ends with the loss of the parts either way.
The tests are `saves_go_on_and_nobody_is_accused_when_a_leaders_answers_come_too_late` and
`owners_and_heirs_that_reach_no_follower_do_not_accuse_the_leader`.

An heir still accused so slow a leader, and was never confirmed: both sides gave a confirmation up after 12 s, and each new
question began the wait again. Both now wait 45 s, which is longer than a leader stays without a commit. The test is
`a_leader_whose_council_is_too_slow_to_confirm_an_heir_is_not_accused`.

**Ending epochs at once.** A leader that did so every few seconds made nobody wait. An owner now counts how often a running part
is taken with unsaved steps, and accuses after six times in 2 minutes or more without a save (`owner/wasted_work.rs`). The count
begins again with a new leader or rollback, and whenever the polls show that the leader may have taken the owner for dead.

A recorded save also ended the wait of the owner's save of the other size, so by reading a leader could record the small parts
and never a shard. It no longer does: `a_leader_that_records_small_parts_and_never_a_large_one_is_accused` fails without that.

**What is not accused.** To each member, a leader that gives it no parts, or doesn't hear it, looks like an honest one that has room elsewhere,
or a bad link. An accusation for that would name honest leaders under partitions, so [it is only replaced](neglected-parts.md).
One that records each save just within 2 minutes is no different
from a council with slow disks, and what it records is saved.

**Tried against the count of lost work.** In 54 stories of ten minutes, one trouble came again and again, for 7 to 40 s each time. Three owners were paused, with
their clocks running or not, cut off both ways, one way or from the leader alone, or had slow links, slow or full disks or wrong dates. Or the leader was
paused or slow, or all other disks were full. Nobody accused a leader. Nor do they in `a_leader_is_not_accused_of_the_work_that_repeated_rollbacks_take`.

A leader that pretends not to hear some owners sends just what an honest one would whose link from them is down, so no accusation of it can be sound.
