# Hosts behind relays learned from too few of their rows

**Decision.** Trainers report running totals of their rows' outcomes. Two peers choose their relay by a hash. A round allows a relayed
host two legs of a round trip. Each mends a fault of its own.

With half of `far.toml`'s nodes behind symmetric routers, [five hosts of twelve learned from 53 to 74%](../second-reading-of-routing.md#relays) of their rows.
All figures here are from whole nodes on virtual time, one run each.

## Reports counted twice

A trainer can't tell a lost request from a lost reply, so a report of what is new is either lost or counted twice. Totals can be
repeated and reordered, and a host counts only their rise. It takes the first that it hears from a client as its starting point, since it
may have counted those rows before it restarted. A client that has forgotten a host begins a new series, with a higher number.

We had thought that this was most of the shortfall. It wasn't: with totals, two hosts still learned from only 60% and 67%.

## One relay carried nearly everything

We listed each call's outcome by trainer and host. The failures were between relayed pairs whose round trips were only 350 to 420 ms.
Counting at the relays showed why. Of six open nodes, one was offered 49 MB in 90 s and dropped 8 of them, one carried 20, and four carried none.

Both ends of a connection must favour the same relay, and they did so by taking the lowest address. That is the same relay for every pair.

The table gives the share of the worst host's rows that were answered in time both ways, over the first 90 s.

| change, each by itself unless it says so | worst host | relays in use | dropped by relays, MB |
| --- | --- | --- | --- |
| none | 62% | 2 | 8.2 |
| a relay with a queue probes for a faster uplink | 63% | 2 | 8.0 |
| a relay has no limit (only to test the guess) | 89% | 2 | 0 |
| clients choose among their near relays by a hash | 84% | 2 | 4.2 |
| **pairs choose among their relays by a hash** | **94%** | 4 | 0.6 |
| both hashes | 89% | 4 | 1.1 |
| the pairs' hash, and a connection tries a better relay each minute | 93% | 5 | 0.5 |
| both hashes, and that | 95% | 4 | 0.0 |

We took the pairs' hash alone: it is ten lines, and the rest added nothing here. On seed 3 it took the worst host from 77% to 97%.
A node still keeps the first two open peers that it meets unless others are 150 ms nearer. In a large swarm the clients' hash may
therefore matter, which we didn't measure.

## A far host behind a relay

Seeds 4, 5 and 6 still had one host at 52 to 56%, while the next worst had 94% or more. A round waited for no round trip over 1 s, which is the longest
of one path, and a far host's path through a relay is two. It now allows a second for each leg, and seed 4 passes.

An earlier trial of 2 s for every host had shown no gain, because on seed 2 the far host is not the one that suffers.
