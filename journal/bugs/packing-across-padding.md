# A packed example that began with padding saw the one before it

Found by the tester of Python and of exports in other programs, at the start of the round. Its logits were 1.59 off.

**Cause.** Its start was marked on the padding, and erased with that.

**Fix.** Each token's `seq_idx` is compared with the previous token's, across padding.

**Test.** `test_a_packed_example_that_begins_with_padding_does_not_see_the_one_before`.

**Cost.** None known.
