# Saves as deltas, and a square-root rule

**Decision.** A save travels as the exact difference from the last one, and whole checkpoints stay on the disks. One rule says when: every 2 √(cost × age) seconds. On `full-size` the
unsaved age fell from 32 to 12 s at the median and from 84 to 45 s at p99, and the time to 2.40 from 84 to 75 s. On `deep` the time to 2.55 fell from 219 to 174 s. The code is `61881e2`.

## The problem

The main number is of the saved model, and the live one had run away from it. Saves were 18% of all bytes, and yet work waited up to 86 s for one, in a run that reached its target in 84. Every save sent whole
parts, three times for an expert and five for a shard. [Sixteen constants](saves.md) decided when, most of them for a run's first minutes.

## What a delta costs

We had guessed 4 or 5 bits a weight for an expert. **It is 6 to 6.7,** of the 8.25 that a whole one takes: early in a run an expert's weights move by about half their size between two saves. It fell to about 5.5 at 150 s, and to between 3.7 and 5 as
a run of 240 s ended. We haven't measured a long run, where steps are smaller. The gain is the trunk's: a shard of 135 KB changes by 8 to 12 KB in 8 s.

Runs of zeros suit a shard, but not an expert, nearly all of whose weights have moved. So a delta in which over a fifth have moved is a Huffman code (DEFLATE without matches). On normal numbers that is within 0.15 bits of the entropy, so
we didn't try an arithmetic code.

Holders rebuild the whole checkpoint, and check it against its digest as before. So a wrong delta can only be refused, and the whole is then sent. Keeping chains of deltas on disk would save writes, but
one bad file would then spoil every later copy. That is an argument; we didn't build it.

A new holder needs the whole while the others need little, so it is always last. A save waits for it as much longer as the difference takes at 1 Mbps. Otherwise it would never get a base.

## The rule

If a save costs *C* and comes every *T*, training loses *C/T* and the saved model is *T*/2 behind. For a horizon *H*, Young's rule gives *T* = √(2*CH*). We don't know the horizon, so we use the age *t*, with *T* = *a*√(*Ct*).
By the time *H* that has cost 2√(*CH*)/*a* and lags by *a*√(*CH*)/2, and the sum is least at *a* = 2. A long run doesn't use this part at all: its interval is set by the 3% or by the aim of 85 s.

Six constants are left: that 2, a round's fixed cost, the floor, the aim, and two bounds on the share. The three lanes are two, and a young part's shorter wait for its fourth copy is gone.

## Runs

Real processes, one run each, scored on 24 KB (8 KB for `deep`). *Before* is `19eec92`. The time to 2.40 is read between samples 20 s apart, so take differences of a few seconds as noise.

| `full-size` | to 2.40, s | tokens/s | saves' share of bytes | unsaved age p50, p99, longest, s |
| --- | --- | --- | --- | --- |
| seed 711, 240 s: before | 84 | 6,796 | 18.2% | 32, 84, 86 |
| **deltas and the rule** | 75 | 7,647 | 13.9% | 12, 45, 71 |
| and transfers get 40% of a full link, not 25% | 76 | 7,246 | 14.5% | 12, 44, 70 |
| and coarse steps as well | 75 | 7,499 | 12.9% | 12, 40, 66 |
| seed 712, 160 s, transfers at 40%: *a* = 2 | 75 | 7,303 | 14.9% | 11, 41, 58 |
| *a* = 1.2 | 76 | 7,039 | 21.8% | 7, 27, 40 |

Most parts are shards, so the median is theirs and the p99 is the experts'. The optimum is flat, as the rule says it should be.

| `deep`, seed 714, 240 s | to 2.55, s | tokens/s | saves' share of bytes | unsaved age p50, p99, longest, s |
| --- | --- | --- | --- | --- |
| before | 219 | 878 | 27.5% | 59, 100, 122 |
| **deltas and the rule** | 174 | 990 | 16.1% | 12, 41, 112 |

The worst trunk gap was longer in both pairs: 141 s against 104 on `full-size`, and 202 against 172 on `deep`. The medians were alike (33 against 38, and 72 against 71), and the worst gap ranged from 89 to 126 s in the other four runs. We haven't looked into it.

**On `home`** (seed 713, 160 s) saves fell from 2.3% of the bytes to 1.1%, and the loss was the same to 0.02 at every sample. Young parts are saved less often than they were, so the median unsaved age rose from 6.5 to 8.8 s, and
the median repair from 6.7 to 8.2 s. At p99 the unsaved age fell from 13.2 to 12.1 s, repair from 15.2 to 14.8 and failover from 12.5 to 11.5.

In the simulator with a tenth of `home`'s nodes training (seeds 811 to 813, 300 s), the median unsaved age fell from 11.1 to 10.4 s and its p99 rose by up to 1.7 s. **Tokens fell by 4 to 20%,** though the loss was within 0.02. We think that the bursts of saves had been what showed those
idle links' speed, from which a trainer sizes its steps. We haven't tested that. With every node training, tokens rose by 5%.

## Tried and dropped

**Coarse steps** (`350cddc`). While an expert moved fast, its groups were given as few as 14 counts in place of 110. Deltas fell to between 3.7 and 5.2 bits, but saves only from 14.5% of the bytes to 12.9%, since the rule spends part of any gain on saving more often.
The time didn't move. In the study the loss at 40 s was 0.004 and 0.010 worse, on two seeds. That was too little gain for a change to what is learnt.

**A larger share for transfers** made no difference to the unsaved age.

**Not built.** Committing at three copies without waiting for the fourth would leave the ledger with three for good. Several rounds of one part at once would leave an owner unsure which checkpoint is the saved one, and so which is the base.

## Slow links, and moves

A node whose link fell to 1 Mbps used to keep its shards until its next rating, a minute later at worst, and then keep its proportion of them. Now 8 s under 2.4 Mbps rates it zero. It sends its holders only deltas, many shards in a round, and the heirs fetch from the holders.
In the story, a node with ten full-size shards is rid of them 24 s after its upload is limited, and no step is lost. When the link itself collapses without warning, the story's node loses its parts in a failover, and is given no shards afterwards.

Links are first rated a minute into a run, and all the moves that followed came at once. Each makes every trainer fetch a whole shard. Moves that are only for a faster link now come one in 10 s, which is 1% of the slowest downlink. We didn't measure that apart.
