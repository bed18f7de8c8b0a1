# A node that backed off by mistake stayed backed off

**Decision.** A node goes on [backing off](../backing-off.md) while nine tenths of its acknowledgements are late. Half used to be enough.
The simulator's nodes now back off as real ones do.

## How we knew

[The whole `loom`](../the-whole-loom-again.md) fell steadily from 64 useful tokens/s a node to 21, before and after its crash. Its stand-in, with the same churn, stays flat for 900 s.
So we looked for what real nodes have and simulated ones lack. The lab's nodes watch for a standing queue, whatever `HIVEMESH_BACK_OFF` says, and the simulator's never did.
With no household at all, fifty real nodes had kept to a quarter of their links for 1 to 2% of their time, and a hundred for 4.6%.

With that switched on, the stand-in showed why. Where links are full, two thirds of all acknowledgements are over 60 ms late, and over half are in nine seconds of ten.
A node that has backed off still sees about half. It needed five seconds in a row under that to stop, so one mistake lasted over 45 s in the trace that we read.

## The options

The stand-in for 200 at K = 8, on three cores, with the whole `loom`'s links and churn, for 900 s on seed 1601. Each is one run.

| goes on while this share is late | time backed off | useful tokens/s a node | `moved` calls | holds for a download | ends among busy peers |
| --- | --- | --- | --- | --- | --- |
| never backs off | 0 | 101.2 | 4,200 | | |
| 0.5, as before | 2.5% | 97.9 | 7,227 | yes | no |
| 0.8 | not run | | | yes | no |
| 0.85 | not run | | | yes | yes |
| **0.9** | 0.7% | 100.4 | 4,614 | yes | yes |
| 0.95, by the same test as for beginning | 0.6% | 101.4 | 5,360 | no | yes |

The last two columns are tests in `back_off.rs`. The last row is the commit "Try one test of a queue, to begin backing off and to go on". It is the simplest, but after a loss TCP's queue
stays short for longer than the node waits. Rates within 3% of each other are noise here.

With twice as many toy nodes (K = 4, for 500 s) the old rule cost more, and its share of the time rose from 5% to about 10% through the run:

| goes on at | time backed off | useful tokens/s a node | the same in each 100 s | `moved` calls |
| --- | --- | --- | --- | --- |
| 0.5 | 5.9% | 98.4 | 89, 114, 99, 100, 90 | 24,209 |
| **0.9** | 1.5% | 104.7 | 90, 117, 104, 107, 107 | 11,080 |

**The price.** In one of `measure household`'s four cases, a download from another device got 35% of the link, where it had 46%. In the other three its share is the same.

## What it doesn't show

We had hoped that this was the whole `loom`'s decline: a spell gets harder to end as there are more acknowledgements to average, and the rate fell to about a third.
The cost does grow with the swarm: 3% among 25 toy nodes, and 6% among 50, or 16% in their last 100 s. Real nodes have more delay too, from their processors. But that is far from two thirds, and a toy of 100 was too slow to finish.
**The decline is still not explained,** and only another run of 200 real nodes can tell.
[Needless moves](needless-moves.md) are another candidate. At the end, 21 tokens/s is about what the controller's least share of the link gives, which is 8%.
