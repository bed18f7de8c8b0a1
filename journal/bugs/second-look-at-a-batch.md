# A second look at a failed batch raised `Closed`

Found by the tester of Python and of exports in other programs, at the start of the round. The connection was open.

**Cause.** The first look spent the call's channel.

**Fix.** A batch keeps its outcome.

**Test.** `test_a_second_look_at_a_failed_batch_gives_the_same_error`.

**Cost.** None known.

**Ctrl-C.** The second tester of clients got the same error when Ctrl-C came just as the answer did. The native side now
keeps the answer: `test_a_batch_outlasts_ctrl_c_just_as_its_answer_comes`.
