# Estimates that rose past the link

**Decision.** The uplink's estimate may not pass the best bound that the connections' *base* delays give. Among 150 noisy peers it then stays within 6% of the
link for eight minutes, where it had doubled. [Later changes](#the-least-round-trip-ever) made that hold for longer, and mended [the downlink's](#the-downlink).

## The problem

In [the whole `loom`](../where-the-time-goes.md), the mean estimate rose from 27.5 to 37.6 Mbps in half an hour, for a true 31.2. Placement and a trainer's rate are both to follow that estimate.

[The estimate](../pacer.md) is the highest of many lower bounds, and each bound subtracts a connection's minimum round trip. That minimum follows a change of route: if all of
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

A round trip can't tell our uplink's queue from our downlink's, or from the peer's delay in acknowledging. [Packets that carry their time of arrival](../messages-for-groups.md) could.

## The least round trip ever

In the next run of 200, the mean estimate was right for fifteen minutes, and then a tenth too high. That fits base delays that forget the quiet start. So the ceiling now uses the least round trip since the
route was chosen. With 30 Mbps up and 12 down, the test's figure after fifteen minutes is 1.09, where it was 1.15 to 1.28 on different seeds. A connection that has never met empty queues is still misjudged.

The cost is that, after all routes have grown longer, only new connections can prove a faster link. Backing off still uses the base delay, or it would never end then.

## Peers first met under load

Among [1,000 hollow members](../thousands-at-work.md) the mean estimate rose to 54 Mbps in three minutes, for a true 30. Routers dropped 6% of the bytes, and a quarter of all bytes were headers, resends and repeated tails.
Among 200, most connections are made before training begins. Among 1,000 they are made under load, so hundreds have never met empty queues, and a maximum needs only one.

A test has one trainer meet 600 hosts, ten a second, whose links other traffic fills in bursts. It calls 128 of them every 1.5 s. Its uplink is 12, 25 or 45 Mbps.
Each second's best bound by the least round trips was near the link at the median, and up to twice it at the most.

| the ceiling | estimate over link | bytes dropped | the older tests |
| --- | --- | --- | --- |
| the best bound ever, as before | 1.5 to 1.9 | 6 to 18% | |
| the median of nine seconds that queued, lifted by any that doesn't | 1.0 to 1.6, flapping | 0 to 3% | longer routes leave it at 10 Mbps |
| lifted only by a probe that passes 1.3 times as fast | 0.74 to 1.4 | 0 to 4% | a link that gets faster is found late |
| the upper third in place of the median | 0.9 to 1.8 | 0 to 5% | both fail on some seeds |
| the median, only in seconds with 12 peers or more | 0.56 to 1.5 | 0 to 3% | sinks on a jittery link, since loose bounds shorten the next burst |
| **the same, where a second without a queue counts for the estimate** | **means of 0.93 to 1.29** | **0 to 3%** | as before |

The last three rows have six seeds, and the others one or two. The losers were a few lines apart, and were not committed. The test's limits were set after these runs.
It replaces the rule that a proof lasts for ever, and adds two constants. An uplink of 12 Mbps is still overstated by a fifth.

## The downlink

Its estimate is the highest rate at which packets were read. A node that has been kept from its socket reads a backlog, so the fullest 32 ms were discounted. But a busy node takes longer than that over its backlog.

What has been read since the socket was last found empty must have arrived since. So every window now begins at such a moment, and needs no discount.

| estimate, Mbps | true | before | after |
| --- | --- | --- | --- |
| stalls of 0.3 s, on virtual time | 20 | 19.0 | 19.2 |
| the same, with a processor 0.3 times as fast | 20 | **53** | 19.2 |
| 0.1 times | 20 | **51** | 19.3 |
| 0.03 times | 20 | 18.6 | 18.1 |
| the mean of 14 hollow nodes after five minutes, on a shared machine | 37.1 | 38.6, having risen from 31.8 | 35.2 |

**A test that this tipped.** `short_replies_can_fill_a_downlink_that_is_slower_than_the_uplink_without_flooding_it` failed, and had failed before on 6 of 30 other seeds. We first shortened the queue that reservations
allow, from 100 ms to 60 and 40, and it still failed on 2 and 1 of 15. The flood was at the start: replies went on reserving 1.3 times the estimate until the next tick, though acknowledgements were already late.
They now stop at once, and all 30 seeds pass.
