# A leader that recorded no saves was never accused

**How it showed.** Seed 960328: nothing was saved under a lying leader, and nobody named it.

**Cause.** An owner timed one save's wait, and the end of an epoch began the count again.

**Fix.** The waits under one leader add up until a second replica confirms a save. Waits of under 10 s don't count, so
handovers accuse nobody. A leader that records one of an owner's saves every 2 minutes is still not accused.

An heir's wait to have its epoch confirmed is timed in the same way.

**Cost.** None in bytes or time. An honest leader whose saves keep waiting for over 10 s has those waits added up too.

**Still open.** With the first of those changes the seed still failed: after a rollback its leader's parts never started
again, so no save was asked for. We didn't trace why, and didn't replay it with the second. A leader that ends epochs
every few seconds, or gives out no parts, makes nobody wait and is not accused.

**Tests.** `a_leader_that_records_no_saves_is_accused_though_it_keeps_ending_epochs`,
`a_leader_that_confirms_no_heir_is_accused`, and
`known_bug_a_leader_that_lets_no_part_run_for_long_enough_to_be_saved_is_accused`.

**Tried against it.** Seed 960328 passes now: three owners accuse its leader after two minutes, and another is elected.
An earlier build still failed it. There the part that saved nothing had begun no epoch since the liar took the lead, a minute
before the rollback, so the rollback was not the cause. That liar gives heirs false confirmations.
