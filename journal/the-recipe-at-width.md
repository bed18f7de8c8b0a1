# The recipe, in few turnarounds

**Decision.** A new `nemotron_h` of words gets the `steady` recipe, which takes shorter steps along faint directions. At a quarter of `loom`'s width it reaches a loss in 26 turnarounds that took 36,
and in 50 one that took 96. It costs no bytes, and saves a product in each step of the embedding and the head. Stored runs, `tiny` and models of bytes keep the old one, which is now called `bold`.

## The questions, as written before the runs

No card could be had, and one machine has too few cores, so these need a cluster: about 400 runs of a quarter of `loom`'s width, each of 11 core-minutes.

1. Which rates, first weights and settings of the optimizer lower the loss after 36 turnarounds, with the nodes' own shards, delays, pushes and deltas?
   *Our guess:* a smaller first head and embedding, and a shorter momentum, for 1.3 times in all. The rates themselves are about right.
2. Does the gain last for 170 turnarounds, at twice the width, and on other text?
3. What do backward rounds that wait for 40%, rarer pushes and 8-bit activations cost?

## How it was measured

**Nothing here ran at `loom`'s width, on a card, or on real nodes.** We asked for a card at intervals for over an hour, and got none. So the program was never compared with the whole `loom`'s curve either.

The program is plain PyTorch, written after the Rust, and no test compares the two. The commit "Keep the program that chose the steady recipe" has it. Unlike [the study](../docs/internals/study.md), it has:

- the nodes' shards, with their shares of the bytes, and the same share of a shard's rank in each push and delta as `loom` had in steps of 10 s before its pushes were doubled;
- a delay for each stage, of one to four ticks, with rates and ages by that stage's own turnaround. So the head moves 3.3 times as far in a step as the embedding does;
- the lead by lag, deltas weighted by sensitivity, and experts' coarse rounding. Rows' rounding is noise of the same size. It leaves out the defences.

Its model is a `nemotron_h` of width 256, with 8 layers, a context of 256, 8,192 tokens, and 4 sites of 48 experts of 64 × 256, in two groups of 16 out of three. The text is 40 MB of `debian-corpus.py`'s.
A turnaround here is a trainer's step, and 32 trainers share its tokens. *Short* runs have 32,768 tokens in one, and are the first 36 of 180. *Long* runs have 8,192, and decay to an end at 108.

The runs took 195 core-hours on 121 machines of four EPYC cores. Those marked † ran on a shared Xeon. Each figure is one run, in held-out bits a byte of the served weights.
Three seeds gave 2.214, 2.208 and 2.211. In a short run, 0.05 is about 1.2 times the turnarounds. [`wide.jsonl`](../scripts/study/results/wide.jsonl) has every run that reported. Some were cut off early.

## The recipe

| | `bold` | `steady` | that alone gains, in a short run |
| --- | --- | --- | --- |
| the embedding's and the head's steps are whitened after Adam too | yes | no | 0.036 |
| the other matrices' damping | 0.03 | 0.3 | 0.049 |
| the horizon of the second moments and the preconditioner | 5 | 30 | 0.026, at 15 |
| the embedding's rate | 0.24 | 0.4 | 0.029, at 0.6 |
| Adam's relative epsilon | 0.003 | 0.1 | 0.019, at 0.3 |
| the rate of values and outputs | 0.04 | 0.03 | 0.029 after 24 turnarounds, at 0.02 |
| the rate of queries and keys | 0.08 | 0.06 | 0.008, at 0.03 |

They overlap, since most of them shorten steps: all rates × 0.65 gain 0.048 too. The first candidate had these with slightly other values, and four further changes: smaller first values, a smaller mean of the embedding, a shorter momentum
for experts, and a residual that doesn't decay. `steady` ties with it, so those four were dropped, and **the first weights are unchanged.**

| turnarounds | 12 | 24 | 36 | 48 | 60 | 96 | reached `bold`'s last after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| short: `bold` | 2.514 | 2.311 | 2.214 | | | | 36 |
| short: the candidate | 2.486 | 2.235 | 2.114 | | | | **26** |
| long: `bold` | 2.698 | 2.543 | 2.462 | 2.400 | 2.342 | 2.228 | 96 |
| long: the candidate | 2.679 | 2.439 | 2.316 | 2.240 | 2.181 | 2.080 | **50** |
| long: `steady` † | 2.661 | 2.439 | 2.313 | | | | |
| long: `steady` with `bold`'s damping, epsilon and queries † | 2.680 | 2.458 | 2.333 | | | | |
| long, with eight times the deltas and twice the pushes: `bold` † | 2.651 | 2.475 | 2.387 | | | | 36 |
| the same: `steady` † | 2.578 | 2.373 | 2.254 | | | | **23** |
| long, on C headers, in nats a token: `bold` † | 4.335 | 3.784 | 3.528 | | | | 36 |
| the same: `steady` † | 4.324 | 3.642 | 3.272 | | | | **27** |

