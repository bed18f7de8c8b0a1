# Two `SharedParameters` were the same numbers

Found by the second tester of clients. A set with no gradients moved as far as the other. Complex parameters also lost
their imaginary parts.

**Cause.** Each set begins at the first place, and is cast to floats.

**Fix.** Both are refused.

**Test.** `test_a_second_set_of_parameters_and_complex_ones_are_refused`.

**Cost.** Two trainers in one process need a connection each.
