# After `order recover` and a restart, members reported losses that didn't happen

**Found by** the third tester of the record, on real processes.

**How it showed.** Every save was as it had been, but 16 of 27 members said that experts had gone on from an older save.

**Cause.** Those copies were attempts that the outage had cut short. A holder knew that only while the part's lineage still
began in their generation, which the next restart ended.

**Fix.** The council's state already lists its eras, and a census begins that list afresh. So the leader tells each audit which generations
the council has gone on from by `order recover`. Such a recovery is now treated as any restart in the other direction too: if one member shows that it
passed over a confirmed mark, all keep and report the copies that it cut off.

We first meant to mark the generation in each lineage. But that changes what a stored log replays to, and so would part it from its signed marks.

**Test.** `attempts_that_a_recovery_cut_short_are_never_reported_as_lost_saves` had 22 reports of a loss without the fix. The tester's script now finds none.
No test has a recovery that passes over a confirmed mark.

**Cost.** A byte for each part in an audit's answer, and one more for each recovery.
