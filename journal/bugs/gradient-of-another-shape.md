# `backward` took a gradient of the wrong shape

Found by the tester of Python and of exports in other programs, at the start of the round. A transposed one was applied.

**Cause.** Only the count of numbers was compared.

**Fix.** The client keeps each ticket's shape.

**Test.** `test_a_gradient_must_have_its_outputs_shape`.

**Cost.** None known.
