# The count of tokens was too low, or missing

**Found by** the tester of hosts, trainers and progress, and by the tester who followed the others' leads, at the start of the round.

**How it showed.** With two experts in a layer, a run of 100,000 tokens ended after 208,000. A model in Python that used one layer of two, or only single calls, was never counted, so its warm-up never ended.

**The cause.** The rows were divided by `top_k`, even where a layer has fewer experts. No expert counts for more than four medians, and the median was zero. And only a client that follows all experts adds their rows up.

**The fix.** The divisor is the experts that a token can visit. In a run for Python, unused experts are left out of the median, but for as many as keep one host from setting it. And a host there that learns, and is told no count, adds the rows up itself.

**Tests.** `a_token_that_visits_every_expert_counts_once`, `a_python_model_may_leave_most_experts_unused_but_one_host_cannot_pose_as_the_rest`, `hosts_count_the_rows_of_a_caller_that_follows_no_experts`.

**The cost.** Such a host then stays connected to all the others, as a trainer does. Two lying hosts can set the count of a run for Python while few honest experts have learned.

**What is left.** If all the experts in use are on one host of several, the count stays at zero, since that looks the same as a lie.
