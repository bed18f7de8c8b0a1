# Rows in datagrams: built, and removed

**Decision.** Calls to experts stay on QUIC's streams. We built the carrier of [the design](messages-for-groups.md), and it worked. But with groups, a visit has several packets, and each packet that
stands alone repeats the work for about 14 experts. Rows are by then a tenth of the bytes, so the most that it could save is their parity: 1% of all bytes.

The carrier and its tests are in the commit "Carry a round's small calls as datagrams". The calls use it in "Try each visit as a datagram, and calls with less parity, behind switches".

## What was built

- A caller hands over a list of *units* under one deadline, and is woken when as many have ended as it asks for. A unit goes as a datagram if it and its answer fit 1,148 bytes, and on a stream otherwise.
- A handler may answer later, from any thread, without a task.
- An answer says whether the host holds more of its round. If not, the rest count as lost 200 ms later.
- An overdue unit is asked after in a few bytes, and sent again only if it is a gradient and has not arrived. The host keeps its answer, so the handler runs once.

Our first form had no asking for forward units. At a loss of 5%, a round then waited out its deadline whenever its last answers were lost together.

**Acknowledgements did not ride on the next packet.** In the design's trial, a gradient followed its answer at once. In a step it follows seconds later, and the next round goes to other hosts. Holding an acknowledgement for that long
would also set off QUIC's probes. Bare ones are 0.3 to 1% of the bytes, so we left them, and the uplink's estimate needed no change.

## The carrier alone

On loopback, with 40 nodes in one thread of a busy machine, in one run. Streams have a task for each call at both ends, and units have none.

| packets each way in a visit: µs for both ends | 1 | 3 | 9 |
| --- | --- | --- | --- |
| a stream | 130 | 164 | **249** |
| units | **88** | **125** | 285 |

So **a call on a stream costs 130 to 250 µs, and not the 700** that we had set out to cut. That figure included the rows' own handling, in processes with cold caches.

On virtual time, with ten nodes whose links are three quarters full, and one seed:

| | 90% of a round: p50; p95, s | lost or failed | payload |
| --- | --- | --- | --- |
| streams of 6 KB | 1.35; 2.03 | 0.2% | 90.5% |
| units, never sent again | 1.29; 1.90 | 1.2% | 94.0% |
| units, sent until answered | 1.29; 1.96 | 0.4% | 93.2% |

That looked like a gain, but it counts all of a unit as payload.

## With the real calls

12 hollow nodes with 512 experts in groups of 16, two groups a token. The two runs went side by side for four minutes, and the figures are of the last three. **The machine was overloaded:** 7% of packets were over 100 ms late,
and a tenth of the rows were starved in both. So this shows no gain, but it doesn't measure the loss.

| | streams, at most 64 rows a visit | units of 9 rows |
| --- | --- | --- |
| useful tokens/s a node | 82 | 59 |
| tokens/s asked for | 107 | 62 |
| the network's thread, cores | 0.074 | 0.068 |
| forward and backward calls, % of bytes | 11 | 9 |
| parity; headers and resends, % of bytes | 1.2; 5.5 | 0.2; 5.7 |
| forward rows lost on the way, % | | 0.8 |

Eight real nodes of `small`, on an earlier commit and as starved, sent about 450 KB/s either way. Their network threads took 0.029 cores with streams, and 0.041 with units.

The trial was not the design's best form. Each unit still had a task at the host, and its answer had every expert's whole version and hash: 180 bytes, which leave room for 9 rows and not 11. A host's units were also
handed over together. Mending the bytes would bring units to about 85% rows, against 93% on a stream without parity and 80% with it (calculated). It would not mend the work. Each unit has its own ticket, and a call
number, a check of the version and a count for each expert, so a visit of 64 rows does that six or seven times. We did not run the stand-in.

## When to try again

If visits shrink to one to three packets, as without groups among thousands of hosts. Units are then a quarter to a third cheaper, and need no repeated tails, which were 13% of the bytes among 4,000 nodes of `tiny`.
