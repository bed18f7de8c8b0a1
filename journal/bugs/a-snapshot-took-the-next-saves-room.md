# A snapshot took the next save's room

The tester of councils and saves found it at the start of the round. One of three members had a disk limit of 1.4 times the model. After a
snapshot, nothing was saved.

**The cause.** Saves were left half of the limit, or what they took at that moment. At rest that is one copy of each part, and a save needs
two.

**The fix.** Snapshots leave room for two copies of each part that the node holds, and one checkpoint more.

**The test.** `a_snapshot_leaves_room_for_the_next_save`, which failed before the fix.

**The cost.** Such a member keeps no snapshots, which then have fewer copies. A snapshot that is already on a disk still doesn't give way if
the limit is lowered, or if the node comes to hold many more parts.
