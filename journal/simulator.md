# The simulator

**The problem.** The promises are about rare interleavings, and a real run gives one interleaving in ten minutes. We wanted thousands, each
of which can be replayed, on the very code that volunteers run.

## An executor of our own

The first plan was tokio with its clock paused, which is known to run quinn repeatably. We wrote about 200 lines of executor instead. This was
reasoned and not measured:

- A kill must drop all of one node's tasks at once, and nothing that their destructors do may reach the network, the disk or the history. A
  pause must hold them all. On tokio each task would need a wrapper for that, which is most of an executor anyway.
- Each machine needs a clock of its own that drifts and freezes, so tokio's timers would need wrapping too.
- With no tokio runtime there, code that goes round its `World` panics instead of quietly using the wrong time.

It also turns two kinds of hang into a message: a task that spins at one instant, and a test that waits for what can never come. turmoil and
madsim weren't tried; they replace tokio's types, and our nodes already take all of theirs from `World`.

The network began as a delay and a loss, and became the lab's own link and NAT model as soon as that existed. So the simulator and the lab can't
disagree about what a link does.

## A seed is a scenario file

A seed could have drawn faults and applied them directly. Instead it writes an ordinary scenario, which the lab's director plays. There is one
implementation of each fault, a failing seed can be read and edited, and the shipped scenarios run on virtual time for free.

The one thing that a file can't say is the design's bound of two forgetful voters *at one time*, since nobody knows in advance when a voter will have
caught up. Allowing two bad disks a seed would have been simple, and would never have tested a second wave. So the bound is kept as the seed runs: a third
bad disk becomes a good one until the council has been whole for 15 s.

## What a seed costs

We guessed that a model of width 8 would be free and that QUIC would be the cost. It was the other way round. Seed 1 took 12.9 s of processor time, with
the model's arithmetic on top of the profile, because a trainer makes its steps as large as its link allows. With steps of 16 tokens it took 4.8 s, and the first
64 seeds took 3.5 s each. The profile is now flat: the C library (allocation and copying) 22%, quinn 10%, our network layer 10%, the testbed 7%. Real handshakes
and signatures stay in.

## Does it find bugs?

`scripts/mutate` takes one safeguard out, and runs seeds from 0 until one fails. Those seeds pass with the safeguard in.

| taken out | seeds to catch it, at first | at `494bc1c` | what the checker said there |
| --- | --- | --- | --- |
| the ticket check | 1 | 1 | one gradient was applied twice in 0.1.7 |
| the fsync of a checkpoint | 4 | 4 | an owner began from initial weights, without the saved 0.1.49 |
| the epoch check on saves | 6 | 6 | an owner began 0.2.3 from 0.1.3, without the saved 0.1.7 |
| the fsync of a council's log | 8 | 5 | an owner began 0.2.29 from 0.1.29, without the saved 0.1.44 |
| the staleness limit (33 let through) | 2 | 3 | 0.1.67 applied a gradient from 0.1.33 |
| the client's floor on versions | 1 | 1 | a client was shown 0.2.191 after 0.2.192 |

The bugs that nobody planted are in [bugs-from-the-simulator.md](bugs-from-the-simulator.md).

## What it can't see

Processor load, memory and data races. Nor does a seed pin an interleaving for ever: any change to the node shifts it. Seed 12 stalled, and stopped stalling after an
unrelated change, before its bug was fixed. So seeds that failed are kept, but a race that matters also gets a story that forces it.
