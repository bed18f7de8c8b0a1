# Estimates that rose past the link

**Decision.** The uplink's estimate may not pass the best bound that the connections' *base* delays give. Among 150 noisy peers it then stays within 6% of the
link for eight minutes, where it had doubled. It can still be up to a fifth too high when the node's downlink is full as well.

## The problem

In [the whole `loom`](where-the-time-goes.md), the mean estimate rose from 27.5 to 37.6 Mbps in half an hour, for a true 31.2. Placement and a trainer's rate are both to follow that estimate.

[The estimate](pacer.md) is the highest of many lower bounds, and each bound subtracts a connection's minimum round trip. That minimum follows a change of route: if all of
10 s of samples are 150 ms above it, it jumps. Among hundreds of peers a connection has two or three samples in 10 s, so a queue is often taken for a new route. The next packet that meets no
queue at the peer then seems to have left our own link early. One such packet is enough, and the estimate falls only if the link is saturated for two seconds, which rounds of calls never do.

## Options

On virtual time, one seed. *Rounds* is one node that calls 150 peers with 4.5 KB every 4 s. A jitter of 60 ms each way stands for the peers' queues. *Transfers* is one node of
20 Mbps that fills its link to eight peers. In the last two columns, every route grows 300 ms longer partway. Figures are the estimate over the true uplink, after eight minutes
of rounds or two and a half of transfers.

| | rounds, 12 up and 30 down | rounds, 30 up and 12 down | the same, with a jitter of 10 ms | rounds, 12 up, longer routes | transfers, longer routes |
| --- | --- | --- | --- | --- | --- |
| before | 1.79 | 1.96 | 1.91 | 3.63 | 1.48 |
| A: every bound from the base delay, the least of ten minutes | 1.06 | 1.01 | 0.93 | 1.05 | **0.01** |
| N: the minimum moves only after 8 samples | 1.07 | 1.82 | 1.05 | | |
| after 16 | 1.02 | 1.08 | 0.98 | 3.28 | |
| C: a new route's minimum is corrected for our own queue | 1.48 | 1.48 | 1.23 | 4.03 | |
| C, and N with 16 | 1.02 | 1.08 | 0.98 | 3.28 | 1.37 |
| **the estimate moves as before, under a ceiling from A's bounds** | **1.06** | **1.01** | **0.93** | **1.05** | **0.94** |

The switches are in the commit "Try ways to keep the uplink's estimate near the link, behind switches".

- **A collapses** when routes really do grow longer. Every packet then seems to have queued, so the estimate is halved again and again.
- **N only makes the mistake rarer.** A maximum needs it once.
- **We expected C to be the cure.** It isn't, since the correction comes from the estimate, and is too small just when that is too high.

The ceiling keeps what each does well: falling and recovering follow the present route, and a new record needs the stronger proof. Its cost is that a link which
gets faster just after its routes got longer is found up to ten minutes late.

## What is left

After fifteen minutes the base delays have forgotten the quiet start. We compared a stricter ceiling, for which all of a slot's packets must be early, and not just one:

| after 30 s; after 15 minutes | as built | stricter |
| --- | --- | --- |
| 12 up, 30 down, jitter 60 ms | 1.02; 1.06 | 0.82; 0.83 |
| 30 up, 12 down, jitter 60 ms | 0.91; 1.15 | 0.66; 0.82 |
| the same, with no quiet start | 1.19; 1.19 | 0.74; 0.89 |
| 30 up, 12 down, jitter 10 ms, no quiet start | 0.88; 1.06 | 0.87; 0.94 |
| 45 each way, jitter 30 ms, no quiet start | 0.97; 0.97 | 0.80; 0.91 |

The stricter one is never too high, but the pacer keeps to the estimate, so it would leave a sixth of the link unused. The test allows 1.2, which was set after these runs; we had hoped for 1.1.
Forgetting our own least queue along with the base delay changed nothing.

A round trip can't tell our uplink's queue from our downlink's, or from the peer's delay in acknowledging. [Packets that carry their time of arrival](messages-for-groups.md) could.
