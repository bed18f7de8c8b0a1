# How fast an asynchronous swarm can learn

*SOAP has since given way to [whitened Muon](whitened-muon.md). Rates are still given per turnaround.*

**The problem.** A trainer's step takes about 3 s of round trips, whatever the batch, so a run gets 20 gradient turnarounds a
minute and no more. Our first toy simulation, with Adam, needed about 100 steps to reach 2.75 bits a byte. The main number depends
on what one turnaround can be made to teach.

Figures are from `cargo run --release -p hivemesh-model --example study`: the real `Pass`, `Learner` and wire formats in one thread,
on the swarm's timing, with 64 staggered trainers, 512 experts, the skew, and 3% of calls lost. Losses are held-out bits a byte on
16 KB of gcide. Each figure is one run. Two seeds differed by 0.02, and changes that should do nothing by up to 0.03, so smaller
differences are noise. The losers can be run, as `HM_NAME=value`, at `4172826` (other optimizers, look-ahead, embeddings) and
`ddf468b` (schedules, panels, twins).

## Two changes did nearly everything

256 tokens a step, 2.6 s a step; the loss after 60 s, at two learning rates.

| | rate 1 | rate 2 |
| --- | --- | --- |
| Adam | 3.04 | 3.33 |
| Muon | 2.73 | 2.96 |
| SOAP (Adam in the eigenbases of the gradient's rows and columns) | 2.66 | 2.71 |
| SOAP, with a plain embedding | | 3.12 |

**Preconditioning.** With 16,000 tokens a turnaround there is little noise, and Adam wastes its step on the few input directions that
dominate. SOAP also minded a doubled rate far less than the others, which matters when delays vary.

**A short-context embedding.** Attention takes dozens of steps to learn to look at the previous byte. So each position's channels come
from the embeddings of the last four tokens. It adds no weight and looks at nothing later. It is an architectural choice that
favours bytes and short runs: the target is a trigram's score, and this hands the experts trigrams. We have not measured it on a
vocabulary of words.

We did not believe 54 s at first. A test shows that a prediction sees nothing later, routing included, and a separate scorer written
from `docs/model.md` agreed on a real run's export.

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
| experts start different, not as twins | 2.55 | different |
| context of 3, 4, 5 tokens in the embedding | 2.59, 2.53, 2.54 | 4 |
| 128, 256, 512, 1,024 tokens a step | 2.62, 2.53, 2.46, 2.39 | |

**Wrong guesses.** We expected look-ahead to be the key to delay; with this optimizer it buys nothing. We expected experts that start
as twins to make early input gradients agree, most of all with 4,096 of them; there, twins reached 2.75 in 36 s and strangers in 34.

**A failure.** When we rewrote the optimizer we dropped the clamp on each direction's step, which had seemed to do nothing. A run with
a lower floor then diverged: just after the basis turns, a direction can inherit a far too small second moment. The clamp is back.
Turning the second moments along with the basis made no difference (2.61 against 2.60) and was removed.

## The saved model, and the size of a step

The saved model is a mix of parts of different ages. With a save every 0, 6 and 12 s, it reached 2.75 after 31, 33 and 36 s.
A larger batch makes a round longer; with saves every 6 s:

| tokens a step, seconds a round | 192, 1.4 | 320, 1.5 | 640, 1.5 | 640, 1.7 | 1,024, 2.0 |
| --- | --- | --- | --- | --- | --- |
| seconds to 2.75 | 32 | 29 | 24 | 29 | 28 |

So doubling the batch is worth about 15% of a step's time, and the choice is not delicate. Around these settings, changing
one matrix's rate by a factor of 1.5 to 3 moved the time by 3 s at most, except the head's. All rates at 1.4 times cost 4 s.

## One recipe for every swarm

Rates and memories are given per turnaround, and a step takes `1 / staleness` of them, so links and version pacing cancel out. That left
small swarms, where noise and not delay is the limit. Seconds to 2.75, and the loss at 540 s, with 12 trainers and 120 experts:

| | seconds | end |
| --- | --- | --- |
| linear decay alone | 83 | 2.288 |
| and steps scaled by `sqrt(n / (n + plenty))`, `n` the rows in a turnaround (kept) | 75 | 2.291 |
| and rates falling as `1 / sqrt(1 + turnarounds / 20)`; `/ 5` | 74; 76 | 2.326; 2.398 |
| and weight decay of 0.02 a turnaround | 106 | 2.355 |
| and a longer average for shards (kept, once the run is older) | 73 | 2.289 |
| and an average for experts | 99 | 2.283 |

With 6 trainers the scaling took 167 s to 129 s.

The final recipe, with no setting changed between rows; 4-bit calls, 3 s steps, and the model as saved every 4 s:

| | seconds to 2.75 | at 40 s | with experts reset |
| --- | --- | --- | --- |
| 64 trainers of 512 tokens, seeds 1, 2, 3 | 26, 25, 25 | 2.54, 2.53, 2.54 | 4.81, 4.93, 4.94 |
| the same on Python's standard library, never used for tuning | 34 | 2.69 | 4.97 |
| 256 trainers of 256 tokens, 4,096 experts | 31 | 2.51 | 4.84 |

A slightly earlier recipe, scoring the live model, took 45 s with 18 trainers and 34 s with 100 trainers and 4,096 experts. With 64 trainers it ended
540 s at 1.98, and at 4.64 with its experts reset.

## Full-size experts

A basis for 2,816 columns would take seconds to find, so inputs are whitened in panels of 64. Panels whitened apart all push the same
way, so the rate falls with their number. `loom` with 2 layers, 16 experts, 16 trainers of 256 tokens a 5 s step, 4-bit calls, and
each shard exchanged only every 40 s:

| | 20 s | 40 s | 60 s | 100 s |
| --- | --- | --- | --- | --- |
| rate ÷ panels^(1/4) | 4.38 | 3.56 | 3.23 | 2.93 |
| rate ÷ panels^(1/2) (kept) | 3.94 | 3.28 | 3.11 | 2.89 |

## Bad gradients

Our first defence clipped each gradient to 8 times the running mean. Two tests failed it: a saboteur who called first set the mean, and
clipped noise still outweighed honest gradients. Now a part tracks the upper quartile, starting from a size that no honest token
exceeds, and a gradient beyond 16 times that weighs *less* the larger it is. With that switched off, one broken trainer in four took a test
swarm from 0.67 to 5.07 bits a byte. That test once demanded that the loss keep falling, failed at the text's floor, and now compares
with a healthy twin; a second reader found it stricter. A plausible poisoned gradient still gets through.

## Not known

No run here was longer than about 200 turnarounds. The slow decay for longer runs is a guess, and with no weight decay the gate's scores
may in time outgrow the biases that balance it. QK-norm was not tried ([it has been since](word-tokens.md), and so has weight decay). The rate for a researcher's own dense parameters was not tuned.
