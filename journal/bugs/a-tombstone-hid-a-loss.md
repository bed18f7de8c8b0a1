# A holder never reported a rotten copy that it had been sent twice

The tester who followed the others' leads found it at the start of the round. The save stayed on two disks, while `saved` named three.

**The cause.** A failed attempt had the same digest. When that was dropped it left a tombstone, which says not to report the copy as lost.

**The fix.** Finding a copy lost removes its tombstone. To remove it when the copy is stored would miss the same checkpoint from two
senders.

**The test.** `a_copy_that_was_dropped_and_stored_again_is_reported_when_it_rots`.

**The cost.** None.
