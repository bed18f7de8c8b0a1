# The hollow loom

**Decision.** `model.hollow = true` runs the whole `loom`'s 200 peers as real processes, with miniatures for weights and sleeps for
arithmetic. [docs/internals/hollow.md](../docs/internals/hollow.md) describes it. It gives the real run's table within a fifth, **except for
the wait for late hosts, which is 22 to 31% too long.**

## The problem

The real run takes 68 machines. The stand-in takes one core, but has 25 peers, and gave 75 to 109 useful tokens/s a node where real nodes made 21 to 38.
With 25 peers a round calls 25 hosts and not 200, so it seldom meets the slowest, and a message costs next to nothing.

## Options

Only the last was built. The others were argued away.

| option | why not |
| --- | --- |
| Full-size tensors, with only the products skipped | A real node has 3.3 GB. Applying deltas and hashing would also still take their time. |
| The stand-in's toy model at a scale of 1 | Its trunk can't be cut into the same 1,124 shards: a matrix of 8 rows gives 8 at most. Code outside `model` would see the toy's widths, and would need `scaled` again. |
| The simulator | One thread, and a packet has a fixed cost. A third of a core for each of 200 nodes would take over a day for 31 minutes. |
| Fixed sizes for deltas and checkpoints | They would not follow a change of codec, and checks of saves would have nothing to check. |
| **The real specification, with miniatures inside `model`** | Chosen. The codecs needed two hooks: a field of ballast in `Quantized`, and three lines in `ShardGradient::decompress`. Pushes use the hook that graphics cards have. |

A charge is a sleep on the calling thread, and not a delay of the job's result as in the simulator. That way a delta that is applied on the network's thread
holds up packets, and an expert's lock is held for its step, with no code for either.

## Questions for a cluster, written beforehand

1. What do `loom`'s kernels cost on the kind of machine that ran the real 200? The development machine is too busy to say: it gave 17.7 ms a token.
2. Do 200 hollow peers give the real run's table within a fifth?
3. Does one machine of 32 cores keep up with them on a slowed clock?

## What was fitted

A quiet AMD EPYC gave 8.9 ms a token, and that bench is `recorded.json`. Two benches of four that ran at once gave 8.4 and 10.7. The real nodes' own meters say more:

| | the bench | real nodes | factor taken |
| --- | --- | --- | --- |
| a job of calls to an expert, about 9.6 rows, ms | 0.7 | 1.25 | 1.7 |
| an expert's step; a shard's, ms | 60; 6.9 | 76; 8.3 | 1.25 |
| a step's stages, s | 2.87 | 3.06 | 1, since a hollow stage's real work is the difference |

**So the rows for computing, below, are fitted to the run that they are compared with.** So is the skew of the gate, for the rows in a call. Rates, waits and bytes are not.

## The comparison

All on 1.0.0-rc.4's node code, once each. The hollow runs used the development build, which has overflow checks, on 16 machines of 8 cores, with 12 to 14 nodes on each but the first.

| | real, 300-600 s | hollow at real speed, 240-600 s | **slowed twice, 240-480 s** | its last 120 s |
| --- | --- | --- | --- | --- |
| useful tokens/s a member | 52.6 | 38.2 | **42.5** | 44.2 |
| a step, mean s | 20.9 | 24.0 | **23.2** | 23.3 |
| waiting for late hosts | 8.6 | 11.9 | **11.3** | 10.5 |
| forward rounds; backward rounds | 6.2; 3.2 | 6.3; 3.4 | 6.2; 3.3 | 6.2; 3.3 |
| arithmetic; first pulls | 3.8; 1.5 | 3.5; 1.5 | 3.4; 1.5 | 3.6; 1.6 |
| uplinks used, % | 55 | 53 | **53** | 54 |
| bytes, %: `StoreCopies`; `Forward`; `Pull`; `Push` | 22; 17; 16; 9 | 27; 14; 17; 7 | 25; 15; 18; 8 | 23; 16; 17; 8 |
| parity; headers and resends | 8.2; 8.5 | 8.0; 9.7 | 8.3; 9.4 | 8.5; 9.6 |
| cores: experts; optimizers; the rest | 0.45; 0.22; 0.43 | 0.38; 0.20; 0.41 | 0.42; 0.21; 0.49 | 0.44; 0.20; 0.49 |
| forward rows that were `starved`, % | 0.8 | 3.9 | 2.4 | 2.2 |
| void? | yes, 3.5% late | yes, 1.6% | no | |

