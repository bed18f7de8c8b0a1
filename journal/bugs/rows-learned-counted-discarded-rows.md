# `rows_learned` counted rows that experts discard

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** With one trainer much faster than three others, hosts claimed to have learned from 98% of their rows. The experts' own counts rose by 28 to 39%.

**The cause.** A host counted every row that was not zero, whatever the bound on one member's influence had left of it.

**The fix.** It counts the share that the bound lets through. Credit for training still counts all of the rows, since the work was done.

**Test.** `rows_beyond_a_members_allowance_do_not_count_as_learned`.

**The cost.** None. The bound still discards what an honest member sends beyond three times the median, and the figure now shows that.

## Fast trainers' rows were discarded

With three slow trainers of five, one host's experts learned from 58% of their rows, where three quarters are promised. The old figure stays as `rows_taken`, by which that scenario's first test and the simulator's judge still go.

**The fix.** The reply to each gradient says how much of it counted, and whether its member is far faster than most. Such a trainer spaces its steps out until the median host discards only a tenth (`restraint.rs`).

**Test.** `experts_learn_from_most_of_their_rows_though_most_trainers_are_slow`.

**The cost.** The fast trainers there take a fifth as many steps, or fewer. Half of the hosts together can slow a trainer by up to 32 times.

Slowing for any discards failed: after a partition, a swarm of equals fell to 43% of its rate. An earlier attempt had hosts say only whether a member is over three medians. On four seeds that gave 77, 33, 88 and 62%.

## Slow trainers trained in fits

**How it showed.** On other seeds the worst host still learned from 57 to 79% of its rows.

**The cause.** We had blamed the bound on influence. A trace of every call showed that it discarded a tenth at most. The rest were the slow trainers' own calls, which timed out on all six attempts.
Their uplinks of 0.5 Mbps were estimated at 5 Mbps for the whole run. Bursts overflow such a link without keeping it full, so it seldom looked saturated.
Its losses also got its peers choked, and the estimate falls no lower than 5 Mbps on the evidence of choked peers.

**The fix.** The estimate also falls when packets are lost, half of them have queued for longer than it explains, and no peer has been spared. Without that last condition, two holders with narrow downlinks lowered a sound uplink.

**Test.** `experts_learn_from_most_of_their_rows_though_slow_trainers_train_in_fits`. On the four seeds the worst host now learns from 92 to 100%.

**The cost.** A node whose only peers all have narrow downlinks may take its own uplink for slow, until it next has more to send.
