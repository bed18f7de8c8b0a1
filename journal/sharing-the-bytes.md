# Sharing the bytes among rows, pushes and deltas

**Decision.** With four times the tokens in the same bytes of rows, **keep pushes and deltas at their present sizes** while links are the limit.
If cores are, give the spare bytes to deltas and pushes about equally. Among thousands, **sum pushes at a few wide relays, which send
the sum nearly exact.** None of this is built, and most of it was measured only in [the study](../docs/internals/study.md)'s `toy`. [A simpler rule](pushes-among-thousands.md) later took the relays' place.

All runs are `toy,kept,group=16`, on a shared machine, with one seed. A second seed of the baseline differed by 0.002, and seeds of other studies by about 0.01.

## What a byte teaches

In a turnaround, a member of 200 sends 9.4 MB of rows, 4.2 MB of pushes and 3.6 MB of deltas, by calculation. If worth grows as a power
of each kind's bytes, the best shares are in proportion to those powers.

| change | loss | worth | power | on an H200, with a quarter of the tokens and no groups |
| --- | --- | --- | --- | --- |
| none | 3.367 | 1 | | |
| half the tokens | 3.509 | 0.72 | 0.47 | 1.40 for twice |
| three times the deltas | 3.307 | 1.17 | 0.14 | 1.17 for four times |
| three times the pushes | 3.312 | 1.15 | 0.13 | 1.13 for four times |
| a quarter of the pushes, among 256 trainers | 3.529 | 0.68 | 0.27 | 0.77 |
| rows with 1.44 times the bits | 3.342 | 1.07 | 0.18 | |
| pushes' long factor at 1 bit and not 3, with more rank | 3.420 | 0.87 | | |

At the present size the power of pushes is about 0.2, between its two rows. We take that of deltas to be the same. With 0.47 for tokens,
that gives **54% to rows, and 23% each to pushes and deltas.** They now have 55, 24 and 21%. We had guessed that more tokens would call for richer pushes.

## Many trainers

A shard's owner takes at most 4 MB in a turnaround, so among 4,000 a push shrinks to a fifth. Here 256 trainers share the tokens that 32 had.
A *unit* is the bytes of one of today's pushes.

| | a trainer sends | an owner gets | loss | worth |
| --- | --- | --- | --- | --- |
| 32 trainers | 1 | 32 | 3.367 | 1 |
| 256 trainers, with no limit at the owner | 1 | 256 | 3.370 | 0.99 |
| smaller pushes, as now | 0.25 | 64 | 3.529 | 0.68 |
| a whole push to each shard in every fourth turnaround | 0.25 | 64 | 3.535 | 0.68 |
| relays sum 4 pushes, and send one unit | 1 | 64 | 3.514 | 0.71 |
| **relays sum 64 pushes, and send 11 units** | 1 | **44** | **3.390** | **0.94** |

- **What counts is each sender's rank, and not the number of senders.** Eight times the trainers gained nothing at equal tokens, and lost nothing.
- **Richer pushes to fewer shards gain nothing.** The residual already carries what a thin push leaves out.
- **A narrow relay gains nothing either,** which surprised us. It compresses a second time, as harshly as the first, and the two residuals must
  share the 32 versions: 13 turnarounds each.
- **A wide relay recovers nearly all: 1.38 times.** Its push has about half of the shard's rank, so its residual can be short, and trainers
  keep 24 turnarounds. Its tick of delay is included.

Relays need trainers to send whole pushes again, which is four times the bytes, and the relays to receive them. That is the load of a swarm of 200.
We did not part the two residuals' share of the narrow relay's loss from its rank's.

## Limits

The toy's shards are 32 by 64, with pushes of rank 1.4, and each of its 256 trainers has only 64 tokens in a push. A real swarm of thousands has more
tokens too. Runs are 250 turnarounds, and the residual's gain is known to grow with the run. A relay that lies is not modelled.
`plans/card.txt` has the same runs with 1,024 trainers.
