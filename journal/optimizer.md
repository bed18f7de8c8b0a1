# The first optimizer: SOAP, with rates given per turnaround

**Decision.** Precondition the gradients, and give every learning rate and momentum per *turnaround*: the time from an
owner's serving weights until their gradient comes back. For bytes, build each position's embedding from the last four
tokens. After 60 s the loss was 2.66 bits per byte with SOAP and 3.04 with Adam, and the final recipe reached 2.75 in 25
to 26 s. [Whitened Muon](whitened-muon.md) has since replaced SOAP. Rates are still given per turnaround.

## The problem

A trainer's step takes about 3 s of network round trips, whatever the batch size, so a run gets only 20 turnarounds per
minute. Our first toy simulation, with Adam, needed about 100 steps to reach 2.75. So the time to a target depends on
how much one turnaround can teach.

## The study

The figures come from `cargo run --release -p hivemesh-model --example study`, which other entries call *the study*. It
runs the real model, optimizer and wire formats in one thread, with a swarm's delays: 64 staggered trainers, 512
experts, a skewed gate, and 3% of calls lost. Losses are held-out bits per byte on 16 KB of gcide, one run each. Two
seeds differed by 0.02, and changes that should do nothing by up to 0.03, so smaller differences are noise. The losing
options can be run, as `HM_NAME=value`, at `4172826` (other optimizers, look-ahead, embeddings) and `ddf468b`
(schedules, block-diagonal whitening, identical initial experts).

## Two changes did nearly everything

The loss after 60 s, with 256 tokens per step and 2.6 s per step, at two learning rates:

