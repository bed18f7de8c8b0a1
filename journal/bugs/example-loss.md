# The Python example's loss jumped about

**How it showed.** On a text of a thousand bytes the loss fell to 0.5 bits in 50 steps, and then wandered between 1 and 6.5. Its test had been given a longer text.

**Cause.** The example had no norm between its experts and its head. Their outputs grew from a size of 2 to over 60 in 300 steps, and an expert's steps don't shrink with its gradient, so each moved the logits further.
Hivemesh's own model has such a norm.

**Fix.** A norm before the head, and the guide says why. The optimizer is unchanged.

**Test.** `test_the_example_learns_and_is_short` has the short text again, and holds its last three losses under 1 bit, where the first form held one under 4. Without the norm the highest of those three was 1.9 to 3.6 in
three runs. With it, no loss after step 80 was over 0.52 in two.

**Cost.** The example has 128 more parameters, so a run that the old one trained can't go on with the new.
