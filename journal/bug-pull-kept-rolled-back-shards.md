# `pull` kept shards that had been rolled back

Found by a tester of the Python client. After a rollback and one node's death, `shared.pull()` returned as usual with 19% of
the parameters still the ruined ones. So it did with no fault, in the first second after the order.

**Cause.** It raised only if every shard failed. One that failed kept its last values, of any age or epoch.

**Fix.** `pull` raises unless every shard answers. `step` must bear a missed shard, so it raises only if that shard's values
are no newer than the last pull that found some shard in a new epoch.

**Tests.** `test_a_pull_that_lacks_a_shard_raises` and `test_a_step_raises_if_it_keeps_a_shard_from_before_anothers_new_epoch`.

**Cost.** A version doesn't tell a rollback from a new owner, so `step` may also raise while a dead node's shards come back
one by one. While a rollback is still under way, every shard may answer and some not yet have been through it.

## Two threads

The same tester saw `RuntimeError: Already borrowed` from `step` and `pull` on two threads, with the gradients already cleared.
They now take turns under a lock: `test_threads_take_turns_at_shared_parameters`.

## `tokens=mask.sum()`

It raised `TypeError`. Any whole number is now taken, and checked before a gradient is cleared: `test_tokens_may_be_the_sum_of_a_mask`.
