# Parity only where a late message is lost work

**Decision.** Saves, other long transfers and the trunk's messages have no parity. Their tails are repeated only if QUIC alone
could not repair a loss before the deadline. Calls to experts and control messages keep both. Parity fell from 5.8 to 3.6% of all bytes.

## The problem

Parity was 6% of the bytes in [the whole `loom`](the-loom-with-roles.md), and repeated tails 1.6%. Both buy one thing: a lost packet doesn't cost a round trip.
That matters to a round, which drops late answers. Nothing waits for a push or a save.

We had guessed that saves paid much of it, being a fifth of the bytes. They paid little: only a transfer's last quantum had parity, and each small retransmission. Pushes and pulls
were treated as calls, and a push of 17 packets had two more.

## What was measured

14 hollow nodes, with 256 experts and links of 20 to 50 Mbps, on a shared machine. Each row is one run of seed 1601, and gives the minutes after the first.
The second also has [the new estimates](bugs/estimates-past-the-link.md). Neither has groups.

| | parity, % of bytes | headers and resends | acknowledgements | useful tokens/s a node | a step, s |
| --- | --- | --- | --- | --- | --- |
| before | 6.9; 6.3; 5.8; 5.8 | 4.7 | 0.3 | 132 | 14.1 |
| **after** | **4.4; 4.0; 3.5; 3.6** | 4.9 | 0.3 | 134 | 13.4 |

Overhead is then 9% in all. Among 200 nodes messages are shorter, and headers, acknowledgements and tails were 9% by themselves, so we expect 12% there. With groups, calls are a tenth of the bytes, and parity was 1.2% among 12 hollow nodes.
With so few peers hardly a tail was repeated in either run, so what that rule gains is not measured.

## What it costs

A transfer whose last packet is lost ends two round trips later. `long_replies_flow_both_ways_soon_after_each_move_on_lossy_paths` loses 3% on each leg of a relay. With its seeds
shifted by 1 to 30, it failed for none before, two with the new estimate of the downlink alone, and three with this change as well. Two of those three were a relayed megabyte that took 22 and 30 s, where 20 are allowed and 7
are usual; the other also lost a connection. So few failures don't show a cause, and we didn't trace them.

## Not done

**No parity for calls.** It would save the other 3.6% of bytes. But at a loss of 0.5%, 7% of visits of 14 packets would be a round trip late, and about half of those dropped.
Their rows have been computed by then, and the processor is what binds. That is argued. The switch is in the commit "Try each visit as a datagram, and calls with less parity, behind switches".
