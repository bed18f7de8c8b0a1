# Cheap saves

**Decision.** A large expert's served weights are rounded about as coarsely as they move between saves. Saves aim at a tenth
of a node's time, and not a quarter. That takes saves on the stand-in from 31% of all bytes to 28%. Keeping a large part's holders under a new
owner took them to 19%, but [left every copy on one crowd for minutes](second-reading-of-the-speed-work.md#kept-holders), so "Keep a large part's holders when its owner changes" is reverted.
**We aimed at 15% and at five minutes of unsaved work, and reached neither.**
At the better scale the stand-in made no more tokens for it.

## The roofline

Twenty experts are 58M weights, and each save goes to three others. For 15% of a node's 2.2 MB/s, with a save every 220 s, a
change may take about 3 bits a weight, and on a 10 Mbps link 1.7. It took 6 to 7, which is close to its entropy, so no better
code could help. A normal change of size σ can be sent in *R* bits with an error of σ/2^*R* at best. Rounding at a scale of σ takes
2.2 bits for an error of 0.29σ, which is within 0.4 bits of that bound.

## Coarser weights

`codecs/resolution.rs` has the rule. The example `save_size` trains 16 experts of 131,072 weights on a dictionary, with a step for
every 10 s and a save every 200 s, for 1,800 s. The loss is the mean over nine saves, against the same seed with 8 bits. Single
samples differ by up to 0.02.

| the scale: over the distance moved; at most, over the matrix's size | bits a weight, first and last save | saved loss, bits a byte |
| --- | --- | --- |
| 8 bits | 7.2, 5.9 | |
| 1; 0.25 | 3.9, 3.0 | +0.007, +0.001 |
| **2; 0.5** | **2.9, 2.1** | **+0.009, +0.004** |
| 4; 1 | 2.1, 1.4 | +0.029 |

With steps of 3 s and saves every 30 s, as in `full-size`, the first three minutes took 2.2 bits in place of 6.4, and the loss was
0.014 worse, on one seed. So one bit a weight is too dear, and two cost perhaps 3% more steps. **A node with one expert pays that
too, though it could afford finer saves.** We haven't measured the loss at full size, or on real processes.

Holders' bound on a large expert's movement now allows 0.29 of its size for rounding, where it allowed 0.03.

Coding small numbers in pairs gains only 1%: 2.53 bits against 2.57.

## Fewer bytes

Each row is one run of the stand-in, on seed 1 for 600 s with the same measurements. Every promise held. Rows marked * also have
other changes of the same day, one of them to placement, so compare those with each other. Differences in tokens of under a tenth are noise.

| K = 16 | `StoreCopies`, MB; share | useful tokens/s from 240 s | forward rows timed out | unsaved age p99, s: all; experts |
| --- | --- | --- | --- | --- |
| before | 319; 31% | 12.0 | 12.6% | 494; 561 |
| coarser weights | 291; 30% | 12.4 | 12.3% | 328; 344 |
| and saves take 8% of the time | 251; 27% | 13.3 | 12.0% | 347; 480 |
| * coarser weights, and a tenth of the time | 272; 28% | 15.0 | 10.9% | 344; 576 |
| * and holders kept while they are partners, and a longer wait for the last | 272; 28% | 14.9 | 11.3% | 343; 528 |
| * coarser weights, and holders kept under a new owner | 213; 23% | 15.2 | 11.0% | 263; 408 |
| * **and a tenth of the time** | **160; 19%** | **17.0** | **9.5%** | **272; 400** |
| **K = 8** | | | | |
| before | 1,279; 33% | 17.0 | 9.9% | 433; 544 |
| * **all three** | **652; 20%** | **17.1** | **9.2%** | **327; 488** |

A shard's work waited 14 or 15 s at the median in every run, and 27 to 50 s at p99, so we left shards' schedule alone.

**Deltas of a third the size saved only 9% of the bytes.** The rule spent some of the gain on saving more often, but most of the bytes
were whole checkpoints for new holders. We guessed that the order of partners was changing, or that a slow fourth holder was being
dropped and then sent everything. Mending both changed nothing ("Wait no longer for a large delta's last holder" takes the second out; the last
rows were run with it). The history showed the cause: **an expert had a new owner at nearly every save,** and each heir sent it to its own partners.

There are still four copies, so a crash of random members is as likely to take all of them as it was. But an heir may share an
address with a kept holder, or all four may be of one crowd, for up to seven saves. That is why holders are no longer kept, and the rows with them are not today's figures.

## More of the link doesn't reach 85 s

We let saves take six tenths of a node's time, where they take one. In `known_bug_full_size_experts_are_saved_within_85_s`, 128 parts stalled either way.

## Left to do

- **Experts should move far less often.** Each move costs two or three whole checkpoints, and the optimizer's state. We didn't trace why they move.
- A budget from the owner, so that a node with few experts keeps all eight bits.
- Serving fine weights between saves, and coarse ones only in the version that is saved. The saved model would have the same noise.
- Holders that forward a copy would spare a slow owner's uplink, though not the swarm's bytes.
