# A forgotten give-up was undone

**How it showed.** Every voter went back to before an `order give-up`, and the old holders returned. The part went on from the save that had been given up.

**Cause.** The saves since had fewer steps than the recorded one. A review passed over any such, because those of a founder's second council look the same.

**Fix.** A second council's saves are on the founder and its newcomers. So a review takes a save with fewer steps if two other members bear it out, whom the record named
when the review began. It then warns of the loss again, and the old holders keep their copies. That also covers a part that went back because every copy was lost.

The order itself would be better evidence, but only the voters' logs have it, and a loss of every copy has no order.

**Tests.** `a_give_up_that_every_voter_has_forgotten_is_not_undone_when_the_old_holders_return` was an expected failure. It now asserts over every part that
was given up, with and without a blackout in the forgotten time. `a_save_with_fewer_steps_is_not_taken_from_the_founder_and_its_newcomers` has the other side.

**Cost.** None in time. The rule is now the leader's, and not the state machine's, but a step was always its owner's word. If those saves are on newcomers
alone, they are still passed over, kept and reported.
