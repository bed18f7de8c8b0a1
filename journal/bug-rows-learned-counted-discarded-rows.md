# `rows_learned` counted rows that experts discard

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** With one trainer much faster than three others, hosts claimed to have learned from 98% of their rows. The experts' own counts rose by 28 to 39%.

**The cause.** A host counted every row that was not zero, whatever the bound on one member's influence had left of it.

**The fix.** It counts the share that the bound lets through. Credit for training still counts all of the rows, since the work was done.

**Test.** `rows_beyond_a_members_allowance_do_not_count_as_learned`.

**The cost.** None. The bound still discards what an honest member sends beyond three times the median, and the figure now shows that.

**What it uncovered.** With three slow trainers of five, one host's experts learn from 58% of their rows, where three quarters are promised. That is open, as
`known_bug_experts_learn_from_most_of_their_rows_though_most_trainers_are_slow`. The old figure stays as `rows_taken`, by which that scenario's first test and the simulator's judge still go.

We tried having hosts say when a member is over three medians, and its trainer slow down. On four seeds the worst host then learned from 77, 33, 88 and 62%, and the seed with 88% learned a quarter as many rows as the others. We took it out.
