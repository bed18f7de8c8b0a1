# The deterministic simulator

**Decision.** The real node code, QUIC and signatures included, runs on our own single-threaded executor in virtual
time. A seed draws an ordinary scenario file and replays exactly, for 5.2 s of CPU. Each of seven safeguards that we
took out was caught within 8 seeds. [The bugs that nobody planted](bugs/bugs-from-the-simulator.md) have their own entry.

## The problem

The promises are about rare interleavings, and a real run gives one interleaving in ten minutes. We wanted thousands,
each of which can be replayed, on the very code that volunteers run.

## An executor of our own

The first plan was tokio with its clock paused, which is known to run quinn repeatably. We wrote about 200 lines of
executor instead. This was reasoned and not measured:

- A kill must drop all of one node's tasks at once, and nothing that their destructors do may reach the network, the
  disk or the history. A pause must hold them all. On tokio each task would need a wrapper for that, which is most of an
  executor anyway.
- Each machine needs a clock of its own that drifts and freezes, so tokio's timers would need wrapping too.
- With no tokio runtime there, code that bypasses its `World` panics instead of quietly using the wrong time.

It also turns two kinds of hang into a message: a task that spins at one instant, and a test that waits for what can
never come. turmoil and madsim weren't tried; they replace tokio's types, and our nodes already take all of theirs from
`World`.

The network began as a delay and a loss, and became the lab's own link and NAT model as soon as that existed. So the
simulator and the lab can't disagree about what a link does.

## A seed is a scenario file

A seed could have drawn faults and applied them directly. Instead it writes an ordinary scenario, which is played as in
the lab. There is one implementation of each fault, a failing seed can be read and edited, and the shipped scenarios run
on virtual time for free.

The one thing that a file can't say is the design's bound of [two voters with stale or empty disks](rejoining.md) *at
one time*, since nobody knows in advance when a voter will have caught up. Allowing two bad disks a seed would have been
simple, and would never have tested a second wave. So the bound is kept as the seed runs: a third bad disk becomes a
good one until the council has been whole for 15 s.

## What a seed costs

We guessed that a model of width 8 would be free and that QUIC would be the cost. It was the other way round. Seed 1
took 12.9 s of CPU time, with the model's arithmetic on top of the profile, because a trainer makes its steps as large
as its link allows. With steps of 16 tokens it took 4.8 s, and the first 64 seeds took 3.5 s each. The profile is now
flat: the C library (allocation and copying) 22%, quinn 10%, our network layer 10%, the testbed 7%. Real handshakes and
signatures stay in.

## Absences of hours

No fault lasted over 45 s, so 130,000 seeds never reached the 10-minute timer that gave up saves. A seed's three minutes
cost 2.7 s of CPU, and at that rate an hour would cost a minute.

We looked for a hot spot first, and there is none: apart from allocation (11%) and copying (5%), no function has over
1.5% of a profile, busy or idle. So we made the simulator no faster, and gave it less to do. Jumping every clock forward
would have been free, but a leader counts ticks, on purpose, and wouldn't have noticed; we didn't build it. Instead
nobody trains, calls or joins in the middle of a long absence, while every node's heartbeats, polls and timers run as
ever. Seven idle nodes cost 2.4 ms a virtual second, where a busy seed cost about 25 ms on the same loaded machine. One
seed in five has such a stretch, of 2 minutes to 3 hours on a logarithmic scale.

Several councils used to need a thousand experts. The number is now in the run file, so half of the seeds have two or
three over a dozen parts.

| on one machine | seeds | CPU time per seed |
| --- | --- | --- |
| before | 100 | 2.7 s |
| with long absences, several councils and rollbacks, and the node's other changes meanwhile | 600 | 5.2 s |

So 2,000 seeds take 22 minutes on 8 cores, though the rare seed with both a thousand experts and an absence of hours can
take 4 minutes alone. On the code that had the timer, 3 of the first 240 seeds lost a save. That was too few, because in
a small swarm a part's holders are most of its council, so swarms with a long absence are now mostly of ten or more.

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

With long absences in the draw, just before `1e9c5c1`, the same six took 1, 4, 5, 4, 1 and 3 seeds. A seventh puts back
the timer that gave up a save after 10 minutes. It took 8: an owner began 0.4.145 from 0.1.145, without the saved
0.1.159.

## What it can't see

It can't see a bug that needs hours of *training*, a timer of over 3 hours, memory use or data races. CPU load was
invisible too, until we added [a rough model of it](a-starved-node.md#third-measuring-lag).

Nor does a seed pin an interleaving for ever: any change to the node shifts it. Seed 12 stalled, and stopped stalling
after an unrelated change, before its bug was fixed. So a race that matters gets a scripted test that forces it.
