# The count of tokens fell, or stood still, while most experts were away

**Found by** the outside check, and by a reading of the project's records.

**How it showed.** After a blackout, hosts gave a count of 180,858 for 5 s, where about 840,000 were saved. While most experts lacked room, the count and the schedule stood still.

**The causes.** A restarted trainer that had heard of a few experts counted the rest as nothing, and told hosts the greater of that and the last point that it knew.
And no expert may grow by more than four times the median one, which doesn't grow while it waits for room.

**The fixes.** A trainer gives no count until the councils have been asked about the experts that it has never heard of. While half of the experts or more have no host, the bound is four times the growth at the median running host, of at least two.

**Tests.** `after_a_blackout_a_trainer_gives_no_count_until_it_knows_of_the_experts_that_are_away`, `the_count_goes_on_while_most_experts_lack_room_and_one_host_cannot_inflate_it`.
Both are of the trainer's sum. The dip on real processes showed only once, so we couldn't run that case again.

**The cost.** While experts lack owners, a restarted trainer has no count for 5 to 10 s more. If the councils don't answer, it counts as before. Liars that are most of the running hosts can raise the count while most experts are away.
