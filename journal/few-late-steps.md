# Learning in few, late steps

**Decision.** Four changes, of which only the last costs bytes:

1. The head's learning rate is at most half of what a large vocabulary had. Rates on bytes are unchanged.
2. Deltas are fitted by how much their error costs in loss, and not by plain distance.
3. The head has three quarters of the bytes that it shares with the embedding, and not half.
4. Pushes are sized by the trunk's width. `nemotron_h`'s narrower experts had halved them by accident.

From random weights, on a seed that chose nothing, a toy then reached in 10 steps a loss that had taken it 20. After 20 it was at 5.16 nats a token, against 5.70.

## The problem

Ten minutes of `loom` are about 40 steps of a trainer, and its deltas carry a third of a bit for each weight in a step. Real runs' losses fell in a straight line at about the same pace whether a
node made 38 or 62 tokens/s, and the served weights lagged the master weights by up to their whole size.

The study in PyTorch gives every shard the same turnaround. On nodes the head is pulled last and pushed first, so it has three or four turnarounds in a step. Rates are for each turnaround, so it
moved several times as far as the study had chosen, and its deltas are for each second.

## The toy

It drives the nodes' own `Pass`, `TrainablePart` and `ErrorFeedback`, so it has their optimizer, codecs and bounds on influence. A step of 20 s has four ticks, and a shard's gradients are one to four ticks late, by its
stage. Each trainer has 1,024 tokens a step. Deltas have `loom`'s bytes for each weight, and pushes its ranks. Calls are exact, and none is lost. The text is Debian's documentation, in 4,096 tokens.

| setting | `nemotron_h` | context | trainers | first weights | loss after |
| --- | --- | --- | --- | --- | --- |
| A | width 384, 8 layers | 1,024 | 16 | [wired](first-weights.md) | 20 steps |
| B | the same | 1,024 | 64 | wired | 10 |
| C | width 256, 4 layers | 256 | 16 | wired | 20 |
| D | the same, with 0.4 of the deltas and half of the pushes, so that it lags as real shards did | 256 | 32 | random | 20 |

The commit "Keep the toy of few, late steps, with the designs that lost" has it as a patch, with every option below. Each figure is one run, in nats a token. The arms of a comparison share a seed.
Take a difference under 0.02 for noise.

## What each change gained by itself

| kept | setting | before | after |
| --- | --- | --- | --- |
| the head's rate | A, with weighted deltas | 4.757 | 4.525 |
| | B | 4.909 | 4.532 |
| | D, another seed | 5.699 | 5.380 |
| | `tiny` on words, 60 steps, exact deltas | 4.851 | 4.808 |
| weighted deltas | A, with the old rate | 4.844 | 4.757 |
| | B | 4.532 | 4.476 |
| | C on bytes, random, 30 steps | 1.662 | 1.648 |
| the head's share | D | 5.305 | 5.210 |
| | C on bytes, likewise | 1.648 | 1.644 |
| twice the pushes | B | 4.586 | 4.476 |
| | D | 5.305 | 5.192 |

The gains last. This is C from random weights, with only 8 trainers, and a rate that decays to the end:

| | 40 steps | 120 | 200 |
| --- | --- | --- | --- |
| before | 5.630 | 4.946 | 4.595 |
| the head's rate alone | 5.386 | 4.772 | 4.479 |
| all four | 5.214 | 4.602 | 4.303 |

On 50 real nodes, a build with the first two ended 600 s at 2.084 bits a byte, where one without had 2.203. It also made 102 tokens/s a node against 62, and saved sooner, so their share of that is not known.

## What we tried and left out

Each is beside the new rate and weighted deltas. A gain is positive.

| | gain | |
| --- | --- | --- |
| twice the deltas | B 0.076, C 0.060, D 0.114 | They would take half of a 10 Mbps link. Four times the tokens gained 0.36 (A against B), so this is worth about a third more tokens. |
| pushes twice as large again | B 0.042 | |
| pushes' long factor at 2 bits, with a higher rank for the same bytes; at 1 bit | B 0.033; 0.054. C 0.048; 0.048 | Measured before pushes were doubled. It is the next thing to build. |
| deltas' long factor at 1 bit | C 0.013 | |
| half of all bytes for the head, and an eighth for the embedding | C 0.045 over even shares | It would take a quarter from the other matrices of a model of bytes. |
| master weights that leak toward the served ones, by 0.06 to 0.1 in a turnaround | B 0.009, C -0.057, D -0.073 | |
| a limit on the lag, of 30%; 15% | D -0.190; -0.331 | |
| the old rate, lowered for each shard by its deltas' delay | C -0.032 | |
| the head's rate lower again, by 0.5 to 0.6 | C -0.107, D -0.019. With 32,768 tokens, -0.055 | |
| a third of the momentum's horizon | B 0.031, C 0.005 | `tiny` on bytes lost 0.012 of 1.44. |
| Adam's epsilon at 0.3 of the mean row, and not 0.003 | with 32,768 tokens, 0.046 | `tiny` lost 0.014 on words, and about as much on bytes. |
| all hidden matrices' and the embedding's rates × 1.7 | B -0.002 | It led by 0.045 after five steps. |
| attention's rates × 0.3 | A 0.023 | |
| the rate × 2 for the embedding; for Mamba; × 3 for the gates and projections | C -0.007; -0.026; -0.007 | |
| the preconditioner's damping at 0.3 | B 0.004, C 0.010 | |
| deltas that overshoot by 30% | C -0.014 | |

**We guessed wrongly twice.** We thought that rates should rise with a huge batch, but the head's was as much too high for 64 trainers as for 16. And we thought that the lag itself did the harm. A leak of 0.15 did
mend the old rate as well as lowering it did (A 4.532, B 4.486). But at the right rate, what the master weights hold is worth waiting for, and every way of dropping it lost.

## Not known

No toy had `loom`'s width or 200 trainers, and most options were compared from wired weights.
