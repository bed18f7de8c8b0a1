# A reader got no list of snapshots after `order recover`

**How it showed.** In simulator seed 9000034 a client that had run since before a recovery was told, for as long as it asked, that no voter bore out what a leader said of its snapshots. Nothing was lost, and no answer was wrong.

**The cause.** The member that the client knew as the leader led the new generation too. It answered, so the client never looked for another, and went on asking the other replicas about the old generation.
They had no opinion on that, and only a denial made the client doubt its leader.

**The fix.** A reader also looks for a newer leader when no replica gives an opinion.

**Test.** `a_reader_lists_the_snapshots_after_a_recovery_on_the_leader_that_it_knew` failed without the fix on three seeds of three.

Seeds 9000034 and 9000293 now pass. Someone else read the fix, ran its test on three more seeds, and found nothing.

**Cost.** Such a reader's first list still takes 40 s.
