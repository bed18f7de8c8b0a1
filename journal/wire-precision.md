# How many bits a number

This is the first round's format. [What compression costs](what-to-compress.md) has the rotated rows of 1 to 4 bits that replaced it (`426f789`).

**The problem.** A visit sends four vectors, so bits a number set both how many tokens a link carries and how long a round takes to send.

Each run of 64 numbers in a row has its own bfloat16 step, which makes a row of `tiny` 66 bytes at 8 bits and 34 at 4. A step for each
row matters most for gradients, where one surprising token is many times larger than its neighbours. Rounding is to the nearest count, so
a reply can be reproduced exactly.

Runs of the [study](optimizer.md), with inputs, outputs and both gradients rounded:

| | 8 bits | 4 bits |
| --- | --- | --- |
| 64 trainers: seconds to 2.75; loss at 50 s | 28; 2.529 | 29; 2.526 |
| 18 trainers: seconds to 2.75; loss at 540 s | 46; 2.209 | 45; 2.205 |

We expected 4 bits to cost about 0.04 bits a byte, as in our first toy, and can find no cost at all. The rounding error is about 11% of a
typical number, which is small beside what a stale gradient is already wrong by. That may change late in a run much longer than
ours, so both precisions stay, and a reply comes back in the precision that it was asked in. Fewer than 4 bits were not tried.

The trunk's weights are pulled at 8 bits. We reasoned, without running it, that 4 would not do: the same error would sit in every
trainer's copy for a whole exchange instead of averaging out.
