# The simulator gave no order to two councils that needed one

**How it showed.** [Seeds 6000294 and 6000356](../long-checks.md#five-hundred-new-seeds) ended with a council that saved nothing. Each had met a
[known stall](councils-that-need-an-order.md), but the simulator didn't see that. So it never checked that `order recover` ends them.

**Cause.** In the first, only the new voters of a change lacked a quorum, and the judges looked at the old ones. In the second, a member that had been removed for lying
counted as a spare that a small council should have taken.

**Fix.** A replica's status has the voters of a change that is under way. Their lack of a quorum excuses a stall only if they were seen to have one after the change was proposed. So a council that
[removes its own majority](council-removes-its-majority.md) still fails. A member is no spare if it has turned hostile and the leader has named it, so an honest one that is left out still fails a seed too.

**Tests.** `a_change_that_faults_have_stranded_gets_the_organisers_order_only_if_it_was_sound`, `a_named_liar_is_no_spare_that_a_small_council_should_have_taken` and
`a_change_of_voters_excuses_a_stall_only_while_the_new_ones_lack_a_quorum`. In the first two, the order ends the stall.

Both seeds now pass: each names its known issue, is given the order, and then saves every part.

**Cost.** A replica's status has one more field.

**Not made.** A roll call could count only voters that can write, which would have spared the first seed. But the same deaths would have stopped that council had the change gone through at once. And a node says that it can't write
when a large copy has failed, though its log may still fit, so the rule could keep a leaver or a liar among the voters.

## Seeds never drew `no_pulls`

The test that they draw every attack stopped counting one short. It counts them all now, and 12 of the first 400 seeds draw that one. The ten that we ran pass. Every seed that had an attack keeps it.
