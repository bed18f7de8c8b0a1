# Backing off for the household

**Decision.** When other programs want the link, a node treats it as a quarter as fast, and its peers pace their calls
to it. When they want the CPU, it takes a quarter of a core. It detects them from the system's counters less its own
share, and from a standing queue. With real nodes, a game or a video call on the same computer is noticed in 3 to 5 s,
and is then delayed by 5 ms or less, where it was delayed by 63 to 75. A download gets 80% of what it gets alone. With
no other traffic, nodes of `home` backed off by mistake for 0.3% of their time. **A game or a call on another device is
not noticed,** and is protected only by `--back-off always`.

## The problem

A node fills 80% of its link, probes it with bursts of 110 ms, and is sent calls that arrive at their senders' full
rates. With real nodes on a downlink of 10.5 Mbit/s, a game's round trip at the 95th percentile went from 140 to 285 ms,
a video call's from 148 to 425, and a download got 1.3 Mbit/s of 10.2.

## The options

These are arguments; only the last was built.

- **Keep the queue short at all times,** as LEDBAT does. That is the only way to protect a game that can't be seen. But
  a downlink's queue is made by senders who know nothing of each other, and one call of 65 KB from a link of 50 Mbit/s
  stands for 42 ms in one of 10. Every volunteer would pay at every hour, and links are what bounds the run. It is there
  as `--back-off always`.
- **Ping the provider's first router,** as some traffic shapers do. It would give a clean signal, but it sends outside
  the swarm, and it doesn't show a game either.
- **Pause, and hand everything over.** That takes a minute or more, with the link at its fullest.
- **Become a slow node.** The link's budget, load shedding and placement already follow the link's rate, and the budget
  for the CPU follows a cap. So backing off is two numbers, and no new controller.

The share is fixed, and not fed back from delay. Feedback comes up to a second late, and a quarter leaves room for a
call of 2 Mbit/s on the slowest link that we plan for.

## Noticing

**On the same computer,** the packets that the busiest interface has sent, less the node's own, show a game, a call and
a download alike, since a download sends acknowledgements. Sent packets are counted exactly by both the system and the
node, whereas received ones wait in a socket. For the CPU the rule is BOINC's. Other nodes on the computer count as the
node's own load there, but not on the link.

**On another device,** only a queue shows. A peer's queue delays that peer's acknowledgements, and ours delays them all.
If it stands while our own traffic is under the link's rate, somebody else is filling it.

**Priority** is lowered only for a pool that runs arithmetic, by the `thread-priority` crate. The disk's threads are on
the path of Raft's votes, so they keep theirs. Only Linux's was run.

## On virtual time

`measure household` in `hivemesh-net`. The node trains at 30% of the rate that it believes in, swaps saves, and is asked
to host 30% of its real link whatever it does, which is harsher than a swarm: there it would ask for fewer rows. Delay
is what both queues add at the 95th percentile, with a lost packet counted as a second. The download is one CUBIC flow.
"Unseen" means traffic from another device, and "seen" the same computer or `always`.

| Mbit/s up, down (seed) | game, ms: unseen, seen | call, ms: unseen, seen | download: before, unseen, seen | unseen download noticed after |
| --- | --- | --- | --- | --- |
| 10, 10 (1) | 169, 7 | 231 to 364, 4 | 15%, 60%, 62% | 2.3 s; 9.3 s in an earlier build |
| 20, 50 (2) | 67, 4 | 119, 2 | 71%, 79%, 82% | 4.0 s |
| 50, 20 (3) | 120, 2 | 148, 1 | 27%, 67%, 73% | 4.1 s |
| 10, 10, with short calls from 60 peers (4) | 39, 14 | packets lost, 15 | 17%, 17%, 46% | never |

The last row is a miss. Calls of under 4 KB are not paced, so there only asking for fewer rows would help. While a node
backed off, 29 to 58% of these calls were answered. With nobody else at home, none of the four backed off at all in
40 s.

## With real nodes

`scripts/household-run`: eight nodes with real-size experts on `homelinks`, and the household on the slowest downlink,
with round trips of 40 to 300 ms and no random loss. The machine had two to ten times more work than cores, so these are
rough. Delay is the round trip at the 95th percentile, from 5 s after the traffic began.

| | no swarm | `never` | `auto` | backed off after |
| --- | --- | --- | --- | --- |
| seed 1801, 10.5 Mbit/s down, still probing: game, ms | 140 | 285 | 180 | 3.5 s |
| call, ms | 148 | 425 | 199 | 3.4 s |
| download, Mbit/s | 10.2 | 1.3 | 6.5 | 3.5 s |
| seed 1811, 17.6 Mbit/s down, cut short: game, ms | not run | 135 | 81 | 3.8 s |
| call, ms | not run | 223 | 97 | 4.5 s |
| **seed 1812, 20.8 Mbit/s down:** game, ms | 119 | 194 | **125** | 2.7 s |
| call, ms | 125 | 188 | **126** | 3.2 s |
| download, Mbit/s | 20.0 | 12.5 | **15.9** | 3.6 s |

For the CPU, a `tiny` node shared two cores with two busy loops, and was shown counters that held only their times and
its own. With `never` it kept 0.79 cores and the loops got 0.93 together. With `auto` it backed off after 3.0 s and took
0.18, and they got 1.56; the rest went to other work on the machine. Alone, at 0.61 cores, it did not back off in 15 s.

**What it costs with nobody at home.** A node that isn't backing off sends exactly what it did, so the cost is the
seconds for which it is mistaken, which reports count as `backed_off_s`. None of these runs had faults, or a control
without backing off.

| | node-seconds backed off | |
| --- | --- | --- |
| `home`, seed 1805, 120 s | 26 of 7,680 | 81,000 useful tokens/s on a crowded machine; every promise held |
| `full-size`, seed 1804, 150 s | 6 of 2,400 | void, at 29% of what the links allow, with two calls up to 18 ms late |
| `full-size`, seed 1802, 200 s | 0 | void, at about a tenth |
| [300 nodes](flows.md), seed 1803, 150 s | 522 of 45,000 | void, with two thirds of all packets late |

Where links are really full, [mistakes lasted far longer](bugs/backing-off-among-busy-peers.md).

## Wrong guesses

- **That a queue which stands for three seconds is not ours.** A node that was itself nearly filling a link of 10 Mbit/s
  backed off for 30 s of 60 with nobody else at home, and a third of its calls failed. Hence the test on its own
  traffic, which has the opposite fault: where the node is that busy, it notices a download late or never.
- **That the pacer's minimum round trips would do as the base delay.** They take a queue of over 150 ms that has stood
  for 10 s for a new route, which is just what CUBIC leaves in a router that holds 200. The download of the third row
  got 40%. With a base that remembers for five to ten minutes, and a tenth less load, it got 65%. The price is that a
  real change of route, which delays all peers by 60 ms, makes the node back off for that long.
- **That probes were harmless at a quarter of the rate.** In the first run with real nodes the game was delayed by 40 ms
  and the call by 51. Nobody probes a link that is backed off now.
