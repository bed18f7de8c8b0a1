# Councils: how many, on what, and who talks to whom

**The problem.** Something must settle who owns each of up to 4,096 parts while any node may die, and it must cost
almost nothing: 1,000 nodes share one machine in the lab, and real ones share a home uplink with training.

Figures are from `cargo run -p hivemesh-custody --example figures`: custody, the DHT and the net on virtual time, with
round trips of 100 to 1,000 ms, 0.5% loss, and 8 KB checkpoints. Times to an event are over 60 seeds of 16 nodes.

## The library

`raft-rs` 0.7 does no I/O, so a seed replays it. `openraft` runs tasks and timers of its own; we only read it. The price of
`raft-rs` was three work-arounds. Its protobuf decoder can be crashed, so messages travel as our own serde types. It
draws election timeouts from the thread's generator, so we set them before each tick. And it panics on input that an honest
peer would not send, so a filter stands in front of it, with a fuzz test.

The fuzz test found nothing that reading the source had not. Random faults did: a voter that is being removed can win an election,
apply its own removal, lead on, and then panic on its next commit. It now steps down.

## A council is a cell

The plain design lets any council place parts on any node. Then a node's four parts belong to four councils, and it needs four leaders'
connections, four leases and four commits a save. We only reasoned about that one. Instead each node serves *one* council, which draws its
owners, holders and voters from its members, so a node's parts share one lease, one bundle a holder and one commit.

Ids pick the council, so cells differ in size by chance: about 18% at 32 members, 9% at 125. That, and the fact that every extra leader is
another chance that a crash hits one, made councils few and large: 512 parts each. While a swarm is small, each node serves several.

| nodes, parts | formed after | custody KB/s a node: median, most | saves KB/s, median | connections: median, most |
| --- | --- | --- | --- | --- |
| 64, 520 | 10.8 s | 0.1, 42 | 21 | 14, 63 |
| 50, 4,104 | 31.7 s | 2.5, 43 | 140 | 32, 49 |
| 1,000, 4,104 | 45.4 s (all started by 34 s) | 0.1, 92 | 11 | 24, 507 |

The leader is the "most". By our estimate most of its bytes are saves copied to its voters.

A leader first judged the swarm's size by summing its members' shares. But that sum depends on its own last answer, and at 1,000 nodes some councils
settled on "everyone serves two": nodes ran 2 to 7 parts, and a leader sent 135 KB/s. It now counts only those whose first council it is: 3 to 6 parts, and 92 KB/s.

## The leader polls

Our first sketch had members check in and the leader nudge them when it had news: two mechanisms, and a round trip and a half for every
order. With the leader calling, one message is the heartbeat, the lease and the order, and a new leader reaches everybody that its ledger
names without waiting to be found. Only the second was built.

## Who stands for election

Raft's usual random timeout assumes that a round trip is small beside it. Ours is up to a quarter of it. We built both (the random one is `b120306`).

| | leader's crash to new leader: p50, p90, max | power back to all served: p50, p90, max |
| --- | --- | --- |
| random, 4 to 8 s | 6.2, 11.2, 16.8 s | 10.8, 17.2, 22.6 s |
| **in turn, 0.75 s apart from 4 s** | 6.0, 6.6, 7.2 s | 10.6, 12.0, 16.6 s |

The medians are the same; the tail is split votes. Failover is judged by its tail.

## Leases are longer than failovers

The textbook waits out the old owner's lease before naming a new one. Then the lease must be short for failover, and long to outlast an
election, and at these round trips no length is both. But no promise of ours rests on the lease, so we don't wait: a crash is mended in 8.4 s
(p50; max 10.4 s) under a lease of 30 s.

We guessed that 30 s was long enough for anything. The simulator showed otherwise: when a council had no majority for longer, healthy owners
refused their callers, which breaks the promise that a live expert can be reached. Hence the caretaker in `docs/custody.md`.

## Telling a leader from a pretender

Any member can write a DHT record that says "I lead council 3", and a leader's word makes holders drop copies. Following a chain of rosters
from the founder grows without end, and trusting the voters last known leaves newcomers open. So the organiser signs one key, which the
ledger carries and each leader signs with. It cost two signature checks a term, and made recovery free: a new generation is a new key, and
spreads like any other mandate. The price is that a past voter can still speak for its council.
