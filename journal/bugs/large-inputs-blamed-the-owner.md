# Large inputs were blamed on an honest owner

Found by the tester of Python and of exports in other programs. Inputs of some thousands raised `Invalid`, which called
the reply misshapen.

**Cause.** An expert squares its input, and no number over a million may travel.

**Fix.** The error names that cause.

**Test.** `test_large_inputs_are_not_blamed_on_an_honest_owner`.

**Cost.** None. Such a call still fails.
