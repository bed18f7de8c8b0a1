# Rounds a step

**The problem.** If each layer waits for its experts, a step of `loom` is 32 waits of over a second. If several layers call theirs together and
take the replies afterwards, it is faster, but those layers can't build on each other's experts. Our first toy found that this cost nothing at
width 64 and 8 layers. Is that still so for a deeper, wider model?

The [study](optimizer.md) with 16 layers of width 128, 64 experts, and 16 trainers of 256 tokens. **Every run was given the same 3 s a step**, so
that only the quality of a step is compared: about 240 steps, and a million tokens. Held-out bits a byte, one run each:

| rounds | 40 steps | 120 | 240 | steps to 2.75 | a real step would take about |
| --- | --- | --- | --- | --- | --- |
| 16 | 2.809 | 2.491 | 2.315 | 53 | 42 s |
| 4 | 2.668 | 2.345 | 2.217 | 32 | 10 s |
| 1 | 2.587 | 2.333 | 2.227 | 23 | 2.6 s |

One round learns fastest at first, even step for step. Four have caught up by the end, and were gaining. Sixteen are worst, which we did not expect. Part of
that may be unfair to them: the rates were chosen with one round, and an expert in a late round gets its gradients back sooner, so it moves further in a step.

**`tiny` has 1 round, and `loom` 4.** For any run that we can afford, 1 would be better for `loom` too. But a million tokens is too few for depth to be of much
use, the trend is toward more rounds, and the setting can't be changed once a run has begun. So 4 is a hedge and not a measured optimum. We wrote
a larger check in PyTorch (width 512, 33 million tokens; `crates/model/examples/rounds.py` at `ddf468b`), had no card to run it on, and removed it untested. An organiser
should run something like it before committing thousands of volunteers.
