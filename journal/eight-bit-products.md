# Products in 8-bit integers

**Decision.** Large experts and the trunk's large matrices are multiplied in 8-bit integers, and an expert's weights are packed once for each version.
On one busy Xeon a token of `loom` went from 12.4 to 7.7 ms at 8 rows a call, and takes 5.5 at 32 rows. We had aimed at 6 and 4. The loss is the same as in floats, as far as three seeds can tell.

## The problem

In [the last whole run](the-loom-with-roles.md) the processor spaced half of the steps, and arithmetic was half of a step's time. A call packed its expert's weights again for nine rows.
And products had [16 bits](processor-arithmetic.md), for rows that cross the wire in 3, 3, 2 and 1.

## The roofline

A token of `loom` is 323 million multiply-adds in experts (32 visits of seven products), 310 million in the trunk's matrices and 22 million in attention, which stays in floats.
An expert's optimizer step is now 2,700 million, in 16 bits. The peaks are of loops of bare instructions, on one core of an Emerald Rapids Xeon. That core reads memory at about 10 GB/s.

| | peak, billion a second | experts, ms a token: limit; measured at 32 rows | trunk: limit; measured | an expert's step, ms: limit; measured |
| --- | --- | --- | --- | --- |
| AVX-512 with VNNI | 335 | 1.0; **2.3** | 1.2; **3.0** | 16; **61** |
| AVX-VNNI | 162 | 2.0; 4.1 | 2.4; 4.8 | 33; 89 |
| AVX-512 alone | 171 | 1.9; 3.4 | 2.1; 4.3 | 32; 85 |
| AVX2 alone | 122 | 2.6; **6.5** | 3.1; **6.1** | 44; **121** |
| floats, with AVX-512; with AVX2 | 86; 42 | 3.8; 7.7 | 3.9; 7.9 | 31; 64 |

The first row's measurements are medians of three runs, and the others single runs with the narrower integer instructions forced. Floats and loops still had AVX-512 in those, which flatters AVX2 by about 0.3 ms in the trunk.
**The machine ran 70 to 100 threads on 32 virtual cores throughout,** and the peaks are the best of 30 tries. So part of each gap is a busy sibling thread. No AMD processor was measured.

**A small call is bound by memory.** A forward and a backward call read five packed matrices, which is 7.2 MB and 0.7 ms. At 8 rows that alone is 2.8 ms a token, and at 32 it is 0.7.
So a host spaces a group's batches by up to 80 ms.

## Results

`hivemesh bench`, old and new in turn, in ms of processor time.

| | 1.0.0-rc.4 | now |
| --- | --- | --- |
| **a token, at 8 rows a call** | 14.1, 11.6, 12.4 | **7.7, 7.4, 9.0** |
| its trunk | 4.3, 4.2, 3.8 | 2.9, 3.0, 3.8 |
| its experts | 9.4, 7.0, 8.3 | 4.5, 4.2, 4.9 |
| those at 16 rows; at 64, the median | 5.0; 4.3 | 2.9; 2.4 |
| an expert's step, which now includes packing its weights | 99, 104, 88 | 61, 53, 70 |
| a shard's step, on pushes of rank 2 | 11, 10, 9 | 10, 9, 13 |

The stages of one sequence took 2.8 s on one core, and 1.8 s on two. Three idle cores were not to be had.

## How it works

- **Rounding is in two stages.** The four 16-bit packers are kept, and one more loop narrows their panels. Each vector has its own scale in each block of 256.
- **AVX2 sums in 16 bits.** Its usual way takes three instructions for 32 products, which is no faster than 16-bit numbers on a Zen 3. We take two, and widen the sum after 16 products.
  Vectors are scaled so that by Cauchy-Schwarz no such sum can overflow. A standard deviation is then about 30 codes, where the largest number alone would allow 42.
  All instruction sets keep to that, so they give the same bits.
- **The left side is dithered.** A row of the logits' gradient is one large number and thousands of small ones. Rounding to the nearest code would drop the small ones, and so the push against wrong tokens.
  The dither is seeded by the vector's own scale, so a row's answer is the same in any batch.
