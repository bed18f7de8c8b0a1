# `SharedParameters.pull` made a stale gradient fresh

Found by the second tester who checked clients' records, at the start of the round. A gradient of step 0 was applied at
step 60.

**Cause.** A pull replaced the tickets, while the old gradient stayed in `.grad`.

**Fix.** While there is a gradient, a pull keeps the old tickets.

**Test.** `test_a_pull_does_not_make_a_stale_gradient_fresh`.

**Cost.** None known.
