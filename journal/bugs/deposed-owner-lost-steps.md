# An owner lost its steps though no heir had begun

**Found by** a reading of the project's records, and for a leaver by the second tester of the record.

**How it showed.** An heir was named, and a partition or a blackout came before it began. The old owner learned on, and then
dropped those steps. A leaver also dropped its parts before their last save was confirmed, and a restart undid that save.

**The cause.** An owner let go as soon as the leader had applied the end of its epoch.

**The fix.** It keeps the part until the witnesses have confirmed that. If it comes back before an heir has begun, it is given the next
epoch, and goes on from the weights in its memory. It keeps its old save's date, so its claim of time covers the steps.
A new leader takes a holder's word that it still runs an earlier epoch, if nothing has been saved since.

**Tests.** `an_owner_keeps_its_part_if_most_witnesses_are_cut_off_just_as_it_is_deposed` (20 seeds),
`an_owner_that_is_deposed_in_its_sleep_keeps_its_steps_if_the_council_stops_before_an_heir_begins` and
`a_leaver_lets_go_of_no_part_before_its_last_save_is_confirmed`.

**The cost.** An heir waits up to 9.5 s after missing witnesses return. Until its first save, an epoch that was carried over can't
send the old save again, so the leader's spare copies repair that.

**What is left.** If the heir has begun, there are two lines of steps, and the old owner's go.
