# Why the real `loom` makes half of what its stand-in does

## The question, as written before the run

The whole `loom` made 13 useful tokens/s a node. A stand-in with the same links and measured job times makes 25. Which
resource did the real nodes run out of, that the stand-in's don't?

One machine can't answer it: fifty real nodes take 200 GB. So we run 50 nodes with 1,024 experts, five to a machine of
eight cores as in the whole run, for eleven minutes. If they don't fall to about 13, we run 100. Each guess has a
counter:

| guess | it would show as |
| --- | --- |
| The machines' cores were slower than the bench's, or were shared. | `job_cpu_us`, `job_elapsed_us` and `step_cpu_s` against `hivemesh bench`; `host_processor` refusals |
| Downlinks were flooded. The run sent 811 GB and received 719, and its links lose only 0.5%. | `bytes_dropped`, `headers_and_resends` and timeouts |
| The trunk's deltas were far over their budget. | `delta_bytes`, and the bytes of `Pull` and `Borrow` |
| Real text sends a sequence to few experts, so messages come in bursts. | `rows_per_call` |

We expect the first and the second.

Fifty nodes made about 17, on machines that were over 90% busy. That leaves two questions, for 21 machines. Do 100 nodes,
whose calls are half as large, fall to 13, and what moves their parts after two crashes? And what do the same fifty make
when they have twice the machines?
