# The head's rate, at `loom`'s width

**Decision.** Above a width of 256, `steady` lowers the head's rate by the root of the width, so by half at 1,024. This replaces the cap of 0.6 on all rates.

In a model of width 1,024 with four layers, the loss after 24 turnarounds was 2.445 bits a byte at the old rates, 2.416 with all of them at 0.6, and **2.347** with only the head's at a half.
