# A rollback that was overtaken said that the swarm went on from its snapshot

**Found by** the tester who followed the others' leads, at the start of the round.

**How it showed.** A rollback waited for a sleeping member, and another was ordered meanwhile. Both commands succeeded, and each named its own snapshot.

**The cause.** The command counted the parts that had been through its rollback or a later one.

**The fix.** It fails, and says why, once the orders or any council know of a later one.

**Tests.** `a_rollback_that_is_overtaken_says_so`.

**The cost.** None.
