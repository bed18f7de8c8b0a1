# `generate` ignored `is_causal`

Found by the tester of Python and of exports in other programs, at the start of the round. Its logits were up to 0.5
from `transformers`'.

**Cause.** The setting was not among those that are checked.

**Fix.** A `nemotron_h` with `is_causal` false is refused by name.

**Test.** `test_a_model_that_is_not_causal_is_refused`.

**Cost.** None known.
