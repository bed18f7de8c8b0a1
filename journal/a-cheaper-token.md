# A cheaper token: a sampled head, and fewer passes

**Decision.** A large head goes back through a sample of 256 of its probabilities. An optimizer updates its preconditioner only as often as moves it, and makes fewer passes over memory.
An expert's step takes a third less time, and the trunk an eighth less. **Calls are as they were, and the aim of 6 ms a token was missed:** by the old measure it went from 8.9 to 8.2.

## The problem

In [the last whole run](the-loom-with-groups.md) a token cost 20 ms of a member's processor: 5.4 in calls, 4.5 in optimizers, 4.2 in the trunk's stages and 1.7 in pushes. A step's own arithmetic was half of its time.

## The roofline

One Zen 5 core does 455 billion multiply-adds a second in 8 bits, 228 in 16 and 113 in floats. It reads memory at 28 GB/s, and faults in fresh pages at 2 GB/s.
The machines of the whole runs take about 1.8 times as long.

| | work | limit, ms | before | after |
| --- | --- | --- | --- | --- |
| a call there and back, 8 rows | reads 7.2 MB, and adds to the gradient | 0.31 | 0.68 | 0.66 |
| the same, 256 rows | 2.6 billion in 8 bits | 5.7 | 10.4 | 9.9 |
| an expert's step, with the gradient of 420 rows and its packing | 1.2 billion in 8 bits; 2.6 in 16, and now 2.2 | 14; now 12 | 44 | **30** |
| a sequence through the trunk, with its gradients | 317 billion in 8 bits, and now 249; 23 in floats | 900; now 750 | 2,020 | **1,750** |

The core's sibling was busy throughout, and one program's runs differ by a fifth. So figures are medians, of runs in turn or side by side.

| `hivemesh bench`, seven runs of each, ms | before: least; median; most | after |
| --- | --- | --- |
| a token | 4.65; 4.84; 6.77 | 4.42; 4.53; 5.49, of which 0.16 is pushes, which it had left out |
| its trunk | 1.77; 1.97; 2.80 | 1.58; 1.71; 1.88 |
| its experts | 2.60; 2.74; 3.82 | 2.29; 2.64; 3.36 |
| an expert's step, which had been timed in the cache | 29; 34; 40 | 22; 26; 29 |
| a shard's step | 5.9; 6.2; 7.4 | 3.7; 4.6; 5.0 |
| applying four deltas | 0.67; 0.75; 1.29 | 0.19; 0.23; 0.28 |

## What each change gains

| change | by itself |
| --- | --- |
| The head's backward pass by a sample | The loss takes 290 ms and not 355, and a sequence's gradients 300 and not 400. The logits take 17 MB for each thread, and not 134. |
| Mamba without a state goes straight from its input to its output | Copying fell from 4.3% of the trunk's profile to about 2%. |
| The preconditioner passes over gradients until they weigh 0.045 | An update is 5.5 ms of an expert's step. With `steady`, two of three are passed over in the end, and five of six in a shard. With `bold` hardly any are. |
| A tall matrix's second whitening is applied to Muon's root | It spares one of four whitenings, which take 1.8 ms each. |
| The gradient exists only from its first rows to the step, which works in its memory | Four passes over 11.5 MB. Not timed apart. |
| Thin products in integers, and each thread packs its own rows | Floats fell from 8% of an expert's step to 1%, but packing took part of that. Not timed apart. |
| Rounding and deltas use wide vectors | A delta is applied three times as fast, with the same bits. |
| An expert's size is taken from its codes | After each step its host had dequantized all of it, outside any job's time. No bench had that. |
| Freed memory is kept for 25 ms while 300 MB are left | See below. |

## The sampled head

A token's row of the logits' gradient is its probabilities, less one at the target. Those of 1/256 or more are kept. The rest are added up in order, and whichever completes a further 1/256 gets it all.
That has no bias, and the row still sums to zero within 1/256. The target is a single draw from much the same probabilities, so 256 draws add at most 0.4% to the gradient's variance.
That is an error of 6% in a new model, where no probability is large. So `bench`'s `gradient_error` rose from 0.017 to 0.064.

