# One study, and what experts and the swarm's delays are worth

**Decision.** The project keeps one study, [`scripts/study`](../docs/internals/study.md), and tests hold it to the exported model
and to `nemotron_h`. **The default architecture stays as it is until the study has run at a real width.** It has not:
no graphics card could be had, so its CUDA path has never run, and every figure here is of a toy.

**Result, at width 128 and 1.3M tokens.** The experts could not be told from a dense model with the same active
weights. The swarm's delays and compressions together need 2.2 to 2.8 times the tokens. The form that stock programs
load needs about 1.7 times, and 1.1 to 1.25 times with four short convolutions.

This study was later replaced by [a quicker one](the-quick-study.md), which did run on a card. The code, plans and results that this
entry names are in `scripts/study` at commit `6b772678`.

## The problem

`loom` had never been compared with a dense model, and no stock program loads it. There were two studies. The Rust one
ran the real optimizer, but on one thread and with one architecture. Nothing held the Python one to the model. Commit
`f9f28bba` has both, with the plans that older entries name.

## The new study

| option | verdict |
| --- | --- |
| train `ExportedModel` itself | Not tried. It loops over experts in Python, has a full matrix of ALiBi biases, and can't keep trainers' gradients apart. |
| **a batched model, and a test that it equals `ExportedModel`** | Chosen. The loss agrees to 1e-5 and every gradient to 1e-3. |
| a corpus script of its own | Written, then dropped for `debian-corpus.py`, which gained `--code`: 208 MB, or 61M tokens of a vocabulary of 16,384. |

The stock form gives each token the loss that `NemotronHForCausalLM` gives, to 1e-3, with and without groups of experts.
So a Mamba block with `B = C = 0` and `D = 1` really is a gated convolution of four taps there. llama.cpp was not run.
The tests failed when we changed ALiBi's slopes, cut the gate's gradient, ranked groups by one score, or shortened the delay.

## The runs

`plan-small.toml`: width 128, 8 layers in 4 rounds, 128 experts of 64 × 352 × 64,
a context of 128, a BPE vocabulary of 4,096, and 160 turnarounds of 8,192 tokens. Every run has 2.3M active weights,
and none fewer than `loom`. A run took about 15 to 30 minutes on a share of one core of a crowded machine.

Losses are nats a token. "Tokens needed" is a run's tokens over those with which `loom` reaches the same loss, by
interpolating between `quarter`, `half` and `loom`. Bytes are calculated for the same shape at width 1,024. They are
for 8 layers, so the real `loom`'s calls are twice these: it has 18.4, 1.0 and 5.8 KB a token.

| run | held out | tokens needed | last eighth | tokens needed | KB: calls; pushes; deltas |
| --- | --- | --- | --- | --- | --- |
| `loom-seed2` | 2.587 | | 3.809 | | 9.2; 0.8; 4.4 |
| `loom-faster` | 2.645 | 1.06 | 3.880 | 1.14 | 9.2; 0.8; 4.4 |
| `quarter` | 3.267 | 1.00 | 4.657 | 1.00 | 9.2; 0.8; 4.4 |
| `half` | 2.972 | 1.00 | 4.170 | 1.00 | 9.2; 0.8; 4.4 |
| `dense` | 2.642 | 1.06 | 3.824 | 1.03 |  |
| `dense-faster` | 2.708 | 1.20 | 3.938 | 1.28 |  |
| `taxed` | 3.012 | 2.19 | 4.394 | 2.75 | 9.2; 0.8; 4.4 |
| `taxed-rank8` | 2.928 | 1.84 | 4.228 | 2.17 | 9.2; 3.1; 4.4 |
| `ends` | 2.591 | | 3.791 | | 9.2; 0.8; 4.4 |
| `stock` | 2.875 | 1.66 | 4.103 | 1.76 | 9.2; 0.8; 4.4 |
| `stock-conv1` | 2.757 | 1.32 | 3.982 | 1.39 | 9.2; 0.8; 4.4 |
| `stock-conv4` | 2.659 | 1.09 | 3.924 | 1.25 | 9.2; 0.8; 4.4 |
| `hosts2` | 2.766 | 1.34 | 4.003 | 1.45 | 4.6; 0.8; 4.4 |
| `loom` | 2.614 | 1.00 | 3.810 | 1.00 | 9.2; 0.8; 4.4 |

