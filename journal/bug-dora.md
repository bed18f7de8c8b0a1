# DoRA gave NaN

Found by the tester of Python and of exports in other programs. The loss of a `nemotron_h` was NaN before any training.

**Cause.** DoRA divides by each row's length, and the shared expert and a padded state had rows of zeros.

**Fix.** They have 2⁻⁵⁰ instead. That is too small for Adam to wake the shared expert, which a run can't take back.

**Test.** `test_dora_leaves_the_loss_as_it_is`, `test_a_model_that_dora_has_tuned_comes_back`.

**Cost.** In float16 it is still zero. An optimizer that steps by signs alone would wake that expert, and such a model
is refused by name.
