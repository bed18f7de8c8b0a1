# With few rows for each expert, all biases rose to their limit

**How it showed.** Seed 4100399 has 1,024 experts and steps of 16 tokens. Its export scored 2.254 bits and a trainer saw 2.294,
all because of routing. Many biases were at their limit of 8.

**Cause.** A bias follows the logarithm of its expert's load in each report. Where most reports have no row, the mean of that
logarithm is negative at any load, so every bias rose. Centring scales the fair rows, which does nothing to a count of zero. At
the limit nothing was balanced, and busy experts had positive biases, which trainers discount and the export doesn't.

Trainers also heard biases to a 256th. Balancing brings experts near to ties, so that was enough to route some tokens otherwise.

**Fix.** A report of under four fair rows is made up to four with rows at an even load. Biases travel in 4,096ths, in the same two bytes.

**Test.** `biases_stay_far_from_their_limit_when_there_are_many_more_experts_than_rows` had a median of 2.5 after four minutes, and has
0.6. With the first change alone the seed passed, with gaps of 0.018 to 0.027. The second has no test of its own.

**Cost.** Experts with so few rows are balanced more slowly. That seed's model ends at 2.56 bits, and not 2.25, presumably because its few
tokens are now spread over all of its experts.
