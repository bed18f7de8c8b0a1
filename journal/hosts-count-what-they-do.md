# Hosts count what they do

**Finding.** Hosts took themselves for full with a third of their cores in use. With that mended, and with three whole cores each, members made **187 tokens/s, where they made 115.**
The saved loss fell 1.24 times as soon, though that run had another schedule of rates.
**Decision.** A host counts the time that its batches took, and adds only the work that it refused. Members with narrow links still host little.

## The problem

[Among 200 real members](the-loom-with-quick-saves.md), hosts' processors spaced 47% of the steps, although a host's calls took only 0.7 of its three cores.
A host counted each call as if it read its experts' weights alone. But about two calls share a batch, and reading is two thirds of a lone call's cost.

## The questions, as written before the runs

A short run of the whole `loom` has hosts that count the time that their batches really took. It has two members on each machine of seven cores, so that each has its three.

1. What does a member make, and what spaces its steps then? *Our guess:* 165 tokens/s, and its own processor.
2. Do those tokens bring the saved loss down sooner, or do longer steps eat the gain? *Our guess:* it passes 1.85 at 370 s, where that took 454.

## What it gave

The run lasted 440 s, on 100 machines for members, with the four slowest of 104 left out. It was not void, and broke no promise. [Its table](../docs/results/whole-loom-allowance-1601.txt) is in `docs/results`.

| one run each | before, with three members on eight cores | after, with two on seven |
| --- | --- | --- |
| useful tokens/s a member | 115 | **187** |
| steps that were spaced by hosts' processors; by the trainer's own; by its link | 47; 31; 15% | **0;** 30; 57% |
| a step; its arithmetic, s | 11.3; 4.1 | 9.8; 2.2 |
| a step's processor time, s | 3.4 | 2.2 |
| a member's processor time for a token, ms | 15 | 10 |
| the saved loss was 1.85 after, s | 454 | **365** |
| served shards' lag behind their optimizers | about 10% | 18% |
| the share of its rows that the worst host learned from | 76%, in 31 minutes | 74.7%, in 7 |

**The two gains were not measured apart.** The same arithmetic took a third less processor time on the less crowded machines. By the old count, a host of two groups would then have been full at about 170 tokens/s,
which is arithmetic and not a measurement. So most of the gain in this run is the machines', and the mended count is what lets it go further.

**The losses can't be compared closely either.** We shortened the run by its `train_s`, and forgot that the rates decay to the end of that time. So this run's rates were near zero at 440 s, where the
long run's had three quarters left. Before we saw that, we had concluded that tokens now return only their cube root, where [the study](sharing-the-bytes.md) says the power is 0.47. This run doesn't show that.

## What we left alone

- **Narrow members as hosts.** We had blamed the rate on their hosting so little. But 256 groups on 200 members leave over a quarter of the hosts with two groups in any case, and those set the allowance.
  In this run the narrow members made the most tokens, 233 a second, since their cores were free.
- **Shorter forward rounds.** Round trips reach 1 s, and a round takes 1.26. Ending it with nine tenths of its rows would take about 7% off a step, but the worst host is already at its bound of three quarters.

## Our guesses

- **First: low** for the rate, and wrong about the limit, which is now mostly the trainer's link.
- **Second: near,** but it was not a fair test.
