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

## When the owner has gone

**How it showed.** If the old owner had died or restarted, a resend got `Moved`, which says to run the batch again. The first sending might be in the heir's save.

**The fix.** A client notes how each sending ended. A gradient that it has seen taken is a `Duplicate` from then on. One that went unanswered is `Moved` only if the
same life of its owner says that it didn't take it, and otherwise `InDoubt`. In Python that is a kind of `Duplicate`, so existing programs go on without repeating the batch.

**Tests.** `a_resent_gradient_that_the_heir_has_is_a_duplicate_though_its_owner_is_dead` and `a_gradient_whose_reply_was_lost_with_its_owner_is_not_to_be_made_again`.

**The cost.** A gradient in doubt may never have been taken, and is then lost, like any that its owner had yet to save. To know would take the tickets' numbers in every checkpoint.
