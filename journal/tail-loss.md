# Lost packets at a one-second round trip

**Decision.** A message of three packets or more gets one XOR parity packet for each 16, and an unacknowledged last
packet is repeated early. At a round trip of 1,000 ms with 1% loss, 10 of 2,000 calls of 130 KB missed their 3 s
deadline, where 833 did with QUIC alone. On a busy link, parity now [follows the loss](the-wire.md).

## The problem

A call has 3 s. At a 1 s round trip there is time to repair a loss on the way there or on the way back, but not both.
There is no time at all to repair the loss of a message's *last* packet: no later acknowledgement shows the gap, so QUIC
waits a round trip, sends a ping, waits for its answer, and only then sends the data again.

## What we tried

Calls at 1,000 ms and 1% loss, with the same bytes each way (`measure tails`). The table counts those that missed 3 s,
of 2,000 on a warm connection and of 1,000 on a new one.

| | 300 B | 3 KB | 32 KB | 130 KB | 300 KB | new, 300 B | new, 3 KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| QUIC alone, with no window | 46 | 39 | 123 | 833 | 1,656 | 40 | 78 |
| handshakes twice; last packets repeated if unacknowledged | 0 | 2 | 104 | 827 | 1,622 | 10 | 41 |
| that, and the last packet always sent twice | 0 | 0 | 88 | 753 | 1,586 | 0 | 22 |
| that, but **parity** in place of the second copy | 0 | 0 | 1 | 10 | 36 | 0 | 0 |

The rivals are behind a switch in commit `ff7597c`.

Sending the last packet twice is the usual advice, and it does cure small calls. It does nothing for large ones: 100
packets each way lose at least one in both directions 40% of the time. A parity packet costs the same, one packet for
each 16, and repairs *any* one of them with no waiting. For a message of one packet it is the second copy.

Parity is the XOR of packets that are already encrypted, named by the last 4 bytes of their authentication tags. So it
needed no change to QUIC and no trust: what is rebuilt is authenticated like any other packet. It can't repair two
losses in a group, which is why a few long calls still miss, and it helps less where loss comes in bursts.

## When to pay for it

Parity on every message would be simplest. On a trainer's rounds (`measure rounds`):

| | bytes sent ÷ payload | slowest call of a round: median, p95 |
| --- | --- | --- |
| 64 hosts × 1,000 B, where it is needed | 1.36 | 1.01, 1.84 s |
| the same, always | 2.21 | 1.00, 1.01 s |
| 1,000 hosts × 300 B, where it is needed | 1.81 | 1.76, 1.87 s |
| the same, always | 2.70 | 1.01, 1.36 s |

A trainer doesn't wait for the last few replies, and with a thousand hosts packets are what its CPU runs out of. So a
message gets parity if it has three packets or more, or if there would be no time to repeat it. Behind a backlog only
long messages do, since a full link has nothing to spare. (In the table, "needed" still meant time to repair a loss
*each* way. Short messages seldom need that, and dropping it took the two ratios down to 1.16 and 1.49, with no more
calls missing 3 s in the first table.)

## What went wrong

The first version of the repetition did nothing, and its test passed. The comparison above showed it: 37 small calls
missed with repetition and 48 without. On a connection whose round trip had settled, QUIC's own probe came just before
our timer, and we treated the probe as a new last packet and put the timer off. The test had used a fresh connection,
where probes come late. A later message had the same effect. Each burst now keeps its own timer, and the test settles
the connection and sends a second message.
