# The trunk on a GPU

**Decision.** The GPU is an optional build feature, off by default. It takes the binary from 37 to 83 MB, and one CPU
core already runs `loom`'s trunk at 132 tokens/s, several times what a home link lets a trainer use.
[The forecast](the-forecast.md) says that a GPU would raise the swarm's rate by 1%. **We had no card for this work, so
its gain was not measured.** Through a software driver, the gradient was within 3e-6 of the CPU's. It was later
checked on a real card, an H200, with 1.0.0-rc.1, and was within 2.7e-6.

`cargo build --release --features gpu` adds burn's wgpu backend. A trainer of a model at least 256 wide then puts its
trunk on the first discrete or integrated card that gets a small matrix product right, and otherwise on the CPU. The
width is a guess. Experts, optimizers and scoring stay on the CPU.

On a machine that has a card, this prints both devices' rates, and fails if their results differ by more than a
thousandth:

```sh
cargo run --release -p hivemesh-model --example speed --features gpu -- loom:2 loom --tokens 1024,3072 --threads 1,4
```

`tiny --width 128`, then 256 and 512, would show whether the guessed width is right.

## What we did run

With no Vulkan driver, and with only a software one, that build falls back to the CPU. Changed to accept the software
driver (Mesa's llvmpipe), it runs the same shaders that a card would.

The first comparison was weak: it read one number of each shard, with experts that were all alike, so that the gates got
no gradient. Now the weights are noise, the experts differ, and the whole gradient is compared:

| one step, wgpu against the CPU | difference in the loss | in the gradient | the first step, s | later ones, s |
| --- | --- | --- | --- | --- |
| `tiny` | 0 | 4e-7 | 8.3 | 0.2 |
| `loom`, 2 layers | 1e-7 | 1e-6 | 28 | 3.8 |
| `loom`, all 135M | 0 | 3e-6 | 67 | 47 |

The times are a software driver's and say nothing of a card, except that the first step compiles kernels.

The example never changes a shard while a pass is under way, as a node does. So four real nodes trained `full-size`'s
model, narrowed to 256, for 180 s through the software driver, beside four of the unchanged `gpu` build, which fell
back. One run each ([output](../docs/results/gpu.txt)):

| | wgpu, software driver | fell back to the CPU |
| --- | --- | --- |
| saved loss at 80 and 180 s | 3.12, 2.74 | 2.79, 2.61 |
| useful tokens/s | 562 | 1,197 |
| a step, median and longest, s | 3.0, 14.8 | 1.9, 3.1 |
| cores per node | 0.40 | 0.09 |
| memory a node, MB | 547 | 231 |
| broken promises, calls timed out | 0, 0 | 0, 0 |

After the same tokens, about 100,000, both were at 2.74 to 2.79. So the path learns, and a step of 15 s breaks no
deadline. The driver is slower than the CPU that it runs on, which is why the real build refuses it. Still never run:
a node that trains on a card, and the Python client with CUDA tensors.

We also gave the `gpu` build a Vulkan driver of our own that ends in a segmentation fault. The node trained on the CPU, and said why.

## What the CPU does

One thread of a busy Xeon, from the same example:

| | `tiny` | `loom`, 2 layers | `loom` |
| --- | --- | --- | --- |
| trunk, forward and back, tokens/s | 23,000 to 53,000 | 850 to 1,740 | 132 |
| expert forward and backward: 1, 16, 256 rows | 0.005, 0.02, 0.23 ms | 2.0, 5.6, 50 ms | the same |
| expert back with 16 rows, and its step | 0.4 ms | 47 ms | the same |

The ranges show how busy the machine was. The forward pass is a quarter of `loom`'s 7.8 s per step. We had guessed under
100 tokens/s for the whole model.

## A broken driver

burn reports a bad driver by panicking, and the program ends at any panic, so such a node would have died at every
start. A driver can also crash or hang, which no handler catches. So a child process now tries the card while the node
starts on the CPU, and a library's panic during a later product only retires the card. **This has been type-checked and
never run,** with a good driver or a bad one.
