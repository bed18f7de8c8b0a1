# Where a step's time goes

**Decision.** Steps are spaced so that they seldom queue for the processor. While a model of several rounds is young, a backward round waits only for
its nearer hosts. A round is handed to the network layer whole, and the client's pacer is gone. Together with
stages on several cores and `nemotron_h`, a step of the stand-in takes 16.5 s where it took 24.5.
**Halving a young model's sequences lost,** though it gave the shortest steps.

## The account

The counter `step_ms` has each phase of a step. These are its seconds for each finished step, on [the stand-in](the-stand-in.md) for 200 nodes of two
cores at a scale of 8, in one run each. Unfinished steps add up to a tenth. The later column has a different architecture and other work in it too.

| | before, 150 s | after, 300 s | floor |
| --- | --- | --- | --- |
| the first pulls, which come before the step's clock starts | 2.0 | 1.5 | 1: the longest round trip |
| arithmetic, by the clock | 8.7 | 7.3 | 3.4: 5 s on two idle cores, of which 36% is serial |
| four forward rounds | 10.4 | 6.2 | 4 |
| four backward rounds | 7.7 | 3.3 | 4, or 1.8 for the nearest 40% of the rows |
| later pulls | 0.1 | 0.1 | 0 |
| **the median step** | **24.5** | **16.5** | **9** |
| useful tokens/s a node, from 60 s | 28.5 | 65.6 | |
| useful share of the tokens that were begun | 62% | 91% | |

A second seed, for 240 s, gave a step of 16.5 s, 56.1 tokens/s and 85% useful. Those shares count the last, unfinished steps as waste. Of the rows whose calls ended, 95% and 90% succeeded both ways.

A shard's turnaround, from its owner's answer to a pull until the push arrives, was 17 s at the median. `HIVEMESH_LOG=hivemesh_net::calls=trace`
follows each message. Before these changes, the answered ones took this long beside a round trip of 0.57 s (0.90 at p90):

| mean; p90, s | held by the caller | on the way there | at the host | in its uplink's queue | on the way back |
| --- | --- | --- | --- | --- | --- |
| forward | 0.26; 0.63 | 0.12; 0.19 | 0.10; 0.25 | 0.03; 0.08 | 0.11; 0.20 |
| backward | 0.18; 0.54 | 0.11; 0.17 | 0.14; 0.34 | 0.03; 0.07 | 0.05; 0.10 |

## Each change

These are seed 1 at a scale of 16, for 150 or 180 s, with rates from 60 s on. Each is one run, so take a tenth of a rate for noise.
The switches are in "Try ways to shorten a step, behind an environment variable" and "Try one controller's settings, behind an environment variable".

| the transformer, whose links are the limit | rate | step, s | turnaround, s |
| --- | --- | --- | --- |
| before | 32.5 | 25.5 | 18 |
| **W:** whole rounds, with pushes in the gaps, and no pacer | 36.0 | 24.5 | 18.5 |
| W, and backward rounds wait as usual for the nearer half | 36.7 | 23.5 | 18 |
| those, and pulls leave after their round, to be fresher | 32.4 | 24.5 | 17.5 |
| those two, and sequences of half the context | 36.1 | 18.5 | 13 |
| of a quarter | 26.3 | 15 | 10.5 |
| of half, with **N:** backward rounds end with 40% of their rows, and **S:** first steps are spread over up to 30 s | 36.4 | 17 | 12.25 |

| `nemotron_h` with W, N and S, whose processors are the limit | rate | step, s | turnaround, s |
| --- | --- | --- | --- |
| up to four steps in flight, begun whenever the processor's token bucket allows | 72.6 | 21 | 14.75 |
| sequences of half the context | 49.1 | 16.5 | 12 |
| two steps in flight | 78.6 | 18.5 | 13 |
| stages take a third of the cores; a quarter | 76.5; 75.1 | 19; 18 | 13.75; 12.75 |
| **0.3 steps for each core are computing or waiting to, on average** | **77.8** | **17.5** | **12.25** |
| 0.22; 0.4 | 68.5; 76.0 | 15.75; 18 | 11.25; 13 |

