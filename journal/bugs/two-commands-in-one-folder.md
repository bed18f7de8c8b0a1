# Two `init` or two `add-data` at once destroyed each other's work

**Found by** a second tester of the operator's tools, at the start of the round.

**How it showed.** A suspended `init` went on after a second had made the run, and deleted or overwrote its keys. Of two
`add-data`, one succeeded with the other's pieces.

**Cause.** Only the build of the corpus held a lock.

**Fix.** Each command holds one from its start to its end, and a second is refused.

**Test.** `a_second_init_is_refused_while_the_first_waits` and `a_second_addition_is_refused_until_the_first_has_been_ordered`.

**Cost.** None.

**Also mended.** A second tester of the clients found that a killed `init --from` could leave only `weights/`, which the next took
for a stranger's. The lock's file now marks that folder as an unfinished attempt's.
