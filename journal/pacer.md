# One pacer, and a link that nobody tells us about

Figures come from the `measure` example of `hivemesh-net`, on virtual time. The designs that were
switched off for comparison are in commit `ff7597c`.

## The problem

A round of calls is a burst to many peers through one home link, whose router holds 200 ms. Each
connection carries a few packets and never sees the queue that they make together. Without a pacer, 16
calls of 130 KB on a 45 Mbps link sent 1.49 times their payload and a round took 2.50 s (median). With
it they sent 1.13 times and took 1.16 s.

The pacer has to find the link's rate with feedback that is up to a second old. Raising the rate by a
quarter until something goes wrong would overshoot by 250 ms, more than the router holds. We ruled that
out by arithmetic and did not build it.

## The uplink

**Measure bounds, not signals.** A packet that is acknowledged had left our link by then, less its
connection's shortest round trip; so had everything that we sent before it, to anyone. Bytes over that
time is a lower bound on the rate. Slow peers only loosen it, and it is exact whenever our own link had
a queue. The estimate is the best such bound.

**Probe with a burst of known size.** Every 640 ms the pacer lets 90 ms more through at once, and then
waits for it to drain. A faster link swallows it, and the bound rises. Otherwise it stands in the queue
briefly. Nothing is lost, however late the news.

**Come down only on evidence**: two seconds running with two of three signs (the pacer was holding
messages back; no packet to any peer escaped a 100 ms queue; over 4% was lost).

## The downlink

Its rate is the most that has been seen to arrive. Replies are booked against it before their requests
leave, and senders of long messages are granted what calls leave over. In a swarm like `full-size`
(`measure mixed`: 16 nodes, each sending 65 KB to every other every 2 s and a 3 MB save every 10 s, which
is more than the slowest links can carry):

| | calls that missed 3 s | saves: median, p95 |
| --- | --- | --- |
| booking and grants | 51 of 10,095 | 4.0, 30.7 s |
| no booking | 91 of 9,930 | 4.0, 30.4 s |
| no grants | 282 of 9,330 | 3.6, 9.0 s |

Grants are a real trade: saves to a full downlink wait so that calls don't fail. In that run the nodes
believed 89% to 103% of their uplinks, and 90% to 96% of their downlinks.

Those with farthest to go leave first. For 64 calls of 10 KB at 20 Mbps, that shortens a round from 1.23
to 1.01 s.

## A flooded downlink

[The Python benchmark](python.md#the-visits-that-were-not-learned-from) found this, since its trainers use all of a link. Replies were booked with
a sixteenth for parity, but it costs a whole packet, which is a third of a reply of 4 KB. So a node whose downlink was its narrower way asked
for more than it carried. Worse, what the router then dropped was sent again unbooked, so booking at even the right rate kept the flood going for
good. After 10 s the standing queue was taken for part of each round trip, and no longer showed. Now each second in which requests were held back
and the link was flooded all the same cuts what replies may book by a fifth, and each other second gives back 4%.

Calls that failed, with 64 hosts asked for 8.5 KB each as fast as the backlog allows, on virtual time:

| | a steady 16 Mbps | 20 to 60 s after 24 Mbps falls to 16; answers' Mbps |
| --- | --- | --- |
| as it was | 57% | not run |
| a whole packet of parity | 0 | 52%; 5.9 |
| **and a cut of a fifth** | under 0.5%, the test's limit | 0; 9.7 |
| or of a tenth | not run | 0; 10.2 |

With replies of 30 KB the milder cut lost up to 1.2% of calls, against 0.45%, so we kept the other. `measure mixed` is the same with and without.

## Long transfers

Three transfers of 6 MB at 1% loss, starting with no connection and no knowledge of the link:

| sender, receiver, round trip | seconds |
| --- | --- |
| 20, 20 Mbps, 500 ms | 5.1, 3.7, 3.9 |
| 50, 10 Mbps, 500 ms | 6.7, 5.8, 6.0 |
| 50, 50 Mbps, 1,000 ms | 7.2, 4.7, 3.1 |
| 2, 50 Mbps, 100 ms | 27.4, 27.4, 27.5 |

The first guess is 10 Mbps, so a much slower link is flooded for some seconds before the estimate comes
down: in the last row the sender sent 1.42 times its payload. Its first transfer took 44.4 s while
retransmissions went round the pacer and kept the flood going. They now wait too when the link is full. We
also tried charging each lost packet to its transfer's pace, and dropped that: under a small grant the
debt stalled saves (p99 76 s, against 37).

## Wrong guesses

- **That a connection's shortest round trip is its true one.** A trainer calls its hosts in the same order
  every round, so the last of them was never measured through an empty link, and a 20 Mbps link was
  believed to be 24. Each connection now remembers how much of our own queue its samples stood in, and
  its floor only creeps upward. It is still up to 15% too high when the downlink is full as well.
- **That the estimate should fade with age.** Every bound is a little low, so each fading took a few
  percent off, and an 8 Mbps link settled at 6.6.
- **That replies could be booked in the order in which requests leave.** Far hosts go first, so all the
  replies came at once. They are now booked on a calendar, by when they will arrive. That alone made it
  worse (180 of 800 calls missed, against 111), because a request that had been held back went to the end
  of the uplink's queue and missed its booking. With those going first it was 60, and 7 once
  [lost last packets](tail-loss.md) were mended.
- **That a message may be accepted if its bytes fit before its deadline.** Headers and parity add 11%, so
  an overloaded link ran just late for everyone: of 2,000 calls, 229 were answered and 765 timed out. It
  now counts them, keeps 200 ms in hand, and checks again as each message reaches the front.
