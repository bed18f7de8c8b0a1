# An architecture that stock programs load

**Decision.** A run may be a `nemotron_h`, and a new `tiny` run is one: on `home` it reached a loss 3 to 4% later.
**So is any model of words:** [fifty real nodes](a-quarter-of-the-loom.md) reached the old form's final loss in 544 s, against 600, in one run of each.
They made 1.5 times the tokens, since the experts' inputs are half as wide, and each token taught less. The aim had been to reach a loss 1.5 times as soon, and that was missed.
The larger presets keep the old form on bytes, where small models with a context of 1,024 needed about 1.5 times the tokens in the stock one.

We first kept the old form for words too, on the toy's evidence below. That was wrong: the toy counts tokens, and the swarm's links count bytes.

## The problem

No stock program loaded an export. `nemotron_h` fits our experts, but it has no ALiBi, no bias in its head, no lagged
embedding, and no way to hold experts' replies back. [The study](one-study.md) had found that plain form to need 1.7 times
the tokens.

## The description

| option | verdict |
| --- | --- |
| raise the format numbers | It would refuse every old export and checkpoint. |
| the whole pattern as a string | `layers` and `rounds` would then say the same thing again, and `layers = 2` would have to rewrite it. |
| **each layer's blocks, repeating, and an `E` after each round** | Chosen. It can still give any pattern that ends in `E`. An absent key means the old architecture, and is not written. |

Both architectures become one list of sublayers, which one transformer walks. After 20 steps of training, two
old-architecture models had the same loss as before the change, to all 17 digits.

**The device.** The old `Device` was one matrix product, so a graphics card got and returned every operand. A trait with a
whole stage as its one method would have meant a second transformer for each device. The trait has whole operations in
between: a product, a norm, attention, the mixer, the loss. The pass holds its device behind a trait object, so nothing
outside is generic.

**Routing.** Stock programs rank by `sigmoid(score) + bias`, over all experts, so a beam would make the export another
model. Branch and bound is exact. The swarm keeps its biases in units of scores and multiplies them by an eighth, so owners
balance as before. In `home`, whose skew would give 5% of the experts 40% of the calls, the busiest 5% got 6.6% (before: 6.4%).
We feared that growing scores would saturate the sigmoid and make the balancer oscillate. They did not in 1,600 turnarounds of
20 s and 2,048 tokens: the busiest 5% had 19 to 22% of those few rows (before: 21 to 24%), and the loss was 2.004 against 1.987.

**Mamba's vectors** are one weight of one column, stepped by Adam without decay. Apart, they would be four shards a block.

## What made it learn

These came from the study, on bytes at a context of 128, in nats. Halving the tokens cost 0.12.

| change | gain |
| --- | --- |
| none: the plain stock form had 1.659, and the old architecture 1.520 | |
| a head bias that is multiplied by the mean of the head's input, which an export folds into the head; embeddings with a mean of 0.7 | 0.08 |
| Mamba's gates begin open, and its taps as copies of earlier positions | 0.025 |
| Mamba's output begins at a spread of 1, and not 0.2 | 0.027; on words it lost 0.04, so they keep 0.2 |

The rest of this entry's toys are the real Rust model and optimizer in one process, with gradients a turnaround late and
nothing compressed. Each ran 48 turnarounds on the bytes of a dictionary, once. Losses are bits a byte, and two seeds
differed by 0.011 to 0.014.

### `tiny`, with 16,384 tokens a turnaround

| change from `M*M*E` with Mamba's rates at 0.04 | after 12 | after 48 |
| --- | --- | --- |
| the old architecture | 2.464 | 2.080 |
| none | 2.543 | 2.086 |
| **Mamba's rates at 0.02** | 2.492 | 2.076 |
| at 0.07 | 2.612 | 2.097 |
| taps' rate 0.06, and not 0.02 | 2.552 | 2.088 |
| `routed_scale` 8, and not 4 | 2.503 | 2.090 |
| gate's initial scores halved | 2.542 | 2.095 |
| Mamba's gates half as open | 2.553 | 2.105 |
| the first block begins near the identity, like a lagged embedding | 2.529 | 2.094 |
| four Mamba blocks of half the width | 2.629 | 2.109 |
| one Mamba block and three of attention | 2.607 | 2.139 |
| a state of 8 that begins as a sum (`A` small, steps near 1) | 2.834 | 2.157 |

### `loom`'s shape at width 128 and a context of 1,024

We had guessed that what held at a context of 128 would hold here. It did not: attention without positions has too many
keys to choose from, and a short convolution doesn't reach as far as ALiBi.

| | 2 layers | 8 layers | 16 layers |
| --- | --- | --- | --- |
| old architecture | 2.190 | 2.262 | 2.287 |
| `M*`, no state | 2.342 | 2.376 | 2.412 |
| the same two at a context of 64 | 2.214, 2.281 | 2.270, 2.307 | |
| `M*` with a state of 8 that begins as an average | 2.280, 2.293 | 2.353 | |
| experts half as wide, at the same size | 2.387 | | |
| `MM*`, of half the width | 2.279 | 2.349 | |
| Mamba's output at 0.1 and rates of 0.04, for 0.3 and 0.02 | | 2.351 | |
| `routed_scale` 8, for 4 | | 2.395 | |
| `MMM*` with a state of 8, output at 0.1, rates of 0.03 | | 2.298 | |
| that, with `routed_scale` 2 | | **2.284** | |
| that, with gates' scores 3 lower, so that the sigmoid is like a softmax | | 2.279 | |
| a state of 32, or no attention at all (`routed_scale` 4) | | 2.287, 2.290 | |

The stock trunks here have 3 to 14% more weights than the old. Other rates for attention, the gate and the projections
changed the loss by under 0.02.

At the real width, with 2 layers and only 16 turnarounds, the old architecture had 2.568. The stock form had 2.670 with experts
512 wide, and 2.687 with 256. So narrower experts cost less there, and the preset has them, for half the calls' bytes.

On words the gap is smaller. The study tied at a context of 128. At 1,024 it had 4.452 nats against 4.371, which is about 1.15
times the tokens.

## On the swarm

`home`, with 64 real processes on 8 cores, which made 36,000 tokens/s where more cores make 87,000. One run of 220 s each.
Every promise held in both.

| seconds to | 2.2 | 2.1 | 2.05 | loss at the end |
| --- | --- | --- | --- | --- |
| old | 95 | 134 | 164 | 2.001 |
| `nemotron_h` | 98 | 137 | 171 | 2.014 |

`full-size` with 8 real nodes for 160 s held every promise too, and ended at 2.86 bits against the old architecture's 3.06.
That is no comparison: other work took most of the cores, and the runs made 337 and 135 tokens/s.
Nor was the simulator's, with 6 nodes of one core. Its hosts were overloaded in both architectures: under 30 tokens/s were
useful, and parts stayed unsaved for over 85 s.

## Left to try

- `MMM*` with a state for `loom`. It came within 0.02 of the old architecture, but a graphics card can't run the scan yet.
- `deep`, words at a real width, and any run long enough for attention without positions to become useful.
- A step's pushes are a fixed share of its calls' bytes. So the narrower experts halve them too, which may cost more than it saves.
