# One frozen parameter gave a trainer the wrong `SharedParameters`

Found by the tester of Python and of exports in other programs, at the start of the round. A second trainer's loss was
9.5, where the first had 0.

**Cause.** Frozen parameters were dropped before the rest were laid out, so each got another's offsets.

**Fix.** A frozen parameter is refused, since the list doesn't say whether others train it. Giving it a place instead
would shift the saved offsets of every run whose trainers all froze it.

**Test.** `test_a_frozen_parameter_shifts_no_other`.

**Cost.** A program that passed frozen parameters must leave them out, or freeze them afterwards.
