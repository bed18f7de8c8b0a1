# Crude noise was saved after a minute of unsaved training

**How it showed.** [Simulator seeds](claims-of-time.md) in which an owner saved noise of 30 times its weights' size.

**Cause.** The bound for a few hundred steps that all go one way is wider than that.

**Fix.** However many steps there were, a matrix may move only four times its size, times the claimed rate, and by as much again
for each 2 minutes that are claimed. So the most that an owner may claim at once allows eight times. Weights near zero may always
move as far as eight turnarounds can take them. Both factors grow without end as an owner waits, so honest work that goes further
is held back and then saved.

**Tests.** `noise_is_refused_after_a_minute_of_training_that_could_not_be_saved` was expected to fail, and passes.
`honest_training_can_always_be_saved_in_the_end` is unchanged. Seeds 993531 and 982032 pass. Seed 995236 then failed in its
ninth second, on the head's bias, which was allowed steps of three times its learning rate although it has nothing to whiten. It is now
allowed half of that (`noise_is_refused_in_the_heads_bias_after_its_first_steps`), and the seed passes.

**Not stopped.** Quieter noise, which ruins a part as well, and any noise after a wait of some minutes. Honest steps could have made
either, so that is [the patient owner](needs-recomputing.md).

**Cost.** Honest work that moves a matrix by over seven times its size between two saves waits for minutes, where it waited for one.
