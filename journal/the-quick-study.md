# The quick study, and what each of the swarm's taxes costs

**Decision.** [`scripts/study`](../docs/internals/study.md) is now fused kernels, for a card and for a processor. It replaces
[the PyTorch study](one-study.md), which took up to half an hour for a toy and never ran on a card.

**Result.** The experts earn their keep. But one of the swarm's tokens is worth 0.26 of a dense model's in the longest run, and less the
longer the run. Most of that is the pushes' residual, which was cleared every four pushes. Kept for 32, a token is worth 0.84.

## The problem

The old study could not tell experts from a dense model in 1.3M tokens, and put the swarm's taxes at 2.2 to 2.8 times. We needed runs a
hundred times as long, and many of them, from a card that we had for minutes at a time. So a whole turnaround is one CUDA graph, with no
autograd, and several runs share the card. That made about 50 runs in ten minutes.

## On an H200

Width 128, 2.8M active weights, and 65,536 tokens in a turnaround from 64 trainers. Losses are in nats. Three pairs of seeds differed by
0.006, 0.013 and 0.023, and all else is one seed. The study's first version made these runs.

| turnarounds | 200 | 400 | 800 | 1,600 | 3,200 |
| --- | --- | --- | --- | --- | --- |
| experts, untaxed, at twice the rates | 2.909 | 2.668 | 2.492 | 2.343 | |
| dense, untaxed | 3.083 | 2.793 | 2.596 | 2.458 | 2.371 |
| `product` | 3.635 | 3.177 | 2.904 | 2.714 | 2.588 |
| `product,residual=32` | 3.493 | 3.022 | 2.741 | 2.535 | 2.390 |
| dense with those taxes, at its best rate | | 3.578 | | 2.932 | |

At width 256 and 400 turnarounds, the longer residual gained as much: 2.743 against 2.885.

| each tax alone, in 400 turnarounds | none | pushes | late | deltas | rows' bits | lost rows | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| loss | 2.704 | 2.963 | 2.830 | 2.777 | 2.742 | 2.720 | 3.177 |
| tokens needed | 1 | 2.0 | 1.4 | 1.24 | 1.13 | 1.05 | 3.3 |

| one change to `product` | loss |
| --- | --- |
| the residual is cleared every 8; every 32; never | 3.093; 3.022; 2.999 |
| `lead` of 4 | 3.150 |
| four times the pushes; exact pushes | 2.997; 2.974 |
| four times the deltas | 3.112 |
| half the rates; twice | 3.302; 3.545 |

## Within the bound on staleness

A residual of 32 pushes is 128 versions old if a shard publishes four in a turnaround, and nodes promise 32. So a shard must publish fewer.
These ran on a processor, at width 64 with four sites, for 400 turnarounds. Its optimizer steps four times a turnaround in all of them.

| versions in a turnaround; the residual's pushes | loss | with `lead` |
| --- | --- | --- |
| 4; 4, as it was | 3.313 | |
| 4; 7 | | 3.196 |
| 2; 15 | | 3.094 |
| **1; 30** | **3.063** | **3.045** |
| 4; 32, which breaks the promise | 3.059 | |

In the `toy` with groups, `lead` gave 3.367 against 3.393, which is 1.07 times as soon.

## Designs that lost

Each had the bytes and the time of `product,residual=32`, whose loss was 3.022. Their code is in the commit "Bring in the quick study as it first ran".

| | tokens | loss | worth |
| --- | --- | --- | --- |
| 32 experts on 8 hosts | 1 × | 3.025 | 0.99 |
| half the latent width | 2 × | 3.014 | 1.02 |
| a local feed-forward block beside the experts, at the best of three rates | 1 × | 3.170 | 0.78 |
| seven tokens in eight skip the experts | 8 × | 2.964 | 1.13 |
| those use 4-bit copies, 30 to 60 turnarounds old, which is harsh in so short a run | 8 × | 2.921 | 1.25 |
| for comparison, [two groups of 16](groups-of-experts.md) | 4 × | 2.844 | 1.51 |

## The rewrite

The first version was dense scripts, whose processor kernels needed AVX-512 with bfloat16. We first kept only the Triton kernels, since
one copy is easier to trust, and Triton's interpreter can test them. Then no card could be had, so the processor's came back, in portable C++.
Tests hold the two kinds to each other.

Over 60 turnarounds with all taxes and groups, the two versions' training losses stayed within 0.008 in each sixth: 5.091 and 5.099 at the end.
Letting PyTorch use bfloat16 for the trunk's products made a toy no faster on our Xeon (1.56 s a turnaround, against 1.45), so it is all 32 bits.

## Not run

We asked for a card six times in an hour, and none was free. So `plans/card.txt` has not run, and these are open:

- `kept` on a card, and in a long run. That it reaches 0.84 there too is inferred from the tie above.
- **The final design's worth against dense.** Groups of 16 cost 0.88 at equal tokens, and `lead` gave 1.06 at 400 turnarounds. That puts it
  near 0.78 at 3,200, which is arithmetic and no measurement. The aim is 0.8.
- A width of 512. Its kernels compile for an H200, within its shared memory.

The dense baseline has the owners' optimizer, which works on shards of at most 32 rows. A tuned optimizer for one card may do better.
