# Python trainers began from different weights

Found by a tester of Python, exports and data. They trained different models, and nothing said so.

**Cause.** The swarm holds only offsets.

**Fix.** Each trainer gives the first shard's owner a random projection of its initial values. The first one stands, and
is saved with the shard's first step, in the field where an expert has its routing bias. Until then it lapses after 30 s
without use, so a wrong program can be corrected.

**Test.** `test_a_trainer_that_starts_from_other_weights_is_refused_or_follows`,
`test_the_start_is_saved_with_what_was_learned_and_bears_rounding`.

**Cost.** One round trip more in a step, until the start is settled. Whoever first trains
a fresh run decides its start, and only a rollback undoes that.

**Three projections.** With one, a wrong start passed once in 500 times. The four bytes now hold three, of ten bits each, and each may be two cells off. So one in
eight million passes, with no new format. A stored run's mark is still the first projection alone. `test_a_start_whose_first_point_is_the_same_by_chance_is_refused` searches for a seed that used to pass.

**The option that lost.** A hash would refuse machines that round the same seed's values differently.
