# One member put a part beyond a rollback

**How it showed.** An owner saved sound weights whose label bore rollback number 2^64 - 1. After any `Resume` that was in
the record, no heir started and no order outranked it: not a rollback, a give-up or a recovery. And a leader that obeyed a
rollback with an empty list of holders could then resume the part from nothing; 21 of 28 parts began from random weights.

**Cause.** The state machine stored what one member supplied.

**Fix.** We went through every field of every command.

| field | rule now |
| --- | --- |
| a save's rollback number | At most the record's. Holders check it too, so no honest disk has a false one for a census to find. |
| `Resume`'s rollback number | Followers want it within the order that they have. A leader that finds a higher one waits, and passes over it after `give-up`. |
| `Resume`'s generation and epoch | No later than the record's, or no heir could save. |
| `Resume`'s and `RollBack`'s holders | At most nine, and one to five. They were unbounded, and so was the state. |
| what a part that has gone back resumes from | The same checkpoint, unless it is given up. A leader can name holders who truthfully lack it. |
| the leap of epochs in a review | None beyond 2^31, from where epochs rise by one. About 2,000 in one entry would have used them all up. |
| a serial at its maximum | No rule. It stops only the liar's own epoch. |
| epochs, terms and the chain, run up one at a time | No rule. By arithmetic 2^31 epochs take over 10 GB of log, and `order recover` begins them all anew. |

Listing snapshots no longer waits for the last part of a census, since one member could block `order rollback` that way.

**Tests.** The three that first showed it pass: `a_voter_can_put_no_part_beyond_a_rollback`,
`an_owner_without_a_vote_can_put_no_part_beyond_a_recovery_and_a_rollback` and
`a_leader_cannot_turn_a_rollback_into_a_return_to_the_initial_weights`. The siblings are in `state_machine/tests.rs`, and in
`one_member_can_give_a_council_that_is_founded_anew_no_false_snapshot_and_no_false_rollback`.

**Cost.** A part that has gone back, and whose copies are then all lost, waits for `order give-up`.

**A bug in the fix.** The rule for a part that has gone back also caught one that had gone back for a loss. If the older
copy then proved lost too, the part waited for an order. `a_part_that_loses_every_copy_says_so_and_goes_on_at_a_higher_version`
caught it, and the rule is now for rollbacks alone.

**Tried against it.** The commands of a review, false tasks and false Raft snapshots
[got round it in three ways](a-leaders-last-acts.md), which are mended.
