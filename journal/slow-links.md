# Slow links at full size

**The problem.** `full-size` missed two targets: a shard went 120 s or more without a trainer's gradient, against 60, and the unsaved age
was 125 to 137 s, against 120. We blamed slow *uplinks*. That was half of it.

Each run here is `full-size` on two machines of 8 cores, so the two nodes that crash are drawn by lot and are not an expert's holders. The
loss is scored on 8 KB. Seeds 301 and 302 each have nodes with a fast uplink and a downlink of 10 Mbps; 303 has slow uplinks.

## Where the time went

We listed every long gap with the calls in it, and each node's bytes in both directions.

1. **A full downlink is invisible.** A host refuses what its processor or uplink can't finish. But a request that overflows its router is
   never seen, so the host looks idle, answers little, and *asks for more rows*. Lost packets and timed-out pushes are sent again, and it stays
   full. In seed 301, 71% of the calls to one such node's parts failed, one shard got nothing from some trainer in all 600 s, and
   two joins missed their 10 s.
2. **A crash cost three periods.** Trainers went on summing gradients under the dead owner's ticket until their next pull, and pushed
   nothing until the pull after that: 120 s.
3. **A 40 s period left no room** for even one failover.
4. **Saves to or from a slow link took 45 to 55 s,** and a node's shards waited for its expert.

## What we built, in order

Seed 301, one run each. The first three were stopped early, so their gaps are lower bounds.

| | calls that failed at the slow downlink | worst gap, s |
| --- | --- | --- |
| before | 71% | 600 |
| changes for pulls, and half the period; new owners pulled at once; shards and copies by link | 78% | 85 by 85 s |
| and resends that back off | 62% | 203 by 210 s |
| **and pressure from the link's use** | 36% | 95 |
| and fewer moves, one shard handed over at a time, a bound on backing off, pulls retried at once | 23% | 47 |

Moving shards off the slow link, which we had expected to be the cure, did nothing by itself: with one shard left, the node was as full as
ever, of experts' rows. It needed feedback.

**Pressure from the link's use.** The net tells what share of each direction calls take, long transfers aside. From 50% to 80% of the fuller one, a
host's pressure rises to full, which steers rows away at once and lowers its fair share to a tenth. This replaced a fixed 17% of the link for
experts. Since nearly every host now has some pressure, trainers divide the fair share by the mean appetite. Otherwise all biases
would sink to their limit together, and balance nothing; the old rule had that flaw too, though no run was long enough to show it.

**A trainer's own share** was a fixed 30% of its link. It is now 40%, less while calls take over 80%. A fixed 33% made 58% and 52% of the
link limit (seeds 301 and 302, 260 s), and 42% with backing off made 59% and 58%. Backing off once spaced a slow trainer's steps up to 30 s apart,
which was a gap by itself; it now stops at 8 s, or a third of the trunk's period.

**Changes.** An owner remembers the last 16 versions that it served, and sends a caller who has one the difference, at 4 bits. Every eighth pull is
whole, to clear the rounding errors. A pull costs 0.56 bytes a weight and not 1.03, so the trunk goes round in 22 s and not 39 at the same rate of
pulling. Pushes double. For `tiny` it was a loss: tokens fell by 17% in `home`'s first minute, we think because the smaller pulls showed less of
the downlink's speed. Small shards therefore come whole, and in the simulator `home` is as it was (2.58 and 2.59 bits at 20 s, against 2.59 and 2.60).

**A new owner** is pulled as soon as its deed is seen, and again as soon as a step has begun, so that this one step's gradient goes at once.

**Ratings.** Once a minute a node rates its link, less 600 KB/s that it needs anyway, and is given shards and copies in proportion. `tiny`'s shards are so small
that all home links rate alike. Our first version moved 25 to 29 of the 75 shards, some twice, and those moves became the longest gaps. Rating every 30 s
made it 67 moves. Waiting until the ratings have all come in, and moving only for a gain of half, leaves 10 to 12. A dead node's expert
at first went to the *slowest* link, because that had the fewest shards, and took 55 s to fetch.

