# Holders take noise of 30 times its size in a bias that is still small

**How it showed.** A reading of the project's records found it in [seed 55000275](two-thousand-seeds-of-rc3.md). The head's bias begins at zero, so the holders' bound goes by its steps and not by its size.

**What we tried.** We measured how much room a bound by size would have. There is none. With a first step at a fiftieth of the rate, and two more at the full rate on random gradients, an honest owner's bias grows from 0.0017 to 0.29,
which is 176 times, and is noise (`an_honest_owners_next_two_steps_can_turn_a_small_bias_into_noise_of_30_times_its_size`). A liar can save those very bytes, and a holder sees no gradients, so it must take both or neither.

**Still open.** `known_bug_noise_of_30_times_its_size_is_refused_in_the_heads_bias_while_that_is_small` moves it by 1.5 in two turnarounds, and `noise_is_refused_in_the_heads_bias_after_its_first_steps` has it that
honest steps can go as far as 2. So we left the bound as it is. A ban and a rollback undo the harm.
