# Packets that fit any path

**Decision.** No packet is over 1,280 bytes, with every header and through two relays. There is no search for a path's
limit. QUIC's packets went from 1,372 bytes to 1,200, which costs a long message 0.6% more bytes and 15% more packets.

## The problem

A volunteer behind a WireGuard tunnel (1,420 bytes) could not join, and `doctor` blamed the firewall. A handshake was
1,428 bytes on the wire, a parity packet 1,468, and a relayed one up to 1,493. A member whose path narrowed was cut off.
No test saw it, because the lab's links all carried 1,500. They now have an `mtu`.

## The options

A full packet has about 55 bytes of IP, UDP and QUIC around its data. These shares are arithmetic.

| QUIC's packet | headers | needs |
| --- | --- | --- |
| 1,420, the most that leaves room for envelopes in 1,500 | 3.8% | a search on each connection, and a way to notice that it has narrowed |
| 1,372, as before | 3.9% | the same |
| **1,200** | 4.5% | nothing |

We read quinn's search (RFC 8899) and did not turn it on. It spends several full packets on each connection, of which a
trainer has thousands that each carry a few KB a second. It notices a narrowed path only after four bursts of loss, which
at one message a second and a round trip of a second is several missed deadlines. And it can't see our envelopes or a
move to a relay, since QUIC is told that the path never changes.

## Making the envelopes fit

QUIC allows no less than 1,200, so IPv4 leaves 52 bytes: 28 for a handshake's envelope and 12 for each relay.

- **A relay's envelope** was 13 bytes for ports over 16,383. The port now takes two.
- **An introduction** named its peer in 32 bytes, and now in 7. A key that matches a given member's first 7 bytes takes
  2^56 tries, and would only spoil introductions by helpers that both are connected to.
- **Parity** listed 4 bytes for each packet of its group, 68 in all, and now has 12. The group is the packets that came
  last on that connection, and the XOR of their tags checks the guess. A straggler from an earlier group can spoil a
  repair, unless it was itself rebuilt.

Over IPv6 a direct packet fits 1,280 too, and so does data through one relay. A relayed handshake or parity packet would not.

## What else the change showed

One test of callers that lose nearly everything began to fail: the node took its uplink for an eighth of what it was. Its
one healthy peer wrote every two seconds, so in the second between, every packet seemed to have queued. A prompt
acknowledgement in the last three seconds now counts against lowering the estimate while some peers are choked.

## An open member that returns

Six members, of whom two were open, failed 136 of 688 joins. We expected a fault in the DHT's retries. In fact the one
open member had returned *at a new address* while the other was off. The others' routers admit only addresses that they
have written to, and nobody could tell them the new one, so no protocol can do better without an outside meeting point. A
host name in the invite is one. With returns at the old address, three seeds failed 0 of 2,040 joins.
