# Keeping the residual

**Decision.** Three changes, none of which costs a byte:

1. A large matrix of the trunk publishes a version once in a turnaround, and not at each of its optimizer's four steps.
2. So a trainer keeps its error feedback's residual for 27 versions. It was 16, which was a seventh of the time.
3. Deltas aim ahead of the master weights by as much as they lag, and by four turnarounds at most.

On real nodes with a toy model, the saved loss that a run of 1,500 s used to end at came after about 1,170 s. That gain is from the first two. The third's is within our noise.

## The problem

A push is of a low rank, and the rest of the gradient waits in a residual for later pushes. Promise 4 counts that residual as stale, so [it was cleared after 16 versions](bugs/late-gradients.md).
With four versions in a turnaround, that was four pushes. The head has three or four turnarounds in a trainer's step, so its residual hardly lasted for two. A push of rank 8 needs 16 to cover a shard of rank 128.

[The study](../docs/internals/study.md) found this to be the largest loss of learning: 1.3 times the tokens in 400 turnarounds, and 2.4 times in 3,200. We kept the promise as it is, and made versions rarer.

## The design

- **A version is still one set of weights.** Between versions only the master weights and the optimizer's state move. The served weights, their hash and the checkpoint stand still, and so does the age in it.
  A `step` line lists the gradients of all the steps since the last. A version comes on time even if no more gradients do, and a handover forces one. A crash loses what was unpublished, with what was unsaved.
- **The interval** is the median trainer's time between pushes, kept between one turnaround and two. Trainers with several steps in flight then have more than 27 pushes in a residual, and the head has 17 or more.
  Deltas have the same bytes a second, so each is four times as rich, and may have 256 products where it had 64.
- **Learning rates are as they were.** A step's share of a turnaround came from gradients' staleness in versions. It now comes from the optimizer's steps since their pulls.
- **Trainers clear in turn,** each at its own phase of the 27 for each shard. One whose last push was `s` versions late carries nothing older than `30 - 2s`.
- **The judge sees residuals,** which it didn't before. A trainer records the oldest version in each push, and that must pass as the forward version must.
- **The defences that count versions** multiply by four for these shards, so that they cover the same time as before.
- **Small shards and Python's shared parameters** are pushed whole. They still publish at every step, keep a residual for 16 versions at most, and have no lead. All of `tiny` is such shards.

**Lead.** The optimizer keeps an EMA of its velocity over one turnaround. A delta that closes a share `s` of the gap leaves a steady drift `(1 - s) / s` deltas behind, and the owner measures `s` as it fits each one.

## The runs

These are real nodes in `lab sim`, so the busy machine didn't affect them. Eight trainers on links of 5 to 6 Mbps and 100 to 1,000 ms trained a `nemotron_h` of width 96, 2 layers, 2 rounds and a context of 128, on 8 MB of GCIDE.
A step took 4.5 s, with two in flight, under the rate control of 1.0.0-rc.4. **Scarce** gives it about `loom`'s share of a shard's rank: 14 KB for a push, and 3.6 KB/s of deltas. **Ample** is what the product gives so small a model.
The commit "Try ways to keep the pushes' residual, with settings from the environment" has those settings, and every option below but the lead by lag.

Each figure is one run, in bits a byte of the saved model. We take a difference under 0.015 for noise, by how much the curves cross. Scarce runs made as many tokens as each other, within 5%, except where marked. The ample run from before made 5 to 8% fewer than the others.

| scarce, 1,500 s, seed 2 | 300 s | 600 | 900 | 1,200 | 1,500 | reached 2.134 after |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2.555 | 2.370 | 2.237 | 2.175 | 2.134 | 1,500 s |
| rarer versions, and the residual kept | 2.510 | 2.345 | 2.197 | 2.129 | 2.094 | 1,170 |
| that, and lead by lag | 2.535 | 2.333 | 2.198 | 2.121 | 2.094 | 1,140 |

| 600 s, seed 1 | scarce: 120 s | 600 | ample: 120 s | 600 |
| --- | --- | --- | --- | --- |
| before | 2.834 | 2.385 | 2.734 | 2.292 |
| rarer versions, and the residual kept | 2.808 | 2.356 | 2.732 | 2.288 |
| that, and **lead by lag** | 2.781 | 2.348 | 2.736 | 2.296 |
| a fixed lead of 4 | 2.809 | 2.332 | 2.758 | 2.300 |
| of 8 | 2.833 | 2.337 | | |
| of 2, which made 14% fewer tokens | 2.842 | 2.378 | | |
| lead 4, and a version in two turnarounds | 2.792 | 2.334 | | |
| lead 4, and a residual that doesn't decay | 2.808 | 2.330 | | |
| lead 4, and pushes' long factor at 1 bit; at 2, which made 17% fewer tokens | 2.863; 2.827 | 2.439; 2.398 | | |

`full-size`, cut to six nodes, four trainers and small experts, has the product's own bytes and the real width. It was at 2.849, 2.523 and 2.364 after 40, 80 and 120 s before, and at 2.846, 2.520 and 2.322 after. At 20 s it was behind: 4.67 against 4.35.

These runs of the lead by lag counted the lag in versions. The product converts it to turnarounds, which matters only where a version takes two.

In the stand-in for 200 members, the median version took 7.9 s, with steps of 16 s and two in flight. A residual lasted for up to 42 pushes, and no push was refused as stale. In the long run above, 1 to 4 were.

## What we learned

- **We first built the study's fixed lead of 4, and it overshoots where deltas keep up.** With ample deltas the served weights lay 44% from the master weights at p99, against 1%, the first minute was slower (3.088 against 3.013),
  and a save went a third beyond what holders believe. Where deltas are scarce it may be a little better than the lead by lag, which we can't tell from one run.
- **Lead makes trainers doubt a few more answers.** In the long runs it was 66 against 43 without, and with ample deltas 12 against none, among tens of thousands of pulls. Nobody was accused.
- **The gain is smaller than the study's.** This toy's trainers had two steps in flight, so they already kept eight pushes, from which the study gains 1.2 times. We expect more with one step in flight, and haven't measured it.
- **Waiting two turnarounds cost nothing,** even for all shards. That is why the head may.
- **Fewer bits for a push's long factor lost,** though [they had won](few-late-steps.md) while residuals were short. The toy's shards are nearly square, so the rank hardly rose for them, and `loom`'s might still gain.

## Why served weights lie far from the master weights

In the whole `loom` they lay 16% away at the median and 88% at p99. It is the deltas' bytes: a fifth of a bit for each weight in a turnaround, for updates that have full rank. The toy has 9.5% and 70% with scarce deltas, and 0.7% and 2% with ample ones.
The figure is a plain distance, while deltas go first where the loss is sensitive, so it overstates the harm. With these changes it is 7.8% and 53%. Ample deltas and pushes together would gain the toy a further 0.05 bits, for 2.6 times the trunk's bytes.

Lead mends the lag along a drift, and adds to the plain distance. In a test with a steady gradient, it took the served weights from 3.6 turnarounds behind to 0.1 ahead. In one with mostly noise, it raised the distance from under 2% to 2.3%.

## Not known

No run had words, `loom`'s depth or more than eight trainers. `home` and `hot` were not run again: their shards are all small, so only the time at which a trainer clears a residual has changed.