| half; 90% had, s | real | slowed twice |
| --- | --- | --- |
| experts: an owner | 30; 37 | 31; 34 |
| shards: a save | 67; 72 | 71; 76 |
| experts: a save | 280; 429 | 292; 423 |
| trainers: a step | 75; 90 | 85; 95 |

Members under 15 Mbps had 19 experts each (18 in the real run), dropped 13% at the downlink (10%) and made 19 tokens/s (19). Those over 30 Mbps made 69 (97), so the shortfall is theirs.

**What is off, and why.**

- **Starved rows.** A hollow node's own thread is busier than a real one's, and starves three times as many rows. We guess at the development build, whose real cost counts in full, and at the
  wake-ups of a slowed clock. A release build was not tried. A crowded machine clearly adds to it: slowing the clock gave a tenth more tokens.
- **Saves took 5 to 15% more bytes a second.** A miniature's header was multiplied by 704 with the rest of an expert's delta, and an estimate of it is now taken off first. The deltas were 870 to 910 KB against 777,
  but that proves little: a first save is the largest, and the real run was three times as long.
- **Calls had 10.1 rows against 9.5.** The share of a gate's variance that a sequence has in common went from 0.22 to 0.17, which gives 9.7.

The last two were mended after these runs, and **the comparison was not repeated.**

**Wrong guesses.** We expected a hollow node to use 0.15 to 0.2 cores and 250 MB. It uses 0.3 to 0.45 and 500 MB. The profile is flat: ordered maps, the allocator and QUIC, as in a real node.
Under 5% of the memory is zeros. Having the allocator return memory at once took the median of eight nodes from 370 to 289 MB, on a shared machine, and 25 ms did nothing. So the lab sets that.

## Its first use

The new [rate control](../docs/internals/rate.md), roles and pushes together, shortly before they were merged, ran for 360 s on the same machines, slowed twice. The run is void: one machine of 15 had 2.4% of its packets late.

| | 1.0.0-rc.4, hollow | the new code, hollow |
| --- | --- | --- |
| useful tokens/s a member, 120-240 s; 240-360 s | 53; 41 | 92; 84 |
| a step at 240-360 s: median; p99, s | 22; 59 | 16; 54 to 63 |
| forward rounds, with any wait for late hosts, s | 18 | 12 |
| bytes that were applied rows, % | 19 | 31 |
| the worst host's rows learned from, over the run, % | 82 | **50** |

Saves had not reached their steady rate. Trainers under 15 Mbps took 3.2 s over a round and lost 9% of their forward rows to timeouts, where those over 30 Mbps took 1.3 s and lost under 1%.
Nearly half of the latter's steps were limited by their own processors.

With a slow start, a window on steps in flight and more room on the downlink, it ran again for 360 s, at real speed on 32 machines. That run is void too: six machines had 1.5 to 4% of
their packets late. A step took 13 s at the median and 20.5 at p99, and the narrowest trainers' rounds 1.6 s. But the rate fell from 79 to 61 tokens/s, the bound on influence
limited up to 39% of steps, and the worst host learned from 65% of its rows. The two runs don't say how much of the fall is the code's and how much the machines'.

## One machine

That new code also ran on one machine of 32 cores and 64 GB, slowed four times, but **only for 115 of the swarm's seconds,** in the last 20 of which it trained. No packet was late, every promise held,
and the 200 nodes took 22 GB of memory and 260 MB of disk. But the processor was 77% busy before the rate had settled, so the lab now chooses five times. The whole scenario has not been run on one machine.
Its memory there is only argued: 200 nodes of 490 MB, less a quarter, fit in 128 GB and not in 64.

The clusters took 138 core-hours.
