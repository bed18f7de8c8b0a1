# Why the stock form started so slowly

**Decision.** `nemotron_h` runs get a bias in the head that the export folds away, a constant part in every embedding, and
convolutions that start as copies of earlier positions. None of these changes what stock programs compute.

[The first study](one-study.md) had the stock form needing 1.1 to 1.25 times the tokens on words. On bytes, which the lab uses, it needed
over twice as many. We took its differences from our own architecture one at a time.

All figures are held-out nats a token from [the study](../docs/internals/study.md)'s toy of width 128, with one seed; `scripts/study/results/early.jsonl` at commit `6b772678` has the curves.
On bytes, halving the tokens costs 0.12. No graphics card could be had, so nothing here is of a real width.

## What was missing

These are on bytes, with a context of 128 and 40 turnarounds.

| | loss |
| --- | --- |
| our architecture | 1.520 |
| without its head's bias | 1.596 |
| without its lagged embedding | 1.597 |
| the stock form, with convolutions for half of its attention | 1.659 |
| that with a lagged embedding; with ALiBi | 1.622; 1.624 |

We had expected positions to be the whole story. The head's bias mattered as much. Our guess is that without one, the first turnarounds go on teaching every matrix how common each token is.

## Getting it back within the stock form

Each row adds to the one above.

| | loss |
| --- | --- |
| taps that start as copies of one earlier position | 1.652 |
| all embeddings start 0.7 higher, and the gates read only that | 1.627 |
| a bias that is multiplied by the channels' mean, and so can be added to the head's rows | 1.549 |
| convolutions' outputs that start at a spread of 1, and not 0.5 | 1.535 |

A true bias gave 1.545 in the third row. With random gates that row had 1.573. These gained nothing: gates three times as wide open, taps that learn five times as fast, a spread of 2, and a convolution in every layer.

## Where it stands

| | ours | stock |
| --- | --- | --- |
| words, 40 turnarounds; the spread is 0.2, since 1 gave 4.609 | 4.578 | 4.567 |
| words, 160 turnarounds | 3.786 | 3.798 |
| the same with experts' inputs half as wide, so half the calls' bytes | | 3.813 |
| words, 40 turnarounds, with the swarm's delays and compression | 5.273 | 5.302 |
| bytes, context 512; with a state of 8 | 1.519 | 1.544; 1.541 |
| words, context 1,024, 80 turnarounds | 4.371 | 4.452 |

So it ties at a short context, and needs about 1.15 times the tokens at `loom`'s.

**A wrong conclusion.** A real Mamba state lost 0.01 to 0.03 at a context of 128 and tied at 512, so we first decided to leave it out. The Rust model, at 1,024, then gained from one.
Short contexts had flattered attention without positions.
