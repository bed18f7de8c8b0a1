# Holders took noise of 30 times its size in a bias that was still small

**Found by** a reading of the project's records, in [seed 55000275](../two-thousand-seeds-of-rc3.md).

**The cause.** The head's bias begins at zero, so it has no size to go by. Holders let it move as far as eight turnarounds could take it, which is noise of 8 in every logit.

**The fix.** In one save it may move by 1, or by four times its size and as much again for each two minutes. An honest bias grows faster than that at first, so its owner saves it by way of its doublings, as it does a young expert.

**Tests.** `noise_of_30_times_its_size_is_refused_in_the_heads_bias_while_that_is_small`, which moves it from 0.05 to 1.5, and `the_heads_bias_is_saved_by_way_of_its_doublings_however_fast_it_grows`.
`noise_is_refused_in_the_heads_bias_after_its_first_steps` had it that a first save may move it by 2. It now has 0.9, and refuses 1.1 where it refused 6.

**The cost.** Up to four more saves of that shard when a run begins.

**A claim of two minutes** still doubled the 1, though honest work doesn't need that: at the full rate its longest step is 0.57, and its saves use 0.38 of the bound. Now only the four times its size grows with the time
(`a_claim_of_two_minutes_lets_no_more_noise_into_a_small_bias`).

**What is left.** Noise of under 1 passes however small the bias is, which is under twice one honest step. No bound by size alone can refuse that. With a first step at a fiftieth of the rate and two more at the full rate, an honest bias grows from 0.0017 to 0.29, and is noise
(`an_honest_owners_next_two_steps_can_turn_a_small_bias_into_noise_of_30_times_its_size`). An owner that goes on from save to save is [the patient owner](needs-recomputing.md).
