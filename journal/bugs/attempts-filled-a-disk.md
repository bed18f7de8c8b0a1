# Attempts that were never saved filled a disk for good

The tester of councils and saves found it at the start of the round. One of three members crashed during a save, and the attempts filled
another's small disk. Nothing was saved again.

**The cause.** An attempt went only when its sender's next save came, and a full member is sent none.

**The fix.** A full holder lets go of an attempt that two replicas show to be unrecorded after 30 s, if the save before it is here or on two
others. The file is kept as unconfirmed until its room is needed. An owner [asks its holders again](saves-on-old-receipts.md) before it
shows receipts of that age.

**The test.** `attempts_that_were_never_saved_do_not_fill_a_disk_for_good`, which failed before the fix.

**The cost.** Saving may pause for a minute.
