# A holder deleted a confirmed save that it took for an unfinished attempt

A reading of the journal, the documents and the tests listed it at the start of the round, and a tester showed it on real processes. The
holder went off just after it had stored a save. The others confirmed it, and later all went back to old disks.

**The cause.** Every disk is then exactly as after a blackout that cut the save short, so no rule can tell the two apart.

**The fix.** Neither is deleted. The file is renamed `unconfirmed-…`. To report each as abandoned would raise a false alarm after every
blackout, and keep every holder from leaving.

**The test.** `a_holder_that_never_heard_of_a_saves_confirmation_keeps_it_when_all_the_others_forget`, which failed before the fix.

**The cost.** Each blackout leaves a few files. They stay within the disk limit, and the oldest go when a save needs the room, since a swarm
that is off every night would otherwise fill up. They don't keep a folder from being handed over.
