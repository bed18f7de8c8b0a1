# `rows_learned` counted rows that experts discard

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** With one trainer much faster than three others, hosts claimed to have learned from 98% of their rows. The experts' own counts rose by 28 to 39%.

**The cause.** A host counted every row that was not zero, whatever the bound on one member's influence had left of it.

**The fix.** It counts the share that the bound lets through. Credit for training still counts all of the rows, since the work was done.

**Test.** `rows_beyond_a_members_allowance_do_not_count_as_learned`.

**The cost.** None. The bound still discards what an honest member sends beyond three times the median, and the figure now shows that.
