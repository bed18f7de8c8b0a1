# First weights that can copy

**Decision.** A run starts from random weights. With `induction_heads`, a `nemotron_h` starts instead with a circuit, wired from the seed, that
continues any phrase from earlier in the context. On 50 real nodes it reached 2.12 bits a byte in about 240 s, against 550. It is off by default, since a
wired circuit is not random, and none of the project's times to a loss use it. Starting from the corpus's token counts was built, and taken out.

## The problem

After its first minutes the whole `loom`'s loss fell in a straight line, and ended only about two nats below what token frequencies alone give. A toy's loss did the same,
and then fell faster. That is how the growth of induction heads looks. They need three matrices to agree, and each token's rows of the embedding and the head too,
which takes many steps. A swarm has few.

## What we tried

These are [the toy of few, late steps](few-late-steps.md#the-toy), in nats a token, of one seed, before the head's rate was lowered.

| `nemotron_h` | untrained | 5 steps | 10 | 20 |
| --- | --- | --- | --- | --- |
| random | 8.41 | 6.38 | 6.04 | 5.56 |
| the head is a copy of the embedding, and nothing is wired | 8.43 | 6.37 | 6.06 | 5.60 |
| **wired** | 6.90 | 5.27 | 5.09 | 4.84 |

| `hivemesh`, on a text with more code | untrained | 5 steps | 10 | 20 |
| --- | --- | --- | --- | --- |
| random | 8.44 | 6.32 | 6.12 | 5.51 |
| the head's bias from the corpus's counts | 6.93 | 6.31 | 6.11 | 5.49 |
| counts and wiring | 5.65 | 5.21 | 4.97 | 4.62 |
| the same with lower rates | 5.65 | 5.14 | 4.88 | 4.52 |
| those rates and the wiring, without counts | 6.74 | 5.40 | 5.00 | 4.60 |

**We had expected the counts to matter, and alone they gained nothing** after five steps: the bias learns them that fast. So we built no faster step for it either, and doubling its rate lost 0.015.
Beside the wiring they gained 0.08, partly by giving rare tokens longer rows of the head. But counting the corpus is learning done outside the swarm, so they were removed, whatever they gain.
That design, with the wiring for `hivemesh`, is the commit "Start a model of words with token frequencies and induction heads".

**The circuit's five gains were chosen by looking at losses on text.** We fitted those of the `hivemesh` form by 30 steps of gradient descent on Debian's documentation and
Python code, carried round values over, and scored a few neighbours of each, untrained, on held-out text. Some neighbours were up to 0.25 better, but two texts and sizes disagreed on which, so we left them.

## Does it last?

A smaller toy, for 400 steps and 3.3M tokens, with the rate decaying to the end:

| | 40 steps | 160 | 240 | 320 | 400 |
| --- | --- | --- | --- | --- | --- |
| random | 5.21 | 4.51 | 4.14 | 3.93 | 3.84 |
| wired | 4.73 | 4.11 | 3.89 | 3.74 | 3.66 |

The lead shrinks, and was never lost. A real run is a hundred thousand times as long, and we would expect no difference by its end.

## On real nodes

Fifty nodes, with the real trunk and a quarter of the experts. One run each, in saved bits a byte:

| | 0 s | 150 | 300 | 450 | 600 |
| --- | --- | --- | --- | --- | --- |
| random | 4.127 | 2.621 | 2.449 | 2.178 | 2.084 |
| wired | 3.327 | 2.252 | 2.058 | 1.970 | 1.916 |

## A fault that it showed

A trainer judges a shard's owner by a sample of the weights. The sample's stride was a multiple of a row, so it saw only 64 columns, and some of the wired head's begin at zero.
Honest steps could then have looked like jumps, and a lie in other columns went unseen. We found it by reading. The stride is now odd.