The token bucket began steps while the processor was idle, and their cost came seconds later. So steps came in waves, and the fastest
links' steps spent 14 s on 5 s of arithmetic. We took the rule that measures the wait, since it also suits a graphics card and any number of cores.

S is for the start. When all trainers began within 10 s, 28 to 40% of forward messages failed for the next 20 s. We didn't time it by itself.

## Input gradients from near hosts only

Leaving out all input gradients [won for `tiny`](the-tail-of-a-round.md), but `loom`'s projections down to the experts learn through no
other path. A sample keeps that path. Every expert still gets its own gradient, and forward rounds are as they were, so the export is still the model that was trained.

| `home`, calm, 20 simulated nodes, seed 1 | useful tokens/s | step, s | saved bits per byte at 60 s |
| --- | --- | --- | --- |
| before | 26,627 | 2.31 | 2.273 |
| **W** | 26,673 | 2.31 | 2.274 |
| W and N, with the sample scaled up to stand for all rows | 29,687 | 1.84 | 2.272 |
| W and N, unscaled | 29,863 | 1.88 | 2.264 |

On `hot` (calm, 16 nodes, 30 s), W ended at 2.729 and 2.691 on two seeds, and with N at 2.731 and 2.791. Before W, the first seed gave 2.701.
So **a model of one round doesn't use N.** Deeper models use it unscaled, since it takes about 3 s off their steps. Its own effect on
their loss has not been measured on real nodes, and we can't measure what a month of it would do. It therefore ends after 800 optimizer
steps of the trunk, or about 40 minutes of `loom`, and **steps then grow by 2 to 3 s,** by our estimate.

## On real nodes

Fifty nodes with a quarter of the experts, on three cores each, had W, N and S but not yet the spacing. Each row is one run.

| | useful tokens/s a node | share useful | step, s | saved bits per byte at 600 s |
| --- | --- | --- | --- | --- |
| **whole sequences** | 102 | 93% | 14 | 2.084 |
| halved ("Halve a young model's long sequences") | 91 | 93% | 10.75 | 2.160 |

They led to two more changes. Later pulls took 0.77 s a step, perhaps because a stage gave its last pulls 15% of the round that had just ended. It
no longer does, which has not been timed. And a new trainer confirmed the untrained trunk 48 shards at a time, which the stand-in's few shards hide. In a test with
over a thousand it now begins after 3.5 s and not 15.1.

## Why more calls were turned away in `deep`

[Those runs](speed-first-batch.md) were not repeated, so this is inferred from their totals and from fifty real nodes with that code.

- **Freed processor time became no tokens** because the links were the limit. A trainer gets what the rest leaves of 80%, and saves and the trunk took a fifth more.
- **`busy`** is also what a caller says when it [spaces out its own pushes](bugs/late-joins-and-floods.md), and pushes had grown 2.75 times.
  Among the fifty, that refused 11,749 messages and hosts 9,708.
- **`congested`** is the caller's own link: 17,849 messages for its downlink and 8,180 for its uplink. [Others' calls](the-wire.md) had been given priority on both.

## Wrong guesses

- **That early learning follows turnarounds and hardly tokens,** which is why we halved sequences. They were free only while links were the limit. A call of
  four rows costs a host four fifths of what one of eight does.
- **That reading a backlog made nodes overestimate their downlinks.** Allowing for it changed nothing in two runs ("Revert the downlink's allowance for a backlog").
- **That the controller's aims mattered.** With halved sequences, aiming at 8% of rows missed, filling links to 90%, eight steps in flight, and waiting for the
  link's queue before a step all gave 46.6 to 50.3 against 49.1. That last wait is deleted.

## What is left

- The rates of bytes and of messages now share a controller, which names what is full. But pacing has as many constants as before, and a host's
  refusal doesn't say whether its processor or its uplink was full.
- Some real trainer gave some shard no gradient for nearly the whole run. The limit on pushes is the suspect, and it has not been traced.
- **No trainer fills 500 Mbps.** Steps on a graphics card may now overlap by the dozen, but that gained nothing in `gaming-stand-in`, with a card assumed to be 300 times
  a core: 152 tokens/s against 163. Its busiest trainer sent 38 Mbps of requests, and the rate of messages set half of all spacings.
- Deltas are applied on the network's thread, for about a second in each turnaround.
