# The trunk on a graphics card

`cargo build --release --features gpu` adds burn's wgpu backend. A trainer of a model at least 256 wide then puts its trunk on the first discrete
or integrated card that gets a small matrix product right, and otherwise on the CPU. The width is a guess. Experts, optimizers and scoring stay on the CPU.

**What it buys has not been measured: we had no card.** `cargo run --release -p hivemesh-model --example speed --features gpu -- loom:2 loom`
prints both rates on a machine that has one. What we did run:

- With no Vulkan driver, and with only a software one, that build falls back to the CPU.
- Changed to accept the software driver (Mesa's llvmpipe), it ran the same shaders that a card would. Its loss and a sample of its gradient
  agreed with the CPU's to all five digits printed, for `tiny` and for `loom` with 2 layers. The 16-layer model has never run through wgpu.
- The example's binary is 54 MB with the feature, which is why it is not the default.

## What the CPU does

One thread of a busy Xeon, from the same example:

| | `tiny` | `loom`, 2 layers |
| --- | --- | --- |
| trunk, forward and back, tokens/s | 23,000 | 850 |
| expert there and back: 1, 16, 256 rows | 0.005, 0.02, 0.23 ms | 2.0, 5.6, 50 ms |
| expert back with 16 rows, and its step | 0.4 ms | 47 ms |

By arithmetic, all 16 layers and the whole vocabulary would run at under 100 tokens/s a core, against about 110 that a 30 Mbps link carries at 4 bits. So a card should free a
volunteer's core or two, and not raise the swarm's rate much.
