# The Python package

**Decision.** The package is a thin layer over the Rust client, and PyTorch's autograd does the rest. On emulated home
links a PyTorch trainer makes 4,442 tokens/s at 729 bytes per visit, where the best that we got from hivemind was 788
tokens/s and about 2,700 bytes. It keeps 98% of its rate when 6 of 64 hosts vanish. (A *visit* is one token through one
expert and back.)

## Choices

- **The native half moves arrays and errors, and nothing else.** Routing, packing, deadlines and tickets are the
  client's. The softmax over the chosen experts is left to PyTorch, so autograd gives the gate's gradient and there is
  no second formula for it.
- **Sending and receiving are two nodes of the autograd graph.** With one node, `backward` would wait out each batch's
  round trip in turn. With two, the gradients of all batches in flight are sent before any is awaited, on one thread.
- **Shared parameters are offsets.** The swarm's shards start at zero and know nothing of the researcher's model, so
  they hold what was learned, and each trainer adds its own initial weights. Uploading the first trainer's weights was
  only reasoned about: it needs a second way to write a shard, and a rule for who is first. The price is that trainers
  must agree on a seed, which nothing checks.
- **The exported model is plain PyTorch,** beam search included, so that it runs on any device without the package's
  native half. That is a second implementation of the forward pass; a test trains a model with real processes and holds
  its loss to `hivemesh eval`'s.
- **The crate is empty without its `extension` feature,** so the workspace builds on a machine with no Python.

## The benchmark

`python/benchmarks/home_links.py HOMELINKS HIVEMESH` repeats the set-up in which we measured hivemind: 64 hosts with one
expert each (131,072 parameters, width 128), 4 PyTorch trainers, top-2, routed by token, 8 bits, 10 to 50 Mbps, 100 to
1,000 ms, 0.5% loss, link seed 102. A token counts by the share of its visits whose gradient was taken. Bytes are all
that anybody sent, saves and headers included. The targets were 3,200 tokens/s, 800 bytes, and 85% of the rate in the
30 s after 6 hosts vanish.

Our first three runs missed the bytes. They measured seconds 20 to 80, on a machine shared with other work:

| batches in flight | load average, 32 cores | calm: tokens/s, bytes | 6 hosts gone | kept |
| --- | --- | --- | --- | --- |
| 12 of 1,024 | 81 | 3,731, 943 | 3,561, 849 | 95% |
| 8 of 2,048 | 164 | 2,527, 1,061 | 1,549, 1,172 | 61% |
| 5 of 4,096 | 100 | 4,067, 885 | 4,323, 713 | 106% |

The second missed everything. We blame the load, since the same settings passed at loads of 18 to 54, but didn't prove
it. In two of them the bytes were higher before the crash than after it, so we began to measure the young swarm
separately. With 8 batches of 2,048 tokens in flight, and a seed that picks the hosts that vanish:

| seed | first 100 s: tokens/s, bytes | next 60 s | 6 hosts gone | kept |
| --- | --- | --- | --- | --- |
| 1 | 4,240, 827 | **4,394, 771** | 4,286, 753 | 98% |
| 2 | 4,253, 822 | **4,460, 754** | 4,232, 756 | 95% |
| 3 | 4,261, 823 | **4,471, 757** | 4,225, 761 | 95% |

The rate is met throughout. **The bytes are met only after the first 100 s.** Trainers send 330 bytes per visit in every
window, of which 264 are numbers, so the difference is the hosts'; we put it down to the frequent saves of young
experts. The four trainers made about 5,700, 2,900, 2,400 and 6,800 tokens/s, on links whose slower direction has 33,
15, 16 and 39 Mbps. About 1% of calls timed out, and 4 to 6% of visits were not learned from, even in calm. The emulator
delivered at most 336 of 4 million packets more than 10 ms late.

## The visits that were not learned from

We guessed that hosts were dropping tickets, but no call ended as `expired`: they timed out. There were three faults.

1. **Waiting batches all left together.** Each waited for the same backlog to shrink, and all woke before any had added
   to it. They now leave one at a time. That ended the `congested` calls of the first 100 s (921, then 0), and left the
   timeouts as they were.
