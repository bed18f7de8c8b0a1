# The export got worse in a calm run

**How it showed.** On five honest nodes the export went from 1.81 bits to 2.34 in the second half of an hour, while trainers saw 1.7.

**The cause.** Nothing in the loss opposes a large output, since the next norm hides its size. Some experts grew past four times their layer's upper
quartile. Trainers then left them out and sent them no gradient, so they froze. The export has no filter, and kept them.

**The fix.** A trainer adds a gradient that shrinks an answer of over twice the quartile. It grows with the square of the excess, and at the filter's threshold it is
as large as a usual token's whole gradient, so no gain in the loss can hold an expert there. An expert that is left out gets that gradient alone, and its input
gradient is ignored. So one from an old export comes back by itself, and until it has, the export differs from what trainers see. Noise doesn't shrink, so a
`garbage` host stays left out, and was named and sidelined after 74 s. A young expert that answers with less than its save gives is not compared with it, since it may be shrinking.

**Tests.** `honest_experts_never_grow_past_the_trainers_filter` is the quick form of the long run. Without the penalty, four experts were left out after 300 turnarounds,
and the export was 0.031 worse. `an_expert_that_is_far_outside_the_filter_comes_back` stayed 0.22 worse. `an_honest_expert_that_has_grown_large_is_either_trained_or_not_in_the_saved_model`
has real hosts. The test of finite differences now asks for the loss's gradient without the penalty.

On real processes, a run was started from an export in which five experts' outputs had been made 16 times as large. After 4 million tokens trainers scored 1.803 and the export 1.795, and nobody was accused.

**The long run.** `scripts/long-run.py` trains for 300 million tokens on five processes. Eight times it sets the rate to 0, and compares the export with the trainers' own
score of the same text. It also compares the export's means over the quarters. It was started before the last two changes of [the flood's fix](bug-floods.md).
It passed, in two hours on five cores. In all eight comparisons the export was 0.010 to 0.012 bits better than the trainers' score, and its means over the quarters were
1.733, 1.643, 1.628 and 1.612. That program had the fixes to learning and none of the others.

**What it costs.** With all the fixes to learning, `home` in the simulator (12 nodes, 64 experts, 200 s, seed 1) ended at 2.09 bits and 17,354 useful tokens/s, against 2.10 and 16,781 before.
`home` and `full-size` were [timed later](cost-of-the-fixes.md) at their own sizes. So was a shortened `hostile`.
A host whose answers are noise gets gradients of noise until it is sidelined, where its experts used to stand still. Rows that only shrink an expert
count as learned. Nothing was run at `loom`'s size, where an answer is a row or two, so that single large rows are penalized.

**Tried against it.** One trainer with batches of 32 tokens and 128 experts, so that an answer was a row or two, as at `loom`'s size. After 1,000, 2,000 and 3,000 turnarounds
no expert was left out, and the export's loss was the trainer's. What the penalty costs in learning there was not measured.

At `a1f9dc96`, seed 4100032 ended with an honest expert left out, about a minute after a rollback, and its export was 0.032 bits worse than a trainer saw. We didn't find
why it had grown, and the seed no longer does it. No expert was ever left out in 14 other seeds, or in 64 runs of one trainer with widths of 8 to 32 and batches of 32
or 128 tokens. An export can't apply the filter, which goes by each trainer's recent batches. So one that is taken before such an expert has come back still differs:
`known_bug_an_export_is_what_trainers_see_while_an_expert_is_outside_their_filter`.
