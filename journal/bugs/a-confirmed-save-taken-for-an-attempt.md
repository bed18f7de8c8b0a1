# A holder deleted a confirmed save that it took for an unfinished attempt

A reading of the journal, the documents and the tests listed it at the start of the round, and a tester showed it on real processes. The
holder went off just after it had stored a save. The others confirmed it, and later all went back to old disks.

**The cause.** Every disk is then exactly as after a blackout that cut the save short, so no rule can tell the two apart.

**The fix.** Neither is deleted. The file is renamed `unconfirmed-…`. To report each as abandoned would raise a false alarm after every
blackout, and keep every holder from leaving.

**The test.** `a_holder_that_never_heard_of_a_saves_confirmation_keeps_it_when_all_the_others_forget`, which failed before the fix.

**The cost.** Each blackout leaves a few files. They stay within the disk limit, and the oldest go when a save needs the room, since a swarm
that is off every night would otherwise fill up. They don't keep a folder from being handed over.

## Another member's proof did not count

**How it showed.** A member returned that knew of the forgotten mark, and listed its own copies. The holder's file stayed `unconfirmed-…`, out of reach of `order reclaim`, and could still be evicted or leave with the folder.

**The fix.** A member whose audit finds that a restart passed over a confirmed mark tells its leader, and polls tell everyone. Each holder then takes back the files that this very restart cut off, and they are abandoned copies like any other.
To take back all would offer `order reclaim` the attempts of harmless blackouts.

**The test.** `a_save_that_was_taken_for_an_attempt_is_kept_for_good_once_any_member_knows_better`.

**What no rule can do.** Until such a member returns, the disks are those of an ordinary blackout. A finite disk that kept every attempt of every night would stop all saving.

## An attempt was called abandoned

**How it showed.** One witness alone had signed a mark at a blackout, and missed the restart. It listed its copies as abandoned, and `status` advised `order discard`.

**The cause.** Its record did not tell the marks that it had signed from those that it knew to be confirmed.

**The fix.** It does. A mark that was only signed keeps the copy, and only a confirmed one has it listed.

**The test.** `a_blackout_leaves_no_abandoned_copies_even_on_those_who_miss_the_restart`, which failed before.

**The cost.** One more sync when a council falls idle. Such a witness must still keep its folder, since the mark may have been confirmed by disks that have all gone back.
It was told so with no reason, while `status` listed nothing. Both now say what it keeps, and that `order discard` frees it.

**Two ideas that we weighed, and didn't build.** Reclaiming forgotten saves with no order would abandon the saves that were confirmed since, which only the organiser may do. Keeping an `unconfirmed-` file
until every witness has reported would stop saving on full disks for as long as one witness is away.
