# A huge batch was refused only after the deadline

Found by the tester of Python and of exports in other programs, at the start of the round. It took 4 to 7 s for 131,072
tokens.

**Cause.** It was routed and rounded before any size was checked.

**Fix.** It is refused at once if an even share is too large for one call.

**Test.** `test_a_batch_that_no_routing_could_fit_is_refused_before_it_is_routed`.

**Cost.** None known.
