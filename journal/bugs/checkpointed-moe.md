# `RemoteMoE` gave wrong gradients under `torch.utils.checkpoint`

Found by the tester of Python and of exports in other programs, at the start of the round. The input's gradient was 10
to 33% off.

**Cause.** The recomputation called the experts again, by newer routes, and its outputs went with the first pass's
tickets.

**Fix.** A forward pass during a backward one sends nothing, and takes the first pass's answers, found by the module and
its input. If there is not exactly one such pass, it raises. That is always so with `use_reentrant=True`, whose first
pass leaves no graph to keep them.

**Test.** `test_a_checkpointed_layer_gives_the_gradient_of_the_output_that_it_returned` and
`test_a_reentrant_checkpoint_is_refused`.

**Cost.** Each input is hashed, and checkpointing doesn't free the experts' outputs. It asks PyTorch's private
`_current_graph_task_id`, as `checkpoint` does.

**A batch that is run again.** The second tester of clients found that a failed pass was taken for a second graph of its
batch. Its error's traceback kept it alive. Now a copy of the error is kept, and a pass that failed gives way to one
that didn't: `test_a_checkpointed_batch_can_be_run_again_after_it_has_failed`.
