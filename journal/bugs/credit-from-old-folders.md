# An export from folders left the last members out of the credit

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** With five old folders and four new ones, the four had no credit.

**Cause.** It took the median of tables of any age.

**Fix.** Credit only grows, so it takes each member's highest figure that a second folder bears out.

**Test.** `old_tables_take_nothing_from_later_members_and_one_liars_adds_nothing`.

**Cost.** Two forged folders can inflate a figure, where it took half of them. What only one of three or more folders knows is
still left out.
