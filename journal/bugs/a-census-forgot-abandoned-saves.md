# After a census, `leave` let go of the last copy of a passed-over save

The tester who followed the others' leads found it at the start of the round. After a second `give-up --all`, the saves that the first had
passed over were no longer reported, and their holder was told that it had handed over.

**The cause.** A census begins a lineage that knows only one earlier epoch. `leave` took "not known to be abandoned" for "an ancestor".

**The fix.** Only a copy within the lineage is replaced by a later save. Any other is reported, and keeps its folder needed, until the
organiser discards it.

**The test.** `a_save_that_was_passed_over_is_still_kept_and_reported_after_a_census`, which failed before the fix.

**The cost.** After a census, true ancestors from earlier epochs are listed too, and their holder's `leave` says to keep the folder until
`order discard`. The tester of the custody fixes met this after a `give-up --all` that lost nothing.

`status` also advised `order reclaim` for such copies. Now, for a copy of an earlier generation, it does so only on a node whose last audit
showed that the part went on without it. Any other node says that it can't tell. The tests are
`no_ancestor_is_said_to_be_passed_over_after_a_census_that_lost_nothing` and
`the_holder_of_a_save_that_a_census_passed_over_knows_that_it_is_no_ancestor`.

## Ancestors kept a folder needed

**The fix.** The node that founds a council anew first canvasses the members, and takes each part's lineage from the latest state that two replicas have signed. The census cuts that back to the copy that it finds.
Descent is unknown only if no running member has a log, or the copy is from a later epoch than that log knows.

**The test.** `a_member_with_only_ancestors_can_leave_after_a_census_that_lost_nothing`, which failed before.

**The cost.** `order give-up --all` takes one canvass longer, about 5 s.
