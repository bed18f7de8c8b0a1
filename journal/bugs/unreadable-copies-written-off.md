# A copy that could not be read was written off

The tester of councils and saves found it at the start of the round. A save's last holder started while its files could not be opened. The
part went on from its initial weights, with no order.

**The cause.** An audit reported as lost whatever was not on the index, which lacks a file that failed at the start or for ten minutes.

**The fix.** A file's name lists its parts, so the holder reports such a copy as unreadable instead. That is not in the log. The leader
stops counting the copy, and has the save repaired. If it was the last, the part waits, `status` says so, and the organiser can give it up.

We also considered reporting the loss once another holder had vouched for the save. A last copy on a bad sector would then have neither run
nor counted as waiting.

**The test.** `a_copy_that_fails_to_be_read_is_never_written_off` and `the_organiser_can_give_up_a_copy_that_fails_to_be_read`, which failed
before the fix.

**The cost.** A part whose last copy can never be read again now takes an order. Audits have a new field.