**The gain is larger with the smaller batch,** and `loom`'s batch is three times as large for its width as a short run's. So expect less than 1.4 times there.

## What gained nothing

Each is a change to `bold` in a short run, after 36 turnarounds. A loss is positive.

| | |
| --- | --- |
| **first weights:** the head at a fifth of its size; as a copy of the embedding | -0.007; -0.007 |
| the embedding at half of its size; at 0.3 | +0.034; +0.050 |
| attention's, Mamba's or the experts' outputs at a fifth to four times their size | within 0.005 |
| **a warm-up** of 4 turnarounds; 2.5 times the rates at first | 0; +0.094 |
| all rates × 1.5; every stage as far in a step as the first | +0.100; +0.036 |
| a decay with age that begins after 30 turnarounds, and not 200 | -0.037, but +0.048 by the end of the candidate's long run |
| **momentum:** a third of the horizon; twice; the newest gradient's weight at 0.1; at 0.7 | -0.008; +0.013; +0.055; +0.007 |
| **looking ahead:** no lead; a lead of up to 8; a further turnaround | -0.008; +0.049; +0.014 |
| experts served 0.7 of a turnaround ahead | -0.022, but only -0.008 with the candidate, and -0.002 in its long run |
| master weights that leak toward the served ones | -0.031, but +0.006 in the candidate's long run |
| Muon for the embedding and the head; no second whitening of the other matrices | +0.232; +0.078 |
| the shards' preconditioner at 0.3 of its rank; at 2.5 times | +0.020; -0.021, and -0.010 among the mixtures |

The *mixtures* were 103 short runs, each with 23 settings drawn at random. A linear fit to them agreed on the second whitening and the horizon. It also showed that the lower rates and the damping stand in for each other:
with the other changes made, damping cost 0.010, and attention did better at its old rates. We kept the values that had been run together.

## The swarm's choices

| after 36 turnarounds of a short run | with `bold` | with the candidate |
| --- | --- | --- |
| deltas × 2; × 4; exact, after 24 | -0.038; -0.066; -0.104 | -0.038 |
| pushes × 2; × 0.5 | -0.043; +0.065 | -0.021 after 24; +0.040 |
| a whole push in every second step | +0.052 | +0.067 after 24, where half a push in each has +0.051 |
| exact pushes and deltas; those without delay | -0.146; -0.208 | |
| a residual of 4 pushes, and not 27 | +0.047 | |
| the trunk hears from 40% of the backward visits | +0.006 after 24 | +0.002, and -0.001 at the end of the long run |
| activations and their gradients in 8 bits | -0.003 | |
| exact rows; no lost visits; no groups, after 24 | -0.015; -0.009; +0.003 | |
| experts that step once in a turnaround, and not twice | +0.063 | |
| **scored with experts that are 12 turnarounds old** | +0.036 | +0.023 |
| no experts at all | +0.079 | |

Experts count for little in so small and young a model, and for 0.25 at the end of the whole `loom`. So the rows on visits, groups and old experts probably understate their cost.

## Why the lasting residual didn't show on real nodes

This is argued, and was not measured there. Its gain here is 0.047 after 36 turnarounds, or 1.2 times. The study's 1.3 came after 400, and the whole `loom` had about 100. That is too little to see beside what else changed
between the two whole runs: slower processors, and a saved loss that was 250 to 300 s behind the served one. In the quarters, on like machines, a version at every step did cost 13% of the time to 2.25.

## Not done

The longest run had 108 turnarounds, and none was wider than 256. The study's `plans/card.txt` is still not run, so a token's worth against a dense model's is not known for this design.
The bound on a save's movement follows the learning rates, so it is 1.7 times as wide for the embedding, and does not use that `steady`'s steps are shorter. Its tests have `bold`.

## Our guesses

We expected the first weights and the momentum to matter, and the rates to be right. It was the other way round. We had also written that results are not sensitive to the second moments' horizon, and they are: at 2 it loses 0.057.
We then thought that `bold` wasted the deltas on faint directions. But `steady` gains as much with eight times the deltas, so more likely those directions are mostly noise, from small batches and pushes of low rank.