2. **All the timeouts were one trainer's,** as a line for each call showed: the one with 39 Mbps up and 16 down. Its
   router dropped a quarter of its packets. Replies were
   [given too little room on its downlink](pacer.md#a-flooded-downlink). Fixing that cured a test on virtual time, and
   not the benchmark (918 timeouts in the calm minute).
3. **A flooded downlink never recovered,** and one high estimate of the link was enough to flood it.

With all three fixed. The machine was shared; the first row is the old code on the same day.

| seed | load average | first 100 s: tokens/s, bytes | next 60 s | calls that failed in it | 6 hosts gone | kept |
| --- | --- | --- | --- | --- | --- | --- |
| 1, before | 57 | 4,142, 829 | 4,457, 756 | 798 of 66,904 | 4,294, 758 | 96% |
| 1 | 55 | 4,084, 797 | **4,644, 728** | 2 of 69,915 | 4,441, 735 | 96% |
| 2 | 117 | 3,875, 842 | **3,231, 836** | 1,664 of 49,602 | 3,746, 813 | 116% |
| 3 | 65 | 4,176, 792 | **4,561, 721** | 0 of 67,936 | 4,433, 741 | 97% |
| 2, again | 36 | 4,023, 789 | **4,435, 728** | 0 of 66,621 | 4,331, 726 | 98% |

The first run of seed 2 was worse than the old code, on all four trainers, and missed the bytes. We blame the load, as
the last row suggests, but didn't prove it. Trust the failed calls over the script's `learned_share`: batches in flight
at a window's ends move that by 2% either way, and it read 1.015 for seed 3.

Again at `494bc1c`, on 14 cores shared with other work. Both runs met every target, the bytes of the first 100 s
included.

| seed | first 100 s: tokens/s, bytes | next 60 s | calls that failed in it | 6 hosts gone | kept |
| --- | --- | --- | --- | --- | --- |
| 1 | 3,999, 782 | **4,468, 726** | 0 of 67,080 | 4,319, 722 | 97% |
| 2 | 4,190, 794 | **4,510, 724** | 0 of 67,692 | 4,373, 716 | 97% |
| 601, later, at `edf861c` | 4,156, 792 | **4,442, 729** | 0 of 66,925 | 4,347, 720 | 98% |

We expect 4 bits to save about a third of the bytes, and didn't measure it.

## Wrong guesses, and what is untested

- We guessed that 4 bits would keep every gradient within 40%. The gate's was off by 53%: a layer's experts start
  identical, and its gradient is the difference of their outputs. So the test at first checked it at 8 and 32 bits only.
  A second reader measured it again on the final code, found 11 to 12% in three layers, and put the check back, within
  25%. It depends on how far apart one step has moved the experts.
- The test of two trainers stopped converging in time when the optimizer began to shrink its steps for small batches: it
  declared 50 tokens for a loss that was the mean of 1,250 numbers. It now declares those, and the docs say that
  `tokens` affects the step. A second reader found that this eases the workload, since the batch has 50 rows, but hides
  no bug: the losses demanded are the same, and are reached in 17 s with 1,250 and in 120 s with 50, the test's whole
  allowance.
- CUDA tensors take the same path as any others, through `Tensor.to`, and the numerical tests use a GPU if there is one.
  None was to be had, so that has never been run. Nor has the package been built on Windows or macOS.

## A text that is learned by heart

The example's test failed once, with a last loss of 4.1 where it wants under 4. It trained on the licence, which has a thousand bytes. In 16 more runs the loss was always under 0.8 by step 50, and then
wandered between 0.6 and 6.5. Two of the 16 ended over 4, one of them on earlier code. Without the experts it fell steadily. So it did with them on `ARCHITECTURE.md`, to between 1.0 and 1.2, and on a megabyte of the
dictionary, to between 2.5 and 2.6 (four runs each). We think that Muon's steps, whose size doesn't depend on the gradient's, shake a model that has nothing left to learn.

We left the optimizer alone, since no real run learns its text by heart. The test now trains on `ARCHITECTURE.md`, and holds its last three losses to the same limit.
[Later](bugs/example-loss.md) we found that the example lacked a norm, and the test has the short text again.
A second reader called that a stricter assertion on an easier workload: no test now meets the unsteady loss, and this text of 9 KB is partly learned by heart too.
