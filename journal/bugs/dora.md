# DoRA gave NaN

Found by the tester of Python and of exports in other programs. The loss of a `nemotron_h` was NaN before any training.

**Cause.** DoRA divides by each row's length, and the shared expert and a padded state had rows of zeros.

**Partly fixed.** A padded state has 2⁻⁵⁰ instead, so DoRA works if it leaves the shared expert out:
`test_a_model_that_dora_has_tuned_comes_back`. In float16 that is still zero.

**The attempt that failed.** With the same in the shared expert, DoRA worked as it is. But Lion steps by signs alone, and woke
that expert, which a run can't take back. `test_known_bug_dora_leaves_the_loss_as_it_is` stays.
