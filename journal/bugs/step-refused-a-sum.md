# `SharedParameters.step` refused accumulated batches, for no clear reason

**Found by** the fourth tester of clients.

**How it showed.** With a summed loss, or 32 batches' means, the first step raised `ValueError` about a number over a million.

**Cause.** `step` multiplies the gradient by `tokens`. Its docstring asked for a mean, but the guide offered accumulation without saying so.

**Fix.** The guide says what to divide by, and the error names the mean. Scaling the gradient down in silence would have changed its weight among trainers.

**Test.** `test_a_model_too_large_for_the_run_and_a_bad_gradient_are_named`.

**Cost.** None.
