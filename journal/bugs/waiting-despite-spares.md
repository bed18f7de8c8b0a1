# `status` advised `give-up` for a part that had spares

The tester of councils and saves found it at the start of the round. All four recorded holders had died, one by one, and three running
members had spares.

**The cause.** The list of waiting parts looked only at the record.

**The fix.** It counts spares, except a suspect's. Spares are not in the log, so their holders tell a new leader at once.

**The test.** `a_part_with_spares_on_running_members_is_not_said_to_wait_for_its_dead_holders`, which failed before the fix.

**The cost.** A member that falsely claims a spare keeps the part off that list until it is banned, as a recorded holder always could.
`saved` names it.
