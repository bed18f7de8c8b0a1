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

**Tried against it.** A second council's epochs begin with a leap, and those that follow a give-up don't. So a save within 1,024 epochs of the record is now
taken from newcomers too: `a_review_passes_over_no_save_on_newcomers_that_it_can_tell_from_a_lie_and_from_a_second_councils`. If the true council has leapt
as well, one second council in a thousand lands there. What is left needs a forgotten blackout too. By reading, a lying leader gains nothing from the rule's move:
it still needs a second member's signature for a version beyond the record, holders sign only what they have checked, and the old copies are kept and reported.