| run | how it differs from `loom` |
| --- | --- |
| `-faster`; `-seed2` | twice the learning rates; other initial weights and order of text |
| `dense` | a local feed-forward block in every layer, in place of experts; the same optimizer, on whole matrices |
| `taxed` | gradients a turnaround late, calls at 3, 3, 2 and 1 bits, a tenth of calls lost each way, pushes of rank 2, and 2.8% of the trunk changing in a turnaround |
| `-rank8` | pushes of rank 8 |
| `ends` | experts only at the 4 round ends, top-4 of 32, beside a small local block |
| `stock` | `ends` with sigmoid scores, no head bias and no positions, as `nemotron_h` |
| `-conv1`; `-conv4` | `stock` with one convolution of width 128; with four of width 48 |
| `hosts2` | `stock-conv1`, with a token's 4 experts in 2 of 8 groups, each of which is one visit |

**A mistake.** These runs were scored on the first 1,024 held-out windows. Those were only a dozen documents, and about
half of their tokens were one generated file, which is why the held-out loss is so far below the training loss. We saw it
too late to start again, so the table also has the loss over the last eighth of training, whose 164,000 tokens were
unseen too. That one is unfair to `taxed`, whose calls are lossy there and whose weights are still moving. The commit
"Score the study on windows from all of the held-out text" fixed the sample, so a new run gives other held-out losses.

## What they show

- **Noise.** Two seeds differed by 0.027 held out, and by 0.001 in the last eighth. That is one pair, so take differences
  under 0.04, or 8% in tokens, as noise.
- **Experts against dense.** The experts led by 0.03 and 0.01, which is noise. Twice the rate was worse for both, by 0.03
  to 0.11. Half was not run. With half a token for each active weight, a model has no use for more weights, so this is
  no evidence for the experts or against them.
- **The swarm's costs** are far larger than that lead. They were not run one at a time here.
- **Pushes of rank 8** won back 0.08 to 0.17 of those costs: 16 to 21% fewer tokens, for 16% more bytes here, and 12% more
  in `loom`, saves aside.
- **Experts only at the round ends** cost nothing: they led by 0.02.
- **The stock form** lost 0.28 to 0.31 against `ends`. For no more weights, one convolution won back 0.12 of that, and four
  narrow ones 0.18 to 0.22. So we blame the missing positions, though sigmoid scores and the head's bias changed with them.
- **Two experts to a visit** halved the calls' bytes and cost 0.01 to 0.02, which is noise. But a toy that gains nothing
  from its experts flatters every cut to them.

## Recommendation

The toy suggests these, and the rest is argument.

1. **Build the stock form, with experts at the round ends and several convolutions.** Four leave it at or above the 10% that
   we would pay for it, and more helped, so try one before every attention block (`stock-conv16`). Then try a Mamba block
   whose state is used, since its decay is much like ALiBi's. A context of 128 may flatter it: at 1,024, even rotary
   positions were a third of a bit behind ALiBi ([word tokens](word-tokens.md#at-width-512-and-1024)).
2. **The second to build is `ends` with ALiBi.** Make sites, positions, convolutions and groups separate settings of one
   description. Then the two are values of it, and the choice can wait for a card.
3. **Halve the calls' bytes,** by groups or by narrower inputs, which were not run. A group must live on one host: with
   groups of 16, only 256 of 4,000 volunteers would host, each with 16 times the rows. Narrower inputs change nothing about
   placement, so they win a tie.
4. **Try rank 8 for pushes first,** which adds 3 KB a token to `loom`'s 25. Four times the deltas' share would add 13, and
   its gain is unknown. The toy overstates what a low rank costs if a real swarm's many trainers average the error away.

## Not run

All of `plan.toml`: width 384 with 512 experts and 26M tokens a run, and a pair at width
1,024. We estimate half a minute a run on an H200. Its compiled functions were only traced, in bfloat16 on a processor.
On a card, first run `quarter` alone, and check that `_grouped_mm` gives zeros as the gradient of an expert with no rows.
Of the small plan, the runs that the table lacks were not run: each cost by itself, richer deltas and narrower inputs.