| | rate 1 | rate 2 |
| --- | --- | --- |
| Adam | 3.04 | 3.33 |
| Muon | 2.73 | 2.96 |
| SOAP (Adam in the eigenbases of the gradient's rows and columns) | 2.66 | 2.71 |
| SOAP, with a plain embedding | | 3.12 |

**Preconditioning.** With 16,000 tokens per turnaround there is little gradient noise, and Adam wastes its step on the
few input directions that dominate. SOAP was also far less sensitive to a doubled rate, which matters when delays vary.

**A lagged embedding.** Attention takes dozens of steps to learn to look at the previous byte, so each position takes
its channels from the embeddings of the last four tokens. This adds no weights and sees no later token. It does favour
bytes and short runs: the target is a trigram model's score, and this hands the experts trigrams. It
[does not help with word tokens](word-tokens.md).

We did not believe a time of 54 s at first. A test shows that no prediction depends on a later token, routing included,
and an independent scorer written from `docs/reference/model.md` agreed on a real run's export.

## Refinements

The loss after 50 s. The first block starts from two-sided SOAP (2.68), the second from the first's winners (2.53).

| change | loss | kept |
| --- | --- | --- |
| experts: whiten inputs only | 2.66 | yes: half the eigenvectors, and any run of rows can be a shard |
| trunk: whiten inputs only | 2.65 | yes |
| experts: Muon; Adam | 2.66; 2.89 | no |
| smaller steps along dominant *outputs* | 2.84 | no |
| KL-Shampoo's covariances | 2.70 | no |
| momentum's memory 0.25 turnarounds instead of 0.5 | 2.73 | no |
| head starts 5 times larger | 2.64 | yes |
| head's bias 3 times slower | 2.82 | no: made faster |
| experts step twice a turnaround, not once | 2.58 | yes |
| | | |
| without smaller steps along dominant inputs; with twice the exponent | 2.62; 2.52 | exponent 1/4 |
| Muon everywhere | 2.66 | no |
| save the newest trunk, not a running average | 2.59 | no |
| memory of 1 turnaround, with Nesterov | 2.49 | yes |
| serve the trunk extrapolated 0, 0.5, 1 turnaround ahead | 2.53, 2.53, 2.56 | no look-ahead |
| experts step 4 times a turnaround; shards 8 times | 2.53; 2.53 | no |
| a new basis at every step, not every fourth | 2.52, at 45% more CPU | no |
| experts start with different weights, not identical ones | 2.55 | different |
| context of 3, 4, 5 tokens in the embedding | 2.59, 2.53, 2.54 | 4 |
| 128, 256, 512, 1,024 tokens per step | 2.62, 2.53, 2.46, 2.39 | |

**Wrong guesses.** We expected look-ahead to be the key to coping with delay, but with this optimizer it gains nothing.
We also expected identically initialised experts to make the early input gradients agree, most of all with 4,096
experts. There they reached 2.75 in 36 s, and independently initialised ones in 34.

**A failure.** When we rewrote the optimizer we dropped the clamp on each direction's step, which had seemed to do
nothing. A run with a lower floor then diverged, because just after the eigenbasis is updated a direction can inherit a
far too small second moment. We put the clamp back. Rotating the second moments along with the basis made no difference
(2.61 against 2.60), and was removed.

## Save interval and batch size

The saved model is a mix of parts of different ages. With a save every 0, 6 and 12 s, it reached 2.75 after 31, 33 and
36 s. A larger batch makes a round longer; with saves every 6 s:

| tokens per step, seconds per round | 192, 1.4 | 320, 1.5 | 640, 1.5 | 640, 1.7 | 1,024, 2.0 |
| --- | --- | --- | --- | --- | --- |
| seconds to 2.75 | 32 | 29 | 24 | 29 | 28 |

So doubling the batch is worth about 15% of a step's time, and the optimum is broad. Around these settings, changing one
matrix's rate by a factor of 1.5 to 3 moved the time by 3 s at most, except the head's. All rates at 1.4 times cost 4 s.

## One recipe for every swarm

Each optimizer step applies `1 / staleness` of the per-turnaround rates and decays, so the recipe doesn't depend on the
links or on how often owners step. That left small swarms, where noise is the limit and delay is not. The table gives
the seconds to 2.75 and the loss at 540 s, with 12 trainers and 120 experts. Here `plenty` is a constant number of rows.

| | seconds | end |
| --- | --- | --- |
| linear decay alone | 83 | 2.288 |
| and steps scaled by `sqrt(n / (n + plenty))`, `n` the rows in a turnaround (kept) | 75 | 2.291 |
| and rates falling as `1 / sqrt(1 + turnarounds / 20)`; `/ 5` | 74; 76 | 2.326; 2.398 |
| and weight decay of 0.02 a turnaround | 106 | 2.355 |
| and a longer average for shards (kept, once the run is older) | 73 | 2.289 |
| and an average for experts | 99 | 2.283 |

With 6 trainers, that scaling took the time from 167 s to 129 s.

The final recipe, with no setting changed between rows; 4-bit calls, 3 s steps, and the model as saved every 4 s:

| | seconds to 2.75 | at 40 s | with experts reset |
| --- | --- | --- | --- |
| 64 trainers of 512 tokens, seeds 1, 2, 3 | 26, 25, 25 | 2.54, 2.53, 2.54 | 4.81, 4.93, 4.94 |
| the same on Python's standard library, never used for tuning | 34 | 2.69 | 4.97 |
| 256 trainers of 256 tokens, 4,096 experts | 31 | 2.51 | 4.84 |

A slightly earlier recipe, scoring the live model, took 45 s with 18 trainers and 34 s with 100 trainers and 4,096
experts. With 64 trainers it ended 540 s at 1.98, and at 4.64 with its experts reset.

## Full-size experts

An eigenbasis for 2,816 columns would take seconds to compute, so inputs were whitened block-diagonally, in *panels* of
64 columns. Panels that are whitened separately all push the same way, so the rate must fall with their number. This is
`loom` with 2 layers, 16 experts, 16 trainers of 256 tokens per 5 s step, 4-bit calls, and each shard exchanged only
every 40 s:

| | 20 s | 40 s | 60 s | 100 s |
| --- | --- | --- | --- | --- |
| rate ÷ panels^(1/4) | 4.38 | 3.56 | 3.23 | 2.93 |
| rate ÷ panels^(1/2) (kept) | 3.94 | 3.28 | 3.11 | 2.89 |

## Broken gradients

Our first defence clipped each gradient to 8 times the running mean norm. It failed two tests: a saboteur who called
first set the mean, and clipped noise still outweighed honest gradients. Now a part tracks the upper quartile of the
norms, starting from a size that no honest token exceeds. A gradient beyond 16 times that gets *less* weight the larger
it is. With this switched off, one broken trainer in four took a test swarm from 0.67 to 5.07 bits per byte.

That test once demanded that the loss keep falling, and failed when the loss reached the text's floor. It now compares
with a healthy control run, and a second reader found it stricter. A poisoned gradient of plausible size is
[another problem](bounded-influence.md).

## Not known

No run here was longer than about 200 turnarounds, so the slow decay for longer runs is a guess. Without weight decay,
the gate's scores may in time outgrow the biases that balance it; weight decay and QK-norm
[were tried later](word-tokens.md). The rate for a researcher's own dense parameters was not tuned.
