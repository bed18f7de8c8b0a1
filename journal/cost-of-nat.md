# What symmetric NAT costs

**Decision.** A leader gives no parts to the members that most others would reach through relays, while others have room.
With 70% of a small swarm behind symmetric NAT, that took timeouts from 21% to 3%, and the rate from 20% of an open
swarm's to 32%. With 25% the rate stays at about 70%. **We had aimed at 60% and 85%, which no placement can reach** while links are full.

The small swarm has 20 members that all train, on virtual time, with uplinks of 5 to 10 Mbps and rows of 512 numbers. The
mixes are 20 / 55 / 25 and 15 / 15 / 70 per cent of open, port-restricted and symmetric. Each figure is from one run.

## The limit

With 70% symmetric, relays were offered 1.7 MB/s and passed 1.0, even with most trainers at their least pace. We expected to
need better relays. But every byte to or from such a member crosses an open member's link, and an all-open swarm already
uses three quarters of its uplinks. A token costs its trainer about 1.0 KB and its hosts 0.7, and a relay sends both.

- **70%.** At best, the three open members answer every call and do nothing else. That is 36% of the open rate.
- **25%.** A symmetric trainer's token costs the others about as much as one of their own. So those members add nothing,
  and the limit is 76%.

## What we tried

Tokens/s in the second half of 80 s. All open made 7,833.

| change | 25% | 70% | timeouts at 70% |
| --- | --- | --- | --- |
| none | 5,280 | 1,715 | 24% |
| a full relay prefers handshakes and short packets | | 1,743 | 25% |
| no parts and few copies for a node whose connections are mostly relayed | 5,847 | 2,788 | 4% |
| that, and relays allow bursts twice as long | 5,848 | | |
| that, and relays give 70% of their uplink, not 40% | 5,571 | | |
| that, and open members host 0.4 of a share | 5,585 | | |
| that, with 70%, 0.3 of a share and the preference | 5,507 | | |
| **the leader foresees who will be relayed** (a later build, where all open made 7,978) | 5,449 | 2,969 | 5% |
| the same, when half the homes have [IPv6](ipv6.md) | 5,872 | 3,735 | 7% |

With uplinks of 10 to 50 Mbps, the third row made 77% and 30% of the open rate.

Counting a node's own relayed connections ("Tell whether a node relies on relays for most of its peers") lost at full size.
A new node has met only open members, so parts were placed before anyone knew, and the stand-in with 70% was still moving them
after 300 s. A member now reports its kind of router and its families, and the leader counts the pairs.

## At full size

The stand-in for 200 members, for 300 s. It has no memory limits, which in a real swarm of that size would force parts onto relayed members.

| mix | placement | tokens/s | timeouts | late joins, of 32 | experts that answer at the end |
| --- | --- | --- | --- | --- | --- |
| all open | | 13,429 | 1% | 0 | 100% |
| 25% | as before | 8,646 | 16% | 2 | 91% |
| 25% | by own connections | 8,027 | 11% | 0 | 100% |
| 70% | as before | 3,579 | 55% | 31 | 25% |
| 70% | as before, and relays prefer short packets | 1,656 | 50% | 19 | 42% |
| all open, later build | | 9,502 | 1% | 0 | 100% |
| 25%, later build | **foreseen** | 6,522 | 9% | 0 | 100% |
| 70%, later build | **foreseen** | 1,333 | 21% | 0 | 100% |

So there it keeps the promise of joining, and the whole model in use. Of the open rate, 25% went from 64 to 69%, and 70% fell from 27 to 14%.

## Not built: guessing ports

A port-restricted router can be joined to a symmetric one by brute force: one side opens some hundreds of ports, and the
other tries as many. If that always worked, 30% of the second mix could host. A run with 30% open made 5,613, or 70% of the
open rate, so it is the one way that we know to the aim. We left it out on these arguments:

- Each pair takes about 450 entries in the two routers' tables. Symmetric NATs are often carriers', which ration entries, and a full
  table [cuts the household off](flows.md). At a safe pace, a member among 500 would need over an hour.
- It is a port scan from volunteers' homes, at an address that another member names.

## Six members whose saves stopped

A run of six had left a shard unsaved for 85 s. In its replay, both open members and one other are off, and one of the
three that remain is behind symmetric NAT. No route to it exists, and a save needs three copies. With IPv6 beside IPv4,
the same seed has no stall.

An open member that [returns at a new address](small-packets.md#an-open-member-that-returns) is the same kind of limit:
136 of 544 joins failed, and none when it kept its address. With two families, one unchanged address is enough.
