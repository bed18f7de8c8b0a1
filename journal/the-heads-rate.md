# The head's rate, at `loom`'s width

**Decision.** A wide model keeps the cap of 0.6 on all of its rates. We tried halving only the head's, with the rest at their full values. In a model of width 1,024 with four layers that won by 0.07 bits a byte.
**On 200 real members it was no better, and probably a little worse,** so we took it out. The commit "Lower only the head's rate in a wide model" has it.

## The problem

`steady` was [tuned at a width of 256](the-recipe-at-width.md). On real nodes, all rates at 0.6 [led by 0.23 bits at first, and ended 0.014 behind](the-loom-with-quick-saves.md#the-rates). We suspected that only one rate was too high.

Each rate is divided by the root of its matrix's columns, which suits Muon's steps. But a row of the head moves along the inputs that it should answer to. So its logit changes by the rate times the width, and the same number is twice as strong at 1,024 as at 256.
At 256, twice the head's rate had cost 0.25 bits after 12 turnarounds.

## How it was measured

**All but the last test ran on a processor.** The program is [that of the `steady` recipe](the-recipe-at-width.md#how-it-was-measured), with the nodes' shards, delays, pushes and deltas. The commit "Keep the program that chose the head's rate" has it.
Products in bfloat16 were nearly six times as quick on our EPYC, which let it run at the real width.

Unless a row says otherwise, the model has four layers, 2 sites of 32 experts, 8,192 tokens and a context of 256. A turnaround has 16,384 tokens, where 200 members make 250,000 or more.
Each figure is one run, in held-out bits a byte of the served weights. Seeds differed by 0.006 in the earlier study. [`head.jsonl`](../scripts/study/results/head.jsonl) has every run.

| after 6; 12; 24 turnarounds of 180 | width 256 | 512 | 1,024 |
| --- | --- | --- | --- |
| the rates of width 256 | 2.976; 2.737; 2.453 | | 3.172; 2.804; 2.445 |
| all of them lower: by 0.6, 0.77 and 0.6 | 2.907; 2.723; 2.473 | 2.939; 2.724; 2.427 | 2.873; 2.686; 2.416 |
| **the head's alone:** by 0.5, 0.71 and 0.5 | 2.896; 2.694; 2.449 | 2.888; 2.671; **2.381** | 2.847; 2.637; **2.347** |

At 256 and 1,024 the second row multiplies the decay with age by 0.6, which is up to a tenth lower than the cap that nodes had. The long runs have the cap itself.

| width 1,024, with 8,192 tokens in each of 96 turnarounds, and a decay to the end | 12 | 24 | 48 | 72 | 96 |
| --- | --- | --- | --- | --- | --- |
| all rates capped at 0.6 | 2.782 | 2.554 | 2.280 | 2.152 | 2.102 |
| the head's at a half | 2.729 | 2.480 | 2.246 | 2.135 | **2.092** |

**The lead shrinks,** and at the end is little more than noise. From 355 turnarounds on, the two differ only in the head's rate. No run was that long, and the head's old rate had no long run at this width.

## Depth and batch pull in opposite directions

| width 256 | change | gain |
| --- | --- | --- |
| 16 layers, as `loom` has, after 36 turnarounds | the hidden matrices' rates × 0.6 | 0.018 |
| four times the tokens, after 24 | those and the experts' × 1.5 | 0.011 |

`loom` has both the depth and the batch, and we took them to cancel.

## On real nodes

Two short runs of the whole `loom` had 200 members each.

| | saved loss after 161 s; 248 s | served loss after 6.15 million tokens | served shards' lag, p99 |
| --- | --- | --- | --- |
| all rates capped at 0.6 | about 2.25; 2.025 | about 1.86 | 51% |
| the head's at a half, and the rest full | 2.270; 2.057 | 1.905 | 70% |

**The comparison is confounded:** the runs decayed their rates toward different ends, of 440 and 300 s. But it shows none of the gain, and it agrees with the model of 16 layers.
The head's rate hardly changed, from 0.6 to 0.5, so this tested the others' rise. Which of them is too high is not known. The embedding's and the experts' were never tried apart from the hidden matrices' at this depth.

## What else we tried

A loss is positive.

| width 1,024, against the head's rate at a half | after 24 turnarounds |
| --- | --- |
| the head's rate at a quarter | +0.030 |
| its full rate, with a second whitening that only shortens steps along strong directions | +0.022 |
| at 0.375, with the other matrices' rates × 0.6; with the embedding's × 2 | +0.054; +0.038 |

| width 256 | after 24 turnarounds |
| --- | --- |
| experts that step once in a turnaround, and not twice | +0.017 |
| with four times the tokens: 0.4 of the momentum's horizon; no lead | +0.029; +0.026 |
| the same: twice the pushes; **twice the deltas** | -0.034; **-0.060** |

Twice the deltas reach a loss in 20 turnarounds that took 24. On real nodes 1.8 times the deltas [displaced a quarter of the tokens](the-loom-with-quick-saves.md#the-short-runs), so we left them. The fewer turnarounds a run has for its tokens, the likelier they are to pay.

**Helping attention to look nearby gained nothing that lasted.** It has no positions, and the earlier study's context was only 256. These have a context of 1,024, a width of 128 and 32,768 tokens in a turnaround.

| | 20 turnarounds | 40 | 60 |
| --- | --- | --- | --- |
| as it is | 2.712 | 2.423 | 2.283 |
| windows of 128 for 20 turnarounds | 2.690 | 2.414 | 2.283 |
| windows that grow from 32, over 30 turnarounds | 2.700 | 2.416 | 2.279 |
| ALiBi that fades over 30 turnarounds | 2.700 | 2.417 | 2.285 |

A head's bias that starts from the tokens' counts was [tried before](first-weights.md), and so were a warm-up and the first weights' sizes.

## Our guesses

That the head's rate must fall with the width held in every run. That the others needn't was drawn from models of four layers, and we trusted it over the one run that had `loom`'s depth. A model for tuning needs the real depth as well as the width.
We expected more from short windows, and thought that a large batch would want a shorter momentum. Both of those were wrong too.
