# `backward(inputs=...)` taught no expert

Found by a tester of the Python client. With `inputs=model.parameters()`, a layer whose input needed no gradient sent none to its experts.

**Cause.** A hidden leaf kept the call in the graph, and autograd leaves out all that leads only to leaves which weren't named.

**Fix.** The call also depends on the gate's scores, so it is in every pass that asks for the gate's gradient.

**Test.** `test_experts_learn_from_a_backward_pass_that_names_its_inputs`.

**Cost.** `autograd.grad` of the gate now spends the batch's tickets, as that of the input always did.

**A pass that names nothing at or before the layer** teaches no expert, and must not. PyTorch computes no gradient for the layer's output in it, and gives a local layer in that place none either.
And the very same call may be a look at the head's gradient before the real pass, which would get `Duplicate` if the tickets were spent (`test_a_pass_that_names_only_later_layers_leaves_the_experts_to_the_next`).
