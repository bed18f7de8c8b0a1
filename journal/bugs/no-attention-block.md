# `transformers` couldn't run a `nemotron_h` without attention

Found by the second tester of Python, exports and data, at the start of the round. The first forward pass raised.

**Cause.** Its cache needs an attention block.

**Fix.** Such an export turns the cache off.

**Test.** `test_transformers_runs_a_model_of_unusual_sizes`.

**Cost.** Generating reads the whole text again for each token.
