# A run with room for few of its experts was never scored

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** With 45% of the experts, it trained 580,000 tokens, and no point had a loss.

**The cause.** Steps give up waiting for 60% of the experts after 20 s, and scores never did.

**The fix.** A trainer that makes do with fewer scores with them too.

**Tests.** `a_trainer_that_makes_do_with_few_experts_also_scores_with_them`.

**The cost.** None.
