# What a token of today's design is worth

**Finding.** In a toy on a processor, after 3,200 turnarounds, a token of today's design is worth **0.35** of a dense model's. One of rc.4's design is worth **0.11** there. The aim is 0.8, so this measurement misses it.

The aim was set at [the study's](../docs/internals/study.md) default size on an H200, where rc.4's design had 0.26. **Today's design has not run at that size,** since we could get no graphics card.
The toy's gain of 3.2 times would put it near 0.8 there. That is arithmetic across two sizes, and no measurement.

## The runs

They used the study's processor kernels, each on one EPYC core, for up to 50 minutes. The model is `toy,hidden=256`: a width of 64, two sites of 256 experts, and about the dense model's active weights.
Every run has 16,384 tokens in a turnaround, so the longest has 52 million, none of them repeated. Each figure is one seed, in held-out nats a token. [`worth.jsonl`](../scripts/study/results/worth.jsonl) has them all.

`today` has two groups of 16 at a site, rows of 3, 3, 2 and 1 bits, a residual of 27 pushes, one version in a turnaround, the lead by lag and the `steady` recipe.
It loses 3.5% of its visits, as real nodes do going forward, where `product` loses 10%. Its trunk hears from two fifths of the backward visits. The dense model has `bold`, which was the better recipe for it.

| loss, and worth against `dense` | 200 turnarounds | 400 | 800 | 1,600 | 3,200 |
| --- | --- | --- | --- | --- | --- |
| `dense` | 3.106 | 2.918 | 2.787 | 2.686 | 2.616 |
| experts, `untaxed` | | | 2.743; 1.32 | | |
| `product`, which is rc.4's design | | | 3.169; 0.21, extrapolated | | 2.958; 0.11 |
| **`today`** | | | 2.993; 0.37 | | **2.735; 0.35** |

Today's worth hardly falls with the run's length, while the old design's halves. These are equal tokens, so groups get no credit for needing a quarter of the rows' bytes.

## What stands in the way

| one change to `today`, in 800 turnarounds | loss | worth |
| --- | --- | --- |
| none | 2.993 | 0.37 |
| exact deltas | 2.958 | 0.42 |
| no groups | 2.962 | 0.42 |
| exact rows | 2.968 | 0.41 |
| the trunk waits for every backward reply | 2.968 | 0.41 |
| exact pushes | 2.976 | 0.39 |
| the `bold` recipe | 2.989 | 0.37 |
| twice the embedding's and the head's rates | 3.065 | 0.29 |

**No one compression is the large loss any more.** The first five changes gain 0.13 in all, of the 0.25 between `today` and `untaxed`. We take most of the rest for the gradients' delay, which we did not run by itself here. It cost 0.13 on the H200.

The toy is also harsher than the default size. Its experts gain 1.3 times without taxes, where those gained 1.6, and rc.4's design is worth less than half as much in it.

**`steady` shows no gain in this long run.** It ties with `bold` under the taxes, and loses in the dense model: 2.825 against 2.787 after 800 turnarounds. It was [chosen](the-recipe-at-width.md) at four times this width, in runs of 108 turnarounds at most.
Whether its gain lasts for a month at `loom`'s width is not known. `plans/card.txt` has both recipes for 3,200 turnarounds.
