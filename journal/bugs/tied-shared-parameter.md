# A shared parameter that was listed twice never learned

Found by the second tester of Python, exports and data, at the start of the round. Tied weights moved by exactly 0.

**Cause.** Its gradient went to its first place, and its second was loaded over that.

**Fix.** The first place is loaded last. Dropping the second would shift saved offsets.

**Test.** `test_a_tied_parameter_that_is_listed_twice_learns`.

**Cost.** None known.
