# `RemoteMoE` returned a wrong gradient, and other faults of the Python client

**How it showed.** With four layers of 8,192 tokens on four healthy nodes, the first layer's gradient was 49% wrong.

**Cause.** A host kept 16,384 rows for a caller and dropped the oldest. The client put zeros in the place of any
expert's gradient that failed.

**Fix.** A caller may exceed its share while the host's table is under half full, and is then the first to give room
back. `backward` raises if any expert that answered gives no gradient, with what to do. `partial_gradients=True` restores
the zeros for mishaps, but never for `Expired`, which would befall every step alike.

**Tests.** `test_the_first_of_many_large_batches_gets_its_whole_gradient`,
`test_more_rows_than_a_host_keeps_raise_with_advice` and
`test_a_gradient_that_lacks_a_dead_hosts_share_is_raised_unless_that_is_allowed`.

**Cost.** By default a step is lost whenever a host fails between the two passes. One caller can make a host keep eight
times as much, within the same total.

| also | fix | test |
| --- | --- | --- |
| `experts()` under `no_grad` cut the graph | Answers are received in the mode of `submit` | `test_looking_at_the_experts_without_gradients_does_not_cut_the_graph` |
| A forked child waited for a thread that it lacks | Its calls raise `Closed` | `test_a_forked_child_is_told_to_connect_again_and_leaves_its_parent_connected` |
| A huge call held up other threads' | What no message can carry raises `ValueError` before it is copied | `test_a_call_too_large_for_a_message_is_refused_before_it_is_sent` |
| `transformers` added `<s>`, and couldn't pad | The exported tokenizer has no template or truncation, and has a pad token | `test_a_tokenizer_that_adds_tokens_is_exported_as_the_model_knows_it` |