The model below is 256 wide, with four layers, 16 experts of 262,144 weights, the `steady` recipe and a vocabulary of 32,768. It took 240 synchronous steps of 2,048 tokens, and saw no text twice.

| mean loss of steps 201 to 240, in nats; of the first 40 | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| before | 5.328; 6.924 | 5.229; 6.957 | 5.316; 6.986 |
| the sampled head | 5.328; 6.934 | 5.230; 6.966 | 5.316; 6.995 |
| and the preconditioner updated at every second step | 5.321; 6.933 | 5.227; 6.966 | 5.310; 6.996 |

The sample costs 0.01 in the first 40 steps, and nothing after. **This is not the full width, nor a long run, nor a swarm.** Whitening the root and the thin products came after these runs, and only their errors were tested.

## Memory that is given back at once

From four fifths of its limit a volunteer's node [kept no freed memory](bugs/unreserved-memory.md). Members of the whole run used 3.5 GB, and the default limit is 4. The lab's members have no such guard, so no run showed this.

| freed memory is kept for, ms | 0 | 25 | 1,000 |
| --- | --- | --- | --- |
| an expert's step, ms; the peak with 16 experts, MB | 74; 649 | 35; 692 | 39; 773 |
| a sequence with its pushes, ms; the peak, MB | 3,090; 870 | 2,140; 913 | 1,940; 941 |

## What failed

| tried | result |
| --- | --- |
| Attention in 16-bit integers, in "Try attention in 16-bit integers" | No gain. Packing took what the products saved. |
| The same by blocks, with each side packed once, in "Try attention by blocks, with each side packed once" | An eighth off attention, which is 3% of a stage. It also changes `tiny`'s rounding, after which `a_fine_tune_gives_a_model_no_state_unless_it_needs_one` is off by 0.012 and allows 0.01. Left out. It may gain more where floats are slower. |
| Muon's last product in 8 bits, where that enlarges the error at most four times | Real gradients enlarge it 3 to 10 times, and mostly over four. It would have saved about 2 ms. |
| Huge pages | Calls gained a tenth in one run. But the kernel's share of the trunk's profile rose from 14 to 25%, in a virtual machine. |
| Prefetching 8 to 60 KB further ahead in a call | No gain, or a loss. Without any prefetch a call takes twice as long. |
| One product for whitening, Muon and whitening again | Not built. By our estimate, 16-bit rounding would outweigh a gradient of low rank. |

## Wrong guesses

- We expected the sampled head to halve the loss's stage. Gathering the sampled words' rows waited for memory, and took 150 ms until they were read in order. It still takes 50.
- We expected saves to matter. One takes about 60 ms at its owner and two holders together, which is 0.01 to 0.03 cores for a host. Nearly half of that is DEFLATE.
- We expected groups to change a call's cost. They share only the rows' codecs, which are too small to see, so `bench` still times single experts.

## The record

`recorded.json` had been of the 16-bit arithmetic. It now has the medians above, **times 1.84**. That factor takes the earlier build's 4.84 ms on this core to 8.9, the old record's figure, which is also about what that build took on the whole runs' machines.
So it is no one machine's measurement. Its serial share is as measured, 0.30 where it was 0.07. Hollow runs from before and after it can't be compared. The stand-in's tests keep their own record.

## What stands in the way

- **Small calls wait for memory.** They read five matrices at 17 GB/s. Keeping the hidden layer from the forward call would spare one, for 100 to 300 MB on a host.
- **Batches are small,** by our count 11 to 14 rows. A row at 32 costs three quarters as much as at 12, but a longer wait would lengthen each of a step's eight rounds. That needs a whole run to judge.
- **Experts step twice a turnaround,** which is still the second largest cost. Whether once would learn as well at this size is not known.
- **The trunk's profile is flat.** Products in 8 bits are a third of it, at 85% of the peak. Attention is a fifth, page faults a tenth or more, and packing a tenth.
- **No processor with AVX2 alone was timed.**
