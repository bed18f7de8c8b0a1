# After a census, `leave` let go of the last copy of a passed-over save

The tester who followed the others' leads found it at the start of the round. After a second `give-up --all`, the saves that the first had
passed over were no longer reported, and their holder was told that it had handed over.

**The cause.** A census begins a lineage that knows only one earlier epoch. `leave` took "not known to be abandoned" for "an ancestor".

**The fix.** Only a copy within the lineage is replaced by a later save. Any other is reported, and keeps its folder needed, until the
organiser discards it.

**The test.** `a_save_that_was_passed_over_is_still_kept_and_reported_after_a_census`, which failed before the fix.

**The cost.** After a census, true ancestors from earlier epochs are listed too. So the note now says that the part *may* have gone on
without them.
