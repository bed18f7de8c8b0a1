# Following the master weights by low-rank deltas

**Decision.** A large shard's served weights follow its master weights by sums of outer products, or by moving the furthest weights, whichever leaves less
error at that step. All shards' deltas may take 300 KB/s, which is what they really took before. An owner keeps its own to 30% of its uplink.

## The problem

After six minutes, the whole `loom`'s saved loss fell in a straight line, by 0.05 bits per byte every three minutes. Learning curves bend. Its deltas could move 133,000 weights a second, of 135 million,
so in the whole half hour the average weight moved less than twice. We infer that the deltas set the pace. Shorter steps would then buy little, since the allowance is by the second.

## The limit

A code at the rate-distortion bound removes 1.39 σ² of squared error for each bit. Moving one weight takes about 17 bits, of which ten say which. Once the largest gaps have been
taken, the rest are spread almost evenly, so a move removes about 3 σ², or 0.18 a bit. The best outer product for a random gap of 128 by 1,024 removes about 1,600 σ² in 2,600 bits, or 0.6 a bit.
It does better on real gaps, which have structure.

## What we tried

The study's toy, with all of the swarm's delays and compression, pushes of rank 8 and 40 turnarounds. Losses are nats a token, of one seed, where two seeds have differed by 0.02.
Bytes are calculated.

| served weights follow by | bytes | words | bytes of a dictionary |
| --- | --- | --- | --- |
| the furthest 2.8% jumping to the master, as before | 1 | 5.130 | 1.722 |
| the same with 6% | 2 | 5.039 | |
| strides of one size, which land beyond the master | 0.7 | 5.130 | 1.779 |
| the same with 6% | 1.3 | 5.008 | 1.717 |
| jumps to where the master will be in three turnarounds | 1 | 5.045 | 1.717 |
| jumps, shared among the vocabulary's shards by their gradients' size | 1 | 5.099 | |
| **four outer products a step** | 1 | **5.033** | **1.693** |
| the same, aiming two turnarounds ahead | 1 | 4.989 | 1.694 |
| jumps of 0.7% | 0.28 | 5.433 | |
| **one outer product a step** | 0.25 | **5.253** | |

So products are worth twice the bytes, and most where bytes are scarcest. In the Rust, a full-size shard with a steady drift under noise, on 1 KB a step, lags its master by 1.7%. With jumps alone
it lags by 3.1%, though those used only 80% as many bytes.

**Our first guess was wrong.** We thought that the harm was delay, which strides that overshoot would remove. At the same number of moves they gained nothing on words, and lost on bytes.
They only save the bits of a move's size, and at the real density that is 30%.

**Aiming ahead is not built.** It gained 0.04 on words and nothing on bytes, and with strides it lost 0.03 to 0.05. It also moves saves further, which holders bound.

**Both forms stay.** Adding a product rounds every weight again, so it gains nothing on a gap of a code or two. Jumps finish the job, and suit vectors.

## Thousands of trainers

Each trainer pulls each delta from the owner, so among 4,000 one shard would fill a slow uplink. Relaying would keep the rate, and add a hop to every delta's delay. We did the simpler thing:
the owner makes smaller deltas, and the served weights lag further. What that costs in loss at that size is not measured.
