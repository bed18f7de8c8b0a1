# The first trainer to reach a shard was believed about its tokens

**Found by** the simulator, and listed by a reading of the journal, the documents, the tests and their history, at the start of the round.

**How it showed.** A liar that was back from a blackout a few seconds before the others claimed 200 times its tokens, which raised the learning rate about sevenfold.

**The cause.** A part that has just been loaded has no medians, and counted every claim in full.

**The fix.** The slow start of [bounded influence](../bounded-influence.md#the-first-to-reach-a-shard), which has its measurements: until there are medians, a push counts for 128 tokens, and that doubles every two periods.

**Why it had been taken out.** With it, `a_far_hosts_experts_learn_from_their_rows_from_the_start` gave 74.7%, where 75% is required. Other seeds gave as little as 70% without it, because the far host's
experts were being handed over. That no longer happens. We ran that test's first minute on seeds 1 to 24 with the slow start, and on 1 to 18 without. No part moved in any of them, and no host was below 96%.
"Believe slow bursts only of a host whose answers are late" was merged just after the slow start was taken out, and probably ended those moves. We didn't bisect it. The test is unchanged.

**Test.** `the_first_member_to_reach_a_shard_gains_little_by_claiming_many_tokens`, which was a known bug's.

**The cost.** As measured then, 0.01 to 0.11 bits after 20 s, and about nothing after 80 s.

**What is left.** A handover still refuses its part's gradients for some seconds.
