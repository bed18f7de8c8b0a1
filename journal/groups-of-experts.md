# Groups of experts

**Decision.** A token's eight experts at a site should be within **two groups**, of 16 where the swarm is small enough for that, and of 4
among thousands. Rows keep their bits, and each expert's own bias does the balancing. A new `loom` gets
them (`architecture.groups`), and [is called by sums](sums-for-groups.md).

## The problem

A token makes 32 visits, and links limit a member to 316 tokens a second. If a group lives on one host, a token's row goes there once and one
weighted sum comes back, so two groups are a quarter of the bytes. But the gate has less choice, and rounding averages over two replies and not eight.

## Learning, at equal bytes of rows

Loss, and worth against eight free experts, which is how many times as soon a design reaches its loss. All have a lasting residual and
the real wire. Each is one seed, and seeds differ by about 0.01. [The study](../docs/internals/study.md) describes the runs.

| | tokens | H200, width 128 | processor, width 64 | `toy`, on a shared machine |
| --- | --- | --- | --- | --- |
| any 8 experts | 1 × | 3.022, 1 | 3.059, 1 | 3.648, 1 |
| 4 groups of 2 | 2 × | | 2.960, 1.27 | |
| 4 groups of 4 | 2 × | | 2.941, 1.34 | 3.492, 1.37 |
| 4 groups of 16 | 2 × | 2.894, 1.34 | 2.922, 1.40 | 3.484, 1.39 |
| 2 groups of 4 | 4 × | | 2.894, 1.50 | 3.415, 1.65 |
| 2 groups of 8 | 4 × | | | 3.384, 1.76 |
| **2 groups of 16** | 4 × | **2.844, 1.51** | **2.838, 1.72** | **3.367, 1.85** |
| 1 group of 16 | 8 × | 2.941, 1.20 | | |
| any 2 experts, a quarter of the active weights | 4 × | 2.829, 1.57 | 2.835, 1.74 | |
| any 8 experts, with four times the bytes | 4 × | 2.797, 1.71 | | |

- Two groups beat four at every size that ran. Two groups of 4 even beat four of 16.
- Groups of 8 are worth 0.95 of groups of 16, and groups of 4 are worth 0.87 to 0.89. With 4, the token must use all of both groups, so the gate really chooses two large experts.
  The processor's sites have only 256 experts, so their 16 groups of 16 are fewer than `loom`'s 64.
- **These gains need the tokens.** At equal tokens, two groups of 16 are worth 0.88 of free experts. If cores hold a member to twice
  its tokens, two groups only save bytes: the toy then gave 3.509, against 3.484 for four groups.
- The gain grew with the run: four groups of 16 had 1.34 at 400 turnarounds, and 1.57 at 1,600.
- Plain top-2 ties, but `loom` must keep its active weights.

## The wire

In the `toy`, with two groups of 16, whose loss is 3.367.

| change | bytes of rows | loss | worth |
| --- | --- | --- | --- |
| 4, 4, 3 and 2 bits, in place of 3, 3, 2 and 1 | 1.44 × | 3.342 | 1.07 |
| 4 bits for the sum alone | 1.11 × | 3.368 | 0.99 |
| no number for each expert, going backward | | 3.376 | 0.98 |
| a trainer waits for only a random 40% of the backward replies | | 3.381 | 0.96 |

We expected a sum to need more bits. It doesn't: those bytes would give 1.19 as tokens.
Without the experts' numbers the gate learns only which group to choose, which cost too little to see in so short a run. We would
still send them. They are a few bytes beside 288, and without them the gradient is not the model's.

## Scoring and balance

There is no choice of score. `transformers` and llama.cpp both rank a group by **the sum of its two best** biased sigmoids, and then
take the best experts within the best groups. Groups are runs of consecutive experts. They need at least two experts in a group, and
llama.cpp refuses a model that may use all of its groups. With groups of 16, a visit carries any number of the eight, even none.

Over a run's last tenth, each expert's own bias kept its rows within 1.03 of the mean, and the busiest group's visits within 1.07.
A second term, against each group's visits, gave 1.06 and 1.05 at the same loss, so it isn't needed. Only the toy measured this, with a bias that trainers hear of at once.

## The search

A group's two best experts have a mean that is no higher than its best, so the branch and bound's limit for an expert also holds for
a group. The search is the same down to the last axis, where it offers groups in place of experts. A group with one expert alive counts
the lowest possible score for its second. A token gets fewer than `top_k` experts if its groups have fewer alive.

Tests compare it with an exhaustive search, with experts missing. Another trains a run with groups on three nodes, whose export gives our
logits in `transformers` and in llama.cpp, to 1e-4. We did not time the search.
