# Making room for a round

**Decision.** Replies go before a node's own requests, a round goes before transfers, and replies, requests and transfers
no longer each plan on the whole downlink. On a busy link parity follows the measured loss. Without arithmetic, a round
then takes 1.36 s instead of 1.64 (median) and 1.98 instead of 2.49 (p95), and a twelfth as many calls fail.
**Saves pay for it:** a copy takes 10 s instead of 6. The stand-in gains 18% in one run, and its downlinks still overflow.

## The problem, and the floor

On the stand-in a round took 2.5 s, 13% of forward rows timed out, and downlinks dropped 6% of all bytes. Only 75% of the bytes
were payload.

A round of 200 calls of 6 KB takes 0.5 s of a 20 Mbps link, or 0.7 s beside the calls that the node answers. With a mean
round trip of 0.55 s and 0.1 s at the host, its floor is about 1.3 s. Headers and acknowledgements leave 94% for payload at best.

## The instrument

The stand-in's links are eight times slower than real ones and its messages are not smaller, so a router's queue holds five
calls and not forty. `measure loom` has ten nodes on links of real speed, with no arithmetic. Calls fill half of each node's
narrower direction and saves 18%, which with overhead is 80% before and 75% after. Every figure is one run of one seed, so take 0.03 s
for noise. With only nine peers a loss is noticed sooner than among 200, which flatters doing without parity.

## Each change by itself

| | 90% of a round: p50, p95, s | calls failed | a save's copy, p50 s | payload | dropped |
| --- | --- | --- | --- | --- | --- |
| before | 1.64, 2.49 | 339 | 6.2 | 84.7% | 1.5% |
| **A:** a burst of calls has the uplink for 0.75 s | 1.49, 2.42 | 256 | 8.3 | 84.7% | 1.4% |
| **B:** replies overtake requests | 1.55, 2.58 | 402 | 6.1 | 84.8% | 1.4% |
| **C:** replies reserve only what requests leave | 1.61, 2.51 | 318 | 6.1 | 85.1% | 1.0% |
| **D:** a transfer starts at an eighth of 10 Mbps | 1.62, 2.58 | 343 | 6.6 | 84.9% | 1.2% |
| **E:** grants leave calls twice their mean | 1.63, 2.53 | 349 | 6.8 | 84.7% | 1.4% |
| **F:** parity from eight packets | 1.59, 2.34 | 248 | 5.5 | 89.9% | 0.9% |
| parity from five packets, and only beyond 500 ms | 1.60, 2.46 | 319 | 6.2 | 86.7% | 1.1% |
| no parity but on resends | 1.58, 2.47 | 276 | 5.4 | 92.8% | 0.8% |
| G: grants shrink as replies are reserved | 1.64, 2.50 | 312 | 6.6 | 85.0% | 1.2% |
| H: replies also leave room for transfers | 1.63, 2.45 | 314 | 6.5 | 85.2% | 1.0% |
| A to G | 1.36, 1.96 | 28 | 10.7 | 90.6% | 0.0% |
| those without B | 1.39, 1.92 | 117 | 11.0 | 90.5% | 0.0% |
| without D | 1.37, 2.15 | 72 | 8.1 | 90.4% | 0.3% |
| without E | 1.36, 1.94 | 43 | 8.9 | 90.6% | 0.0% |
| without G | 1.36, 1.98 | 34 | 9.8 | 90.5% | 0.0% |
| with H | 1.42, 1.95 | 41 | 9.2 | | 0.0% |
| **as built: A to F, and the rest of this page** | **1.36, 1.98** | **28** | 10.1 | 90.6% | 0.1% |

The switches are in the commit "Try ways to shorten a round, behind switches". The changes to the downlink gain next to
nothing alone, presumably because any one of its three users is enough to overflow it.

As built, F is a rule: a message of n packets gets parity if n² × loss × 3.2 ≥ 1, where the loss is its connection's. The 3.2
was chosen to give eight packets at 0.5%. An uplink under 40% full sends parity as before, since its bytes are free.

## On the stand-in

These are seed 1 for 240 s, at a scale of 8, with rates from 100 s on. The last two rows are of a later commit than the first two,
with other changes in between.

| | useful tokens/s a node | round, s | forward rows timed out | payload | parity | dropped |
| --- | --- | --- | --- | --- | --- | --- |
| before | 16.3 | 2.50 | 12.9% | 74.5% | 9.7% | 6.0% |
| A to E, G, parity only to far peers, tails repeated 0.1 s later | 19.3 | 2.31 | 7.9% | 79.1% | 6.7% | 4.3% |
| A to F as built | 18.6 | 2.31 | 9.2% | 76.3% | 8.7% | 4.8% |
| and a call of unknown size, such as a pull, reserves its method's usual reply | 19.2 | 2.25 | 7.6% | 76.3% | 8.8% | 4.5% |

Saves sent a fifth to a third fewer bytes in that time, which is part of the gain. Parity hardly falls, because the rule sees the
overflows as loss. Hosts refused seven times as many calls for their downlink's backlog, which is only their own held requests.

## Filling 500 Mbps

We expected the processor to be the limit. It was the downlink's estimate: replies that keep to it never show that the link is
faster. These are the Mbps of answers in `measure fibre`, with A to F.

| | by 8 s | 16 s | 24 s | 28 s |
| --- | --- | --- | --- | --- |
| replies keep to the estimate | 9 | 24 | 50 | 59 |
| their slack in the queue is a sawtooth (commit "Try a sawtooth in the slack of reservations") | 20 | 42 | 68 | 72 |
| **they reserve 1.3 times as much while the estimate rises** | 42 | 348 | 414 | 352 |

A burst now goes to the system in one call. On loopback (`measure cpu`, three alternating runs on a busy machine, with debug
assertions), 500 Mbps each way would take 0.37 to 0.52 cores instead of 0.69 to 0.95. A call of 10 KB takes both ends 220 to 278 µs
instead of 369 to 397, and one of a single packet is unchanged. Loopback also delivers the burst in one piece, which a real path seldom does.

## What failed

- **H collapses under load.** With 24 nodes and 75% of each link in payload, A to E with G and H dropped nothing, and failed 25,512
  calls where the old code failed 3,864. We think that requests were held for a downlink that transfers would have given up.
- **Sending to the nearest and farthest hosts first,** to spread the replies: 1.41 and 2.26 s, against 1.39 and 2.21.
- **Probing the uplink a quarter of the time:** 1.39 and 2.15 s.
- **A's first form starved a transfer** for 0.75 s that it never got back, behind a queue of calls that never emptied. An older test
  caught it.
