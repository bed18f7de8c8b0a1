# Large exports

**Decision.** An export is laid out before any part has arrived, and each part is written straight to its place. A model
of 2.3B weights (4.7 GB in bf16) was exported from folders in **63 MB** of memory, killed halfway and resumed. `eval`
reads each expert once for 16,384 tokens and drops it, and scored that model in 2.8 GB. The lab scores all 11.9B weights
of `loom` in 51 s on four threads, in 13.9 GB.

## The problem

We found these by reading the code. `export` built the whole model in memory, and wrote one file of 32-bit floats only
at the end, so an interruption lost everything. `eval` read that file whole (48 GB for `loom`) and then copied it. The
lab's scorer held the initial model, the gathered checkpoints, a loaded copy of them, the last model and up to 32 more
that were waiting, at 12 GB each. And only our own Python package could run an export.

## Writing

Every tensor's size follows from the model's settings. So all the headers are written first, and parts go in as they
come, in any order. After each 32 MB the files are synced and a progress log names those parts. The files grow in a
folder of drafts, so an earlier export stays whole until the new one is.

We did not build the usual design, which gathers one file's tensors and writes them together: it holds a file in memory,
makes the fetching wait for each file's slowest part, and loses up to a file when it is cut off, which is a quarter of
an hour at 10 Mbps.

A resumed export [fetches again](bugs/exports.md) what has been saved since. It must not mix parts from before and
after a rollback, or of two snapshots, so the progress log begins with a hash of its source, and another source starts
afresh.

## Scoring

A batch of 1,024 tokens gives each of `loom`'s experts 8 rows, so scoring batch by batch would read the whole model for
each. Sixteen batches now go through each round together. The result is the same for any number of threads. The lab's
scorer works the same way on checkpoints that stay at 8 bits, and a large model's next sample is not gathered until the
last has been scored and dropped. Samples that it has overtaken are skipped.

## Figures

One run of each, on a machine that was busy with other work, so the times are high. The model is `loom` with 768 experts
and random weights.

| | seconds | peak memory |
| --- | --- | --- |
| `init --from` | 33 | 328 MB |
| founding, until the import is in the checkpoint store | 18 | 35 MB |
| `export --from-folders`, until it was killed | | 64 MB |
| the same again, with 402 of 1,841 parts already there | 11 | 63 MB |
| `eval` of 19,738 tokens, on 4 threads and on 16 | 53, 45 | 2.8 GB, 3.7 GB |
| `generate`, 20 tokens on 4 threads | 31 | 0.9 GB |
| the lab's score of the whole `loom`, 4 threads (the example `score`) | 51 | 13.9 GB |

After the trip from bf16 to a run's 8 bits and back to bf16, its loss went from 4.28141 to 4.28124 bits per byte. An
export of this size from a running swarm has not been measured. It uses the same writer, and has at most 10 MB of
checkpoints on their way.

**What failed.** When trainers began to keep the trunk at 8 bits, `eval` went from 2.9 GB to 9.8 GB, and no test
noticed: each of the sixteen open passes kept its own unpacked copy of every matrix. A pass that doesn't learn now keeps
none. `generate` has no key-value cache, and reads again every expert that the text so far visits, so for long samples
of a large model use `transformers`.

## `transformers`

Each export carries `exported.py`, the same file as the Python package's plain PyTorch model, and a thin wrapper. So
there is one PyTorch model to keep in step with `transformer.rs`, and `test_export.py` holds their logits within 0.0001
on a model that real processes trained. The logits agreed under releases 5.27 and 4.57. On the 2.3B model, 32-bit
PyTorch chose the same 20 tokens as `hivemesh generate`, and bf16 about the first half of them.

Three things were not as we guessed. `transformers` takes a config's `top_k` for a setting of sampling, so the wrapper
renames it. The embedding reads the last four tokens, so the cache needs a slot for it. And recent releases pass the
cache under a new name, which our first wrapper swallowed with its other options; the test of cached against uncached
generation caught that.

## An import rounded the weights twice

Quantising to 8 bits a second time changed nothing as long as each group's largest weight was always 127 times its
scale. Once groups kept their scales from one version to the next, for the sake of deltas, it moved the weights. The
test that restarts a run from an export showed it in one run of six. On four models from the lab, an import changed the
loss on other text by 0.001 to 0.006 bits per byte. An import now looks for a scale that represents a group
exactly, and all four score the same to the last digit. A bfloat16 export has lost the exact values, so it is still
rounded.