**Saves.** Checkpoints too large to share a bundle have a lane of their own. Giving each lane its own budget made saves 21% of all bytes, so they
share one, except in their first saves. A save whose keepers fall silent asks a spare, where it used to wait 20 s and begin again.

## Whole runs

Seeds 301, 302 and 303; the reports are `docs/results/earlier/slow-links-*`. We worked on these seeds, so [the benchmarks](earlier-benchmarks.md#full-size) use others.

| | before | both thresholds at 75% | **kept** |
| --- | --- | --- | --- |
| worst gap of any trainer, s | 600, 229, 188 | 47, 49, 55 | 57, 57, 56 |
| of the median trainer, s | 186, 120, 121 | 39, 43, 50 | 40, 41, 48 |
| unsaved age p99, s | 100, 87, 108 | 78, 72, 85 | 79, 72, 86 |
| the longest, s | 108, 106, 163 | 93, 89, 102 | 93, 88, 97 |
| useful tokens ÷ the link limit | 57%, 60%, 73% | 60%, 51%, 65% | 58%, 52%, 68% |
| time to 4.0, s | 60, 60, 60 | 60, 40, 40 | 40, 40, 60 |
| loss at the end | 2.13, 2.07, 2.13 | 2.14, 2.14, 2.18 | 2.14, 2.14, 2.16 |
| broken promises | 2, 0, 0 | 0, 0, 0 | 0, 0, 0 |

**It was not free.** Two seeds make 7% and 14% fewer tokens, and all end 0.02 to 0.07 bits worse: exchanging the trunk twice as often bought no loss
that we can see. Shards are now saved more often than experts, which flatters the p99, so the longest age is given too. The gap has
little slack. A crash that takes the leader too costs a period, 18 s of failover, and a slow trainer's next step. The loss at 40 s is 3.4 to 4.3, so
which sample first passes 4.0 is partly luck. These machines were nearly full, and fast hosts refused up to 14% of their calls, probably for want of processor.

With all 16 layers on 15 nodes (seed 6, stopped after 230 s, one run each), trainers delivered 10,100 shard gradients against 6,800, and the longest wait for a
save was 175 s against 215. Training began some 25 s later, because a hundred shards moved while the trunk was first being fetched; the loss at 220 s was 2.66
against 2.61. Over a third of the forward calls to experts failed in both. That is not mended.

## On other seeds

Alternating with the old code on an idle machine (seeds 411 to 413, 420 s) showed that we had underrated the price. The worst gaps fell from 70, 80 and 160 s to 49, 48 and 64, and the unsaved age p99 from 88, 123 and 124 s to 82, 87 and 89. But **every seed lost 15 to 18% of
its tokens and 0.08 to 0.13 bits,** and two fell under half of the link limit, where the old code had one. We kept the new code because full links had broken a promise. We haven't separated what the doubled pushes cost from what backing off does. [Full links](full-links.md) is the sequel.

## Tried and dropped

- **Leaving a quarter of the downlink unbooked,** for bursts. Calls were held back until they timed out: the worst gap was 99 s against 64 in one seed, and
  56 against 57 in the other.
  The same came back by another door. `202354b` books less after each flooded second, which ends a flood of a client's own replies. Here it made
  the worst gaps 78 and 68 s (seeds 301 and 302, 240 s). It now acts only while others' requests are few, and they were 56 and 56 (stopped at 205 s, after the crash).
- **A fourth step in flight.** No more tokens, and 240 MB more memory.

## Not built

- **Pushing a dead owner's gradient under the new owner's ticket.** It would save a step, but the gradient would name a version that it was
  not computed from, and one that timed out might count twice. Promise 4 would hold only on paper.
- **Holders that pass copies on,** so that a slow owner uploads once. Shedding rows made enough room. It is the next thing to try for links under 10 Mbps.
