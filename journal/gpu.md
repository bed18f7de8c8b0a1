# The trunk and the experts on a graphics card

**Decision.** Every download can train on a card, through `wgpu` on Vulkan and shaders of our own, in 32-bit floats. The driver
runs in a child process. [The guide](../docs/guides/graphics-cards.md) says how it behaves. We had no card for this work, and
[timed it on one later](on-a-real-card.md). [Its use of memory, its checks and the experts' jobs have changed since](a-fast-members-card.md). Every figure here is from Mesa's software driver, on a machine that had
two to three times more work than cores.

The problem: a token cost 29 ms of processor, a quarter of it in the trunk, and [the first attempt](#the-first-attempt-with-burn) used
under 1% of an H200, in a build that nobody was given.

## The library

| | adds to the binary | builds in | first step of `tiny`, software driver | on an H200 |
| --- | --- | --- | --- | --- |
| burn's `wgpu` backend, one product at a time | 46 MB | about 30 core-minutes | 8.3 s | 1,574 tokens/s |
| `wgpu` with only Vulkan, and our shaders | 2.7 MB of named symbols | under 7 core-minutes | 8.7 s | not measured |

We didn't try the others. CUDA needs a toolkit and leaves out a third of the cards. Bare Vulkan needs `unsafe` throughout, and a
shader compiler in the build. DirectX 12 would be a second backend that we can't test, for cards that all have Vulkan.

## Keeping the driver away from the node

A driver can crash, hang or print, and no handler in its own process can be relied on. So the child gets a stream of six commands
(compile, allocate, free, write, run, read), and knows nothing of the model. Commands are sent only when something is read.
Killing the child is also the only sure way to give all the card's memory back to a game.

- **A step waits for the card on a thread of its own.** The node has eight threads for arithmetic and up to eight steps in flight, so a
  hung card could otherwise have taken all those that answer calls. We stopped the driver of one of four real nodes with `SIGSTOP`. The node gave
  the card up after 29 s, and trained on it again 69 s later. Of 167,000 calls in that run none timed out. 1.8% were refused as busy, under a cap of 3 Mbps.
- **NaN from a failed card isn't enough.** The step would send it to experts, and look like an attacker. So the trainer asks the lease after every job.
- **The check is one of the node's own steps,** run on both devices at once. A made-up step of `loom` would take a gigabyte that the memory budget
  doesn't have, and 8 s for nothing. With the processor's scores doing the routing, a near tie can't send a token to different experts either. Some of a
  new run's weights are zero and hide errors, so two small models of noise come first.

The limit is 1e-3. Errors were under 1e-6 on `tiny`, in 30 checks on real nodes too. With one or two of `loom`'s layers and 1,024 tokens of vocabulary they were
1.3e-6 and 2.5e-6 in the two architectures. `hivemesh bench`, which compares the whole of `loom`, had not finished on the software driver after 19 minutes.

## The shaders

One tiled product serves every layer, attention (batched, skipping masked tiles) and PowerSGD. The rest are kernels over single rows.

- **Weights stay at 8 bits, and are dequantized for each use.** That moves about 1.3 GB a step, or 4 ms at 300 GB/s, beside 0.75 TFLOP, or
  about 100 ms on such a card. Reading codes inside the product would gain those 4% at most, for more variants of the shader. A matrix is sent again whenever one of its shards has
  changed, so up to 140 MB a step. Deltas are not applied on the card.
- **No tensor cores.** `wgpu`'s cooperative matrices are experimental, and we had no way to run them. So we don't expect half of PyTorch's
  rate in bfloat16. A link of 500 Mbps carries only a few thousand tokens a second, which 2 or 3 TFLOP/s can supply.
- **Pushes are compressed a matrix at a time.** A shard at a time would be over 3,000 round trips a step.

With every dispatch made empty, what is left is the processor's share: routing, pipes and the driver's bookkeeping. One run of `loom`, at one sequence a step:

| | `hivemesh` | `nemotron_h` |
| --- | --- | --- |
| tokens/s with 1 and 3 steps in flight | 2,800 and 3,300 | 10,200 and 12,900 |
| the card's memory for them, MB, without the 540 of error feedback | 1,082 and 2,418 | 1,122 and 1,978 |
| a step's pushes, read back and compressed on the processor | 1.02 s | 1.28 s |
| the same, compressed on the card, less the card's own time | 0.10 s | 0.14 s |

These are ceilings on a crowded machine, and not speeds; a second run of `hivemesh` gave 4,200 to 4,800. Its rows for experts are 131 KB a token,
and the profile is copies and page faults, with no one place over a fifth. So 20,000 tokens/s would need shared memory, or routing on the card, before it needed better shaders.

## Does it learn as well?

Four trainers on `tiny` at a width of 128, so that pushes have a low rank. Held-out bits a byte:

| | none on the driver | two on it | mean difference |
| --- | --- | --- | --- |
| real nodes at 12 Mbps, 117,000 to 134,000 tokens | 2.654, 2.622, 2.607 | 2.644, 2.675, 2.686 | +0.040 |
| real nodes at 3 Mbps, about 140,000 tokens | 2.543, 2.545, 2.545 | 2.577, 2.582, 2.586 | +0.037 |
| the same at `tiny`'s own width, 165,000 and 171,000 tokens | 2.543 | 2.569 | +0.025 |
| virtual time, where the card takes none, about 83,000 tokens, same seeds | 2.722, 2.711, 2.705, 2.690 | 2.724, 2.711, 2.701, 2.686 | -0.001 |

**Real nodes missed our aim of 0.02.** The software driver is about a hundred times slower than the processor, so at 3 Mbps its nodes' steps took 3.4 and
4.6 s against 1.9, and at 12 Mbps one call in 200 was refused as stale. The last row takes that delay away and the gap goes with it, so we blame the delay and not the
arithmetic. A node refuses a card so slow unless it is forced. Nobody was suspected in any run. The last row's program is in the commit "Compare swarms with and without cards on virtual time".

We later tried to show that on real nodes, at 3 Mbps and 140,000 to 148,000 tokens. The control waits for the driver, and sends the
processor's results (the commit "Add a control that has a card's delay and the processor's results").

| two of the four nodes | runs | mean |
| --- | --- | --- |
| on the processor | 2.568, 2.581, 2.557 | 2.569 |
| on the driver | 2.581, 2.593 | 2.587 |
| the control | 2.535, 2.571 | 2.553 |
| on the driver, with their experts | 2.615 | |

**That settles nothing.** The gap is 0.018 this time, and like runs differ by up to 0.036. The control is no worse than the processor,
which doesn't support the delay as the cause. The evidence for the arithmetic is still the runs on virtual time, and that checked
steps agree. Repeat this on a real card, with more runs.

## Experts

A call has 3 s, a hang takes 30 s to see, and a game takes the card at any time. So the card holds only a copy of the served weights,
and each job is a pure function: a call, or Muon's iterations. A backward call returns its gradient's factors, and the processor sums
them, so an acknowledged gradient can't die with the driver. **That rules out our aim of ten times one core.** The sums are two of
a visit's seven products, and the rest of the optimizer stays too, so even an instant card gains about three times.

- **A call of 8 rows takes a core half a millisecond,** and a trip through the driver's pipes may take as long. So speed is judged for each kind and size of job.
- **No thread waits long.** A late result is left to arrive, and the card gets no more jobs until it has.
- **Checks are against floats.** The processor's usual integers are themselves off by up to the thousandth that we allow. At `loom`'s size the
  software driver differs by 8e-7, and takes 25 to 135 times as long as a core.
- **Weights are kept as floats,** at 11.5 MB an expert. A product that read the codes would move a quarter of the bytes. We didn't write one that we couldn't time.

The stand-in with a fifth on fibre and three cores made 153, 148 and 170 useful tokens/s a node, with steps of 13 to 15 s (at K = 16, from 100 to 300 s).
**Its cards' speed was assumed:** 2,000 tokens/s, a tenth of our aim.

## Seeing a game

Drivers tell only the card's whole load. We first subtracted the share of the time in which we had waited for it, as we do for the processor. The test on
a real node failed: one that keeps the card over 60% busy never sees a game. Now the node stands aside once the card has been busy for 3 s, and looks whether the load
goes on. That costs up to a quarter of a card that it could fill. The commit "See a game even while the node keeps the card busy" has both. The load of each
process would cost nothing, but needs other code for each vendor and system, none of which we could run. `nvidia-smi` was a script in our test.

## The first attempt, with burn

This code is gone.

**What we decided then.** The GPU is an optional build feature, off by default. It takes the binary from 37 to 83 MB, and one CPU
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

### What we did run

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

### What the CPU does

One thread of a busy Xeon, from the same example:

| | `tiny` | `loom`, 2 layers | `loom` |
| --- | --- | --- | --- |
| trunk, forward and back, tokens/s | 23,000 to 53,000 | 850 to 1,740 | 132 |
| expert forward and backward: 1, 16, 256 rows | 0.005, 0.02, 0.23 ms | 2.0, 5.6, 50 ms | the same |
| expert back with 16 rows, and its step | 0.4 ms | 47 ms | the same |

The ranges show how busy the machine was. The forward pass is a quarter of `loom`'s 7.8 s per step. We had guessed under
100 tokens/s for the whole model.

### A broken driver

burn reports a bad driver by panicking, and the program ends at any panic, so such a node would have died at every
start. A driver can also crash or hang, which no handler catches. So a child process now tries the card while the node
starts on the CPU, and a library's panic during a later product only retires the card. **This has been type-checked and
never run,** with a good driver or a bad one.
