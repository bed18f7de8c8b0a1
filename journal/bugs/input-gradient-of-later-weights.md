# An input's gradient was of later weights

Found by a tester of Python, exports and data. With fresh experts it was a quarter off, even at 32 bits.

**Cause.** A host kept only its newest weights.

**Fix.** When an expert steps, it keeps a copy of its weights for programs' tickets to that version. The copy goes with
the last ticket, or once it is stale. Without memory to spare, the gradient is called `Expired`.

**Test.** `test_an_input_gradient_is_of_the_weights_that_gave_the_output`.

**Cost.** Up to 32 copies of an expert that programs call, at a byte a weight, and a second pass for each late gradient.
The expert's own gradient, and those of nodes' trainers, are still of the newest weights.

At first calls under `no_grad` held copies too. On full hosts those took all the spare memory, so now they hold none.
