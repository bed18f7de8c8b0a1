# Planning a run

**Decision.** `hivemesh plan` is a roofline. Each node makes as many tokens as its link's narrower direction or its processor allows, after what deltas, saves and optimizers take.
It answers in 14 ms. **Its constants were fitted to the runs below, so they don't test it.**

## The problem

An organiser had presets of 4M and 12B weights, and found sizes between them by trial. [The old forecast](the-forecast.md) modelled the code's rules in Python. It took minutes,
and predicted nearly three times the whole `loom`'s rate. [The stand-in](the-stand-in.md) is nearer, but takes ten minutes, and isn't in the release.

## The constants

Arithmetic is from `hivemesh bench` on a quiet EPYC core, scaled by the number of weights. The shares of link and cores, the wire's overhead and the bytes of saves are from
[a hundred real nodes](a-quarter-of-the-loom.md).

| useful tokens/s a node | measured | forecast |
| --- | --- | --- |
| the stand-in for 200 nodes of two cores | 86, 72, 92 | 73 |
| with three cores | 94, 75, 109 | 84 |
| 100 real nodes of three cores, against the forecast for 200 with as many experts each | 83 | 84 |
| the stand-in for 1,000 nodes of two cores, with earlier code that made 68 among 200 | 53 | 74 |
| `tiny` on 64 real nodes of 1.0.0-rc.1 | 1,365 | 1,616 |

The first version had no cost for a message. It forecast a third more for each node among 1,000 than among 200, since each has fewer experts to save. But a round then goes to five times as many hosts, in messages that are mostly overhead.
Even now it is level where the stand-in falls by a fifth, so it probably flatters thousands.
It still ignores the trainers' limit on their rate of messages, which holds `tiny` back among thousands, and relays. The table is of the roofline alone, before [its correction for large swarms](bug-forecast-too-high.md).

## Which model

The best loss by a scaling law would always be the largest model that fits, for a given number of tokens, and the law doesn't reach down to `tiny`. So the rule is plain: the largest that fits and reads
20 tokens for each active weight. `small` and `medium` are `loom` narrowed, about a factor of ten apart. They train and export, but their shapes were not tuned.

## Against one card

The law has a closed form for the least arithmetic that matches a loss. With the swarm's tokens worth 0.4, and no credit for sparsity beyond 32, a month of 4,000 volunteers is about eight weeks of one RTX 4090.
A month of 200 is under six days. `plan` says so in words.
