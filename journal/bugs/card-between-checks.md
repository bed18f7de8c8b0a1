# A card that began to miscalculate was believed until the next check

**Found by** a reading of the project's records.

**How it showed.** With a driver that turns false after its first check, steps sent wrong gradients for up to 32 minutes, and experts gave wrong answers for up to 256 calls.

**The cause.** Only a sample of the card's work was compared with the processor's.

**The fix.** Every kernel runs twice, and every buffer carries a checksum from when it is written until it is used or read (`checksum.rs`). One word comes back with each reply, and shows whether anything has differed so far.
If so the card is given up before the reply is used. The comparisons with the processor stay.

**Tests.** `no_step_counts_on_a_card_that_begins_to_miscalculate_between_checks`, `an_expert_answers_rightly_on_a_card_that_begins_to_miscalculate_between_checks`, and
`one_wrong_bit_in_memory_in_a_kernel_or_in_a_reply_is_caught_before_the_result_is_used`.

**The cost.** The card does all of its arithmetic twice. A step also needed a second copy of its largest buffer, until [the first run became a dry one](../a-fast-members-card.md). This has run only on Mesa's software driver, so its speed on a real card is not measured.

**Not chosen, by reasoning.** Freivalds's test is cheaper, but covers only products, and needs a tolerance under which a slip can hide. It would miss a weight that goes bad in the card's memory.

**What is left.** A fault that begins later, and makes a kernel wrong by the very same bits in both runs while the checksums still work, waits for the next comparison with the processor
(`known_bug_the_same_slip_in_both_runs_of_a_kernel_is_caught_before_the_result_is_used`). We tried comparing every step. A compared step's results are the processor's, so in 200 s no step was left to the card. Only arithmetic on another device can show such a fault, and a cheaper check than the step itself is known only for products.
