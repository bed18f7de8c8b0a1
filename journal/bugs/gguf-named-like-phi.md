# The GGUF of a run named `delphi3` didn't load

Found by the tester of Python and of exports in other programs, at the start of the round. `delphi4` did.

**Cause.** llama.cpp looks for other models' names in `general.name`.

**Fix.** The run's name is `general.basename`.

**Test.** `test_a_runs_name_does_not_pass_for_another_models`.

**Cost.** A program that shows only `general.name` shows none.
