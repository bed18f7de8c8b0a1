# Exports that stock programs load

**The problem.** No stock program loaded an export. LoRA's `all-linear` found no layer in it, offloading died with "Cannot
copy out of meta tensor", a fine-tuned folder couldn't come back, and the folder had no card but did have held-out text.

## One writer

Parts arrive in any order, and an export may be cut off. A converter after the export would need 24 GB of disk to make
13, and bf16 would lose the saves' codes. So a format is a list of tensors, each either saved or derived. Saved ones are
written in place. What the derived ones are made of goes to a side file, and they are computed at the end. That file stays
as `hivemesh.factors`, since a gate's sums and a head with its bias folded in can't be taken apart exactly.

A save's group of 64 is two `Q8_0` blocks. Its bf16 scale has 8 significant bits, so f16 holds it down to 2⁻¹⁷.

## Against llama.cpp

A trained model of 403k weights, at 464 positions, in build b9222. The error is a position's root mean square over all
log-probabilities, against `transformers` in 32 bits, whose loss was 1.4961 nats.

| file | median error | 90% | largest | loss |
| --- | --- | --- | --- | --- |
| f32 | 9e-7 | 2e-6 | 3e-6 | 1.4961 |
| 8 bits, widened by `llama-quantize` | 0.0003 | 0.0004 | 0.0013 | 1.4961 |
| 8 bits | 0.013 | 0.044 | 2.2 | 1.5042 |

The first test bounded the error over five positions by 0.05, and got 0.14 and 0.31. The second row shows that the file is
right. The rest comes from llama.cpp's 8-bit activations, and the few large errors are probably tokens that went to other
experts. The test now bounds the median, and another compares every 8-bit weight.

What we hadn't expected:
- llama.cpp asserts that a Mamba block's state divides its width. Padding to 128 crashed small models.
- b9222 allows 512 experts in a block, and aborts on `loom`. Commit f5e6915c2 allows 1,024.
- PEFT 0.22 refuses `all-linear` on every `nemotron_h`, since the fused Mamba kernel would skip an adapter on `out_proj`.
  No file can change that, and llama.cpp needs a Mamba block. Users exclude that one name.
- Ollama 0.24 gave exactly our greedy text from a model of bytes, but only with `raw`. It applies NVIDIA's chat template,
  which `TEMPLATE` and an empty `RENDERER` didn't turn off, and its own way of cutting words.
- `transformers` reverses a `key_mapping` when it saves, and wrote the pattern's `$` into the tensors' names.

## The real shape

`loom` with its initial weights is 12.75 GB. Writing it took 62 s and 0.3 GB of memory. llama.cpp f5e6915c2 peaked at
12.8 GB, the whole mapped file included. It was not run under a memory limit.

A token reads about 0.3 GB, so a desktop's 40 GB/s would allow 130 tokens/s. On six cores of an AMD EPYC, three runs of 300
tokens (`llama-completion -t 6`) made 95, 93 and 98 tokens/s, and `llama-bench` 99.5. Three earlier runs made only 12.6, 17.8
and 31.3, while compilers were using the same cores.

## The way back

| what fine-tuning moves | options | chosen |
| --- | --- | --- |
| norms' gains | add gains to the model; fold them into the next matrices | Folding, which is exact and costs trainers nothing. |
| a free gate row for each expert | a second router; a grid of one axis | One axis, for `eval` and `generate`. |
| the same, for a new run | one axis, which leaves the DHT no prefixes; least squares | Least squares, with a warning that gives the error. |
| Mamba's `D` | refuse it; keep the padded state | The state. |

The shared expert and the padded state stay zero in training, since each is a product of two zeros. The config turns the
convolution's bias off.

## The held-out text

Leaving it out, or putting it beside the folder, would break `hivemesh eval model` for a moved folder, and scripts that
read `model/held-out.txt`. It stays, under a `.gitignore`. The Hub's client sends that file along and skips what it names;
we read that in its source, and uploaded nothing. An archive of the folder still has the text.
