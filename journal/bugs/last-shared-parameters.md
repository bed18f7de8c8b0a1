# The last `SharedParameters` hardly learned

Found by the tester of Python and of exports in other programs, at the start of the round. On home links, 10 to 13 of 35
shards moved under a quarter as far as the best.

**Cause.** All shards were pulled and pushed at once, under one deadline. What the link couldn't carry was refused, and
that was always the tail.

**Fix.** `in_rounds` repeats the calls that found no room or time, for as long as some get through. A push goes on in
the background, and the next waits for it.

**Test.** `test_every_shard_learns_from_a_step_that_is_too_large_for_one_deadline`.

**Cost.** A step takes as long as the link needs for all the parameters. A silent owner can cost a step two deadlines,
where it cost one.
