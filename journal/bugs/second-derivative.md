# A second derivative through `RemoteMoE` was wrong

Found by the tester of Python and of exports in other programs, at the start of the round. The gate's gradient was 67 to
80% off.

**Cause.** The error of `once_differentiable` lay on no path to the gate.

**Fix.** Each gradient is tied to the one that it came from, by a node that raises.

**Test.** `test_a_second_derivative_is_refused`.

**Cost.** None known.