- **An expert's rows wait for its gradient in 8 bits,** so 512 fit where 128 did. Packed weights take 2 bytes a weight more, beside about 17.
- **What stays finer.** Answers that travel in 8 bits are computed in 16, and exact ones in floats. So are scores, samples and exports. The trunk's matrices with a side under 512 stay in 16 bits, and among them are the gates.
- **`dy · y` needs no product.** An expert is homogeneous of degree two, so it is half of `dx · x`.

## The error, and the loss

A product is off by under 2% of its size, and an expert's answers and gradients by under 4%. A 3-bit row is off by 19%, and a spot check allows 50%.
The whole gradient of a new `loom`'s trunk is off by **1.7%**, which `bench` reports as `gradient_error`.

In the small model below, once it was trained, the median shard was off by 4 to 9%, and the worst by 24 to 114%. Those include tokens whose expert changed, and gates whose true gradient is zero, since a token had
one expert in a layer. We did not separate these. By argument, most of the median is the dither in the logits' gradient, which has no bias and adds under 1% to the gradient's variance.

That model is 512 wide, with two layers and 16 experts of 262,144 weights. It took 240 synchronous steps of 1,024 tokens of the dictionary, with a vocabulary of 4,096, and rows rounded as on the wire.

| held-out loss, in nats | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| trunk and experts in floats | 2.832 | 2.832 | 2.825 |
| experts in 8 bits, and the trunk in 16 | 2.834 | 2.849 | |
| both in 8, but the head in 16 | 2.838 | 2.828 | |
| **all in 8** | 2.835 | 2.846 | 2.824 |

The mean difference is 0.005, and one seed's runs differ by up to 0.03 along the way, in either direction. The quick study tried a like rounding 256 wide, and found -0.003 bits a byte, with a noise of 0.005.
**Neither is the full width, or a long run.**

## The optimizer

It stays in 16 bits, since Muon enlarges faint directions 140 times. The figures are shares of a profile, since the machine's load hid smaller changes in time.

| change | by itself |
| --- | --- |
| Orthonormalize the preconditioner by Cholesky, not Householder | A seventh of an expert's step. A shard's went from 6.2 to 3.8 ms on gradients of full rank. |
| Experts whiten 64 directions, not 160 | A third of the products. In the quick study, 256 wide, 48 cost nothing: -0.002 bits. The losses above were measured before this. |
| Compute half of Muon's first Gram matrix | A thirteenth of the products. In integers it is exactly symmetric, which [the later products](processor-arithmetic.md#what-was-tried-on-the-way) are not. |
| Carry scalar factors to the last pass | Three passes over the weights, of about 25. |
| Two iterations of Newton-Schulz, not four | Not taken. The study saw no harm, but it saves 4%. |
| A narrow gradient's own Gram matrix, for the preconditioner | Removed, since at a rank of 64 it is more work. It is in "Form a gradient a shard at a time, and half of each Gram matrix". |

Cholesky can't be used where a gradient's rank is very low, since the moved basis is then far from orthogonal. Householder does those, and the attempt is wasted. The bench's shard is such a case.

## Wrong guesses

- [We had argued](messages-for-groups.md#what-will-bind-next) that keeping weights packed would only add bytes to read. That is so for 16 bits. In 8 they are as many as before, and a call of one row takes half as long.
- We meant to multiply the served weights in 4 bits. They are that coarse only while an expert learns fast, and a batch hides the reading anyway.
- We expected the trunk to halve. It gained a quarter, since much of it is not products.

## What stands in the way

| share of a profile | products in integers | packing | products in floats | copying, zeroing and page faults | the rest |
| --- | --- | --- | --- | --- | --- |
| the trunk, with its pushes | 37% | 10% | 15%: attention, and compression | 12% | 26% |
| an expert's step | 37% | 17% | 10% | 6% | 30%: passes over 11 MB |

Attention's heads are 64 wide, so packing would cost what integers save. No single one of the rest is over 4%. Experts that hold their weights in 4 bits would halve a small call, and ARM processors still multiply floats.
