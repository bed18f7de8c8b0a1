# The shaders on a real card

[The card's code](gpu.md) was written against a software driver. Here `29506178` ran unchanged on an NVIDIA H200, with driver 580 and 16 Xeon cores.
That card is far stronger than a volunteer's, and we had it for about ten minutes, so nothing was tuned. [The output](../docs/results/h200.txt) has every timing.

| aim | result | |
| --- | --- | --- |
| the trunk at 20,000 tokens/s | 21,893 and 22,669 with four steps in flight; 17,451 with three; about 8,000 with one | met only with four |
| half of eager PyTorch in bfloat16 | 15% of it at one sequence and one step at a time; 12% with four sequences under way | missed |
| experts at ten times one core | 0.6 to 1.3 times at 8 rows, and 1.2 to 4.2 at 64; their optimizer's iterations 1 to 3 | missed |
| 6 GB for the trunk and twenty experts | 3,510 MiB by `nvidia-smi` for four steps. Experts add 11.5 MB each, and were timed apart. | met, by that sum |
| the same loss, within 0.02 | 0.013 higher, in two runs each | met, but within the noise |

The trunk's rates are for `nemotron_h`. The older architecture makes about 6,200 with four steps. Whole steps of `loom` differed from the processor's by 3e-6 and 5e-6.

## The shaders are not the limit

A large product runs at 41 to 44 TFLOP/s. At 0.75 TFLOP a step, that would allow about 55,000 tokens/s. Steps of four sequences were no faster than steps of one, but four side by side were nearly three times as fast.
So the limit is probably what a step's own thread does for each token: routing, and copying rows through the pipes. The software driver's empty dispatches had predicted that.
The guessed tiles were the two best of six on large products. A call of 8 rows costs 0.9 ms however little it computes, as we had feared.

A link of 500 Mbps carries only a few thousand tokens a second, so none of this would limit a volunteer.

**PyTorch** 2.11 made 50,000 to 56,000 tokens/s at one sequence, and 183,000 to 197,000 at four, in three timings of 20 steps each. Its model was only like the trunk: 134M weights, 16 layers of
attention with a projection down and up, and the same width, context and vocabulary. It had no gates, and sent no rows off the card, which favours it.

## Real nodes

Four swarms of four nodes ran side by side for four minutes, on `tiny` at a width of 256, with `--upload-mbps 6 --cpu-cores 2`. In two of them, two nodes used the card.

| the swarm's held-out score, in bits a byte | first swarm | second | mean |
| --- | --- | --- | --- |
| no card | 2.375 after 123,000 tokens | 2.358 after 128,000 | 2.367 |
| two nodes on the card | 2.361 after 127,000 | 2.399 after 128,000 | 2.380 |

Like runs differ by up to 0.038, so this shows no gap, and can't rule out one of 0.02. The nodes were on the card at every look.

**The first attempt compared nothing.** Its nodes, which had one core each, found the shared card no faster than a core for so small a model, and left it. The second forced it with `HIVEMESH_GPU=any`.

## Still not run

A volunteer's card, AMD's or Intel's, Windows, a real game, and a node that trains `loom` on a card. The stand-in's assumed 2,000 tokens/s is close to a tenth of what we measured, and was not run again.
