# A resent gradient that had been applied was called stale

**Found by** the tester who checked clients' records against the promises, at the start of the round.

**How it showed.** The reply to a gradient was lost, and the caller sent it again. The busy expert had moved 32 versions, and said `Stale`. The caller ran the batch again, as the
guide says, and the expert learned from it twice.

**The cause.** A host looked at the ticket last, after its load, the epoch and the staleness. And it kept only the highest ticket that it had dropped, so any spent ticket below that was `Expired`.
A client that knew of an heir said `Moved` without asking anyone.

**The fix.** A host keeps one bit for each of its last four million tickets, and says `Duplicate` in place of any refusal if that is set. A client asks the old owner about a void
ticket whose gradient it has sent before.

**Tests.** `a_gradient_that_was_applied_is_never_called_stale`, `a_spent_ticket_is_a_duplicate_after_later_ones_have_expired` and
`a_gradient_resent_after_its_owner_took_a_new_epoch_is_not_applied_again`.

**The cost.** Up to 1.5 MB of memory, and a round trip for a resend after a move.

**What is left.** If the old owner has died or can't be reached, a resend gets `Moved`, though the first sending may be in a save. Telling would take the tickets' numbers in every checkpoint.
