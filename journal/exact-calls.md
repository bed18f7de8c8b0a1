# Calls in 32 bits are exact

**Decision.** A call whose answer travels in 32 bits is computed in floats, on the processor, apart from the other calls of its batch.

## The problem

An expert of 32,768 weights or more [multiplies in 16-bit integers](processor-arithmetic.md), or on a graphics card. It did so whatever the caller asked for, so answers at `bits=32` were up to 1% from what
the downloaded weights give. [The outside check](outside-check-of-deltas-and-placement.md#large-experts-round-their-answers) allows 0.01%, and so could judge no model with experts of a real size.

## Options

Only the last was built.

| option | against it |
| --- | --- |
| Widen the check's limit | That could hide a step's change of the weights. |
| Compute every call in floats | Training would pay the cost below, for precision that its 8 bits can't carry. |
| Compute a batch in floats if any of its calls is exact | One client would slow every trainer's rows. |
| **Split the batch by precision** | A mixed batch reads the weights twice. |

## Results

`calls_in_32_bits_are_exact_among_calls_in_8` compares outputs and input gradients with 64-bit arithmetic. They were off by 0.047% and 0.042%, and are now within 0.0002%.

One forward call to an expert of `loom`, on one core, in the best of 60 tries of the `dev` build on a busy machine:

| rows | 16-bit integers | exact |
| --- | --- | --- |
| 1 | 0.41 ms | 0.51 ms |
| 8 | 0.52 ms | 1.08 ms |
| 64 | 2.20 ms | 3.09 ms |

Admission prices both kinds alike, by the mean of recent calls. We have not measured what many exact calls do to a host that relies on a card. The weights' own gradient is still summed in 16 bits.
