# Python moved the routing biases unawares, and couldn't keep them

Found by the second tester of clients. A minute of inference took a batch from 2.2 to 3.4 bits. A model that was kept as
the guide said sent two fifths of its tokens elsewhere.

**Cause.** Every forward pass counted as load. No call gave the biases.

**Fix.** A pass under `no_grad` is a probe. `routing_bias` gives the saved bias, and the guide says how it counts.

**Test.** `test_only_training_moves_the_routing_biases_and_they_can_be_kept`.

**Cost.** An expert is downloaded once more for its bias.
