# Products in 16-bit integers

**Decision.** Training multiplies large matrices in 16-bit integers, and reads weights straight from their stored 8 bits.
A token of `loom` went from 34 to 13 ms of one core. Scores, samples and spot checks stay in floats.
The largest products have since gone to [8 bits](eight-bit-products.md).

## The problem and the roofline

`hivemesh bench` gave two thirds of a token's time to experts. A call of 8 rows read 11.5 MB of floats that restated
2.9 MB of codes. In a profile of the trunk, `faer`'s products were 70% of the time, at three quarters of the core's peak.

A token is about 1.45 billion operations: 0.8 in the trunk, and 0.65 in 32 visits of seven products each. Loops of bare
instructions on one Zen 4 core gave these peaks:

| | Gop/s | a token, ms | which processors |
| --- | --- | --- | --- |
| floats | 100 | 14.5 | all |
| int16, AVX2 | 155 | 9.4 | nearly all x86 |
| int16, VNNI | 195 | 7.4 | Zen 4, and recent Intel |
| bfloat16 | 191 | 7.6 | Zen 4, and some Xeons |
| int8, VNNI | 390 | 3.7 | as int16 |

The core reads memory at 14 GB/s, so an expert's codes take 0.21 ms, about as long as multiplying them by 8 rows.

## Options

| option | verdict |
| --- | --- |
| Floats, unpacked from the codes in registers | Not built. Its roofline is over the target of 14 ms. |
| bfloat16 | Not built. It is no faster than int16, few home processors have it, and it rounds ten times as coarsely. |
| int8 activations, as in llama.cpp | Not built. Small calls would still wait for memory, and gradients at 8 bits would need a study of the loss. |
| A library | `faer` has no integer products, and the C libraries that do can't read our groups of 64. |
| **int16** | Built. |

Each block of 256 numbers is scaled to a *norm* of 32,000, and not by its largest number. No sum can then overflow. A
row with one large number, such as the logits' gradient, also keeps about ten times the precision. The measured error is 1 to
3 parts in 10,000 of the result's size. Integer sums are exact, so AVX2 and AVX-512 give the same bits. Processors without
AVX2 use floats, and dequantize a few rows of weights at a time. Their answers differ by that error, where 3-bit replies differ by 19%.

## Results

Three runs of each, alternately, by the thread's own clock on a busy machine. All are in ms.

| `loom` | `hivemesh`, before | after | `nemotron_h`, before | after |
| --- | --- | --- | --- | --- |
| **a token** | 35.4, 33.5, 34.2 | **14.0, 13.1, 12.6** | 43.6, 32.8, 31.4 | **13.3, 12.1, 12.6** |
| its experts | 24.0, 23.5, 23.5 | 7.4, 6.9, 6.7 | 33.4, 23.6, 22.2 | 8.0, 7.1, 7.4 |
| its trunk | 10.5, 9.1, 9.8 | 6.0, 5.7, 5.4 | 9.6, 8.6, 8.6 | 5.0, 4.7, 4.8 |
| an expert's step | 238, 215, 220 | 144, 128, 125 | 154, 130 (two runs) | 102, 81, 83 |
| a token with the AVX2 tile forced, one run | | 17.2 | | 15.5 |
| with floats forced, one run | | 26.9 | | |

The step's figures include the new rule by which served weights follow the master weights. Its products alone went from
212 to 121 ms, and from 116 to 78. A shard's step went only from 9 to 7 ms, since half of it is a QR decomposition.

| on the same core | before | after | AVX2 | PyTorch, floats | PyTorch, bfloat16 | limit |
| --- | --- | --- | --- | --- | --- | --- |
| an expert forward, 1 row, ms | 1.0 | 0.45 | | 1.2 | 0.57 | 0.21 |
| 8 rows | 2.3 | 0.55 | | 2.4 | 0.95 | 0.24 |
| 64 rows | 5.6 | 2.3 | | 6.9 | 2.6 | 1.9 |
| large products, Gop/s | 75 to 106 | 127 to 190 | 74 to 144 | 75 | 185 | 195 |

An expert takes 11.5 MB less for its floats, and up to 2.6 MB more (4.5 in `nemotron_h`) to buffer 128 rows and not 64.
`tiny` is level within the noise: 0.053 to 0.057 ms a token before, and 0.055 to 0.057 after. Its experts are dequantized
at each call, so a call of one row takes 3.6 µs and not 2.4, and a backward call of 64 rows takes 96 and not 82.

**The loss doesn't mind.** A synchronous run 256 wide, with 160 steps of 1,024 bytes, ended at 1.5177 nats in floats,
1.5169 with experts and trunk in int16, 1.5148 with the preconditioner too, and 1.5164 with Muon too. That is one seed, and
not the full size.

## What was tried on the way

| change | by itself |
| --- | --- |
| Prefetch the next block of weights from the inner loop | 8 rows by one matrix: 460 to 300 µs. Into the first-level cache it was 340 or more. |
| Fetch 64 KB ahead, and not 256 | Worse for wide matrices, whose blocks became shallow: 2,200 against 1,500 to 1,800 µs for 64 rows. |
| Pack stored columns a whole group at a time | 390 to 335 µs, and 540 to 440 for the widest matrix. |
| An AVX2 tile of 4 rows by 2 registers, with a prefetch in each turn | 70 Gop/s, slower than floats. |
| The same unrolled, and then 2 rows by 4 | 90 and 85. LLVM reassociated the integer sums and spilled them. |
| **2 by 4, with the two instructions in inline assembly** | 140. |
| Attention's products in int16 | Not used. With heads 64 wide they gain up to 45% with VNNI, and nothing with AVX2. |
| Compute half of each symmetric product in Muon, and mirror it | 12 ms of a step, and 1 ms in `nemotron_h`. Reverted. |

With mirroring, a quarter of the squared size of a rank-3 update was rounding error, against under 1% without. Mirroring the
root was one cause, but not the only one. The code is in "Step the optimizer at half precision, and mirror symmetric products".
Without it, an update differs from that in floats by 0.4 to 2.4%, or 4% for a gradient of one row.

All callers' rows are rounded together in an expert's gradient. An enormous row with no weight would have rounded the
others to zero, so rows are buffered at unit size.

## Several cores

Products, attention's heads, Mamba's spans and the operations on rows spread over the rayon pool that they are called in,
with the same bits for any number of threads. **A node doesn't use a pool yet.** The gain is not known either, since
no two cores were idle together. Two or four threads used 0 to 10% more processor time than one for a step of the trunk.
`examples/speed.rs` measures it, with `--bench-on CORES`.

## What is left

- A backward call computes the hidden layer again, which is one of its five products.
- A small call takes twice its limit, since packing doesn't overlap with multiplying or with reading memory.
- ARM processors have no integer path. The AVX-VNNI tile, for recent Intel desktops, has been compiled but never run.
