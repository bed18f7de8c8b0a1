# Two members trained on, and a snapshot of nothing was on five peers

**Found by** the testers of custody and of earlier leads.

**How it showed, and why.** Training stopped only for want of a leader, so two members learned for ever what they could not save.
And a snapshot with no saved part gave the wanted number of copies, though there were fewer members.

**The fix.** An owner with under two partners stops training once a part that has been saved has had unsaved work for ten minutes.
A run that has never saved trains on, since that is how one is tried out. The count of copies is at most that of the members.

**Tests.** `two_members_that_can_save_nothing_stop_training` and
`a_snapshot_of_a_run_that_still_gathers_claims_no_more_copies_than_there_are_members`.
