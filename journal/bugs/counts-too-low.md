# The count of tokens was too low, or missing

**Found by** the tester of hosts, trainers and progress, and by the tester who followed the others' leads, at the start of the round.

**How it showed.** With two experts in a layer, a run of 100,000 tokens ended after 208,000. A model in Python that used one layer of two, or only single calls, was never counted, so its warm-up never ended.

**The cause.** The rows were divided by `top_k`, even where a layer has fewer experts. No expert counts for more than four medians, and the median was zero. And only a client that follows all experts adds their rows up.

**The fix.** The divisor is the experts that a token can visit. In a run for Python, unused experts are left out of the median, but for as many as keep one host from setting it. And a host there that learns, and is told no count, adds the rows up itself.

**Tests.** `a_token_that_visits_every_expert_counts_once`, `a_python_model_may_leave_most_experts_unused_but_one_host_cannot_pose_as_the_rest`, `hosts_count_the_rows_of_a_caller_that_follows_no_experts`.

**The cost.** Such a host then stays connected to all the others, as a trainer does. Two lying hosts can set the count of a run for Python while few honest experts have learned.

**One host's experts.** If all the experts in use are on one host of several, the median is zero. So no count is less than the rows that the client has taught those experts itself
(`a_python_model_that_uses_only_one_hosts_experts_is_counted_by_its_trainer`).

After a restart that count stood still until the trainer had taught as many rows again. It now adds its rows to the curve's last count, up to what the owners claim (`a_restarted_trainer_of_one_hosts_experts_counts_on_from_the_curve`).

**What is left.** A member that doesn't train those experts still counts zero by itself (`known_bug_a_python_model_that_uses_only_one_hosts_experts_is_counted`), and trainers that run at the same time don't add their rows up.
To them, one host that reports rows while all others report none looks the same whether it has been trained or lies. So no rule on owners' reports can mend it. Trainers would have to report their own rows to every host, which was not built.
We tried letting a host believe its own experts' rows. But it may have inherited them from a liar, and `an_owners_false_count_of_rows_does_not_spread_to_its_heirs_other_experts` failed.
We also tried letting a trainer believe the owner up to four times what it has taught itself, which would add up four equal trainers. A lying owner then quadrupled the count, and both tests above failed.
Trainers' own reports wouldn't help either, since one member can be both the host and a trainer.
