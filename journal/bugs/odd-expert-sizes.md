# `transformers` couldn't run experts with 100 hidden units

Found by the tester of Python and of exports in other programs, at the start of the round. The first forward pass
raised.

**Cause.** Its grouped product needs rows of a multiple of 16 bytes.

**Fix.** Such an export's config asks for the plain loop.

**Test.** `test_transformers_runs_a_model_of_unusual_sizes`.

**Cost.** `save_pretrained` doesn't keep that setting, so give it again when loading what that wrote.
