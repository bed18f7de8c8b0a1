# Routing biases beyond the bound were clamped

Found by the tester of Python and of exports in other programs, at the start of the round. A run from such a model had
logits that were 0.5 off.

**Cause.** Only `eval` and `generate` of a `nemotron_h` checked the bound.

**Fix.** `Export::bias` refuses them, for every reader.

**Test.** `test_a_routing_bias_beyond_the_bound_starts_no_run`.

**Cost.** None known.
