# An `order recover` that was cut off stopped its council

**Found by** the third tester of the record, on real processes.

**How it showed.** The organiser's node was killed during the order. Every member came back, and nothing was saved until the order was given again.

**Cause.** The witnesses had promised the new generation, and can't take that back. Only that node can begin it, and it had forgotten the order.
If it had written the new log, it still couldn't restart: a generation has no state of its own to offer before its first mark.

**Fix.** The node writes the generation's first certificate to its disk before it asks for promises. That holds no secret. In a later life, once its
council has been idle for 12 s, it goes on with the order, under the same rules. It does so only if another member has promised that generation, and none shows a mark of it.
So an order that has bound nobody lapses, and one that has been overtaken is dropped.

**What we got wrong at first.** We deleted the file once the new log was written. Power cuts in the next few seconds still stopped the council.

**Tests.** `a_recovery_is_finished_whenever_its_node_loses_power_after_the_promises` cuts the power at 17 moments, and without the fix it stopped at each that we tried in
the first 5.5 s. `a_council_restarts_by_itself_after_a_recovery_that_was_cut_off` failed before too. `an_order_that_has_bound_no_witness_lapses_with_its_node` is the control.
`members_say_that_a_recovery_was_cut_off_and_a_second_loses_no_save` now keeps that node away until another has taken the second order.

**Cost.** One more file and sync in a recovery. A node that can't write it refuses the order before any witness is bound.
