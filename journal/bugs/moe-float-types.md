# `RemoteMoE` refused other float types than its gate's

Found by the tester of Python and of exports in other programs, at the start of the round. The guide promises any.

**Cause.** The input went to the gate as it was.

**Fix.** It is converted for the gate.

**Test.** `test_the_input_need_not_have_the_gates_type`.

**Cost.** None known.

The tester of this fix found that a wrapped gate has no `weight`, so the type is that of its first parameter.
