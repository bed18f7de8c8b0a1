# `pull` kept shards that had been rolled back

Found by a tester of the Python client. After a rollback and one node's death, `shared.pull()` returned as usual with 19% of
the parameters still the ruined ones. So it did with no fault, in the first second after the order.

**Cause.** It raised only if every shard failed. One that failed kept its last values, of any age or epoch.

**Fix.** `pull` raises unless every shard answers. `step` must bear a missed shard, so it raises only if that shard's values
are from before a rollback that others have been through.

A version doesn't tell a rollback from a new owner. We first took every new epoch for a rollback, and a tester saw `step` raise after two plain crashes. And while a
rollback was under way every shard could answer, some from each side. So after a new epoch the client now asks the owners which rollback their answers had been through. If those differ,
it loads nothing and raises `Moved`.

**Tests.** `test_a_pull_that_lacks_a_shard_raises`, `test_a_step_raises_if_it_keeps_a_shard_from_before_a_rollback`,
`test_a_step_bears_a_missed_shard_though_another_has_a_new_owner` and `test_a_pull_is_never_from_both_sides_of_a_rollback`.

**Cost.** One more round trip in the first pull, and from a new epoch until every shard has answered. While a shard waits for its copy in the snapshot, every `step` raises. A rollback with `--partial` ends that.

## Two threads

The same tester saw `RuntimeError: Already borrowed` from `step` and `pull` on two threads, with the gradients already cleared.
They now take turns under a lock: `test_threads_take_turns_at_shared_parameters`.

## `tokens=mask.sum()`

It raised `TypeError`. Any whole number is now taken, and checked before a gradient is cleared: `test_tokens_may_be_the_sum_of_a_mask`.
