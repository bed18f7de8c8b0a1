# `order discard` just after `order give-up` did nothing

The tester of snapshots, keys, orders and upgrades found it at the start of the round. It reported success, and the warning and the copies
stayed.

**The cause.** The order names each part's branch, and the part had yet to begin its new one.

**The fix.** It waits until no part that it names is still given up, and fails if that takes 40 s.

**The test.** `a_save_can_be_discarded_just_after_it_is_given_up`, which failed before the fix.

**The cost.** Surveys have a new field.
