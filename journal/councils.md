# Councils: a few large Raft groups

**Decision.** Ownership and saves are decided by *councils*: Raft groups on `raft-rs`, one for each 512 parts. Each node
belongs to one council, whose leader polls it. Candidates stand for election in a fixed order, and a failover doesn't
wait for the old owner's lease. Among 1,000 nodes, custody cost the median node 0.1 KB/s and a leader 92 KB/s, and a
crashed owner's parts were served again after 8.4 s at the median.

## The problem

Something must settle who owns each of up to 4,096 parts while any node may die, and it must cost almost nothing: 1,000
nodes share one machine in the lab, and real ones share a home uplink with training.

Figures are from `cargo run -p hivemesh-custody --example figures`: custody, the DHT and the network layer on virtual
time, with round trips of 100 to 1,000 ms, 0.5% loss, and 8 KB checkpoints. Times to an event are over 60 seeds of 16
nodes.

## The library

`raft-rs` 0.7 does no I/O, so a seed replays it. `openraft` runs its own tasks and timers; we only read it. `raft-rs`
needed three work-arounds:

- Its protobuf decoder can be crashed, so messages travel as our own serde types.
- It draws election timeouts from the thread's random generator, so we set them before each tick.
- It panics on input that an honest peer would not send, so a fuzz-tested filter stands in front of it.

The fuzz test found nothing that reading the source had not. Random faults did: a voter that is being removed can win an
election, apply its own removal, lead on, and then panic on its next commit. It now steps down.

## Each node belongs to one council

The obvious design lets any council place parts on any node. Then a node's four parts belong to four councils, and it
needs connections to four leaders, four leases, and four commits for each save. We only reasoned about that one. Instead
a council draws its owners, holders and voters from its own members. So a node's parts share one lease, one message to
each holder and one commit.

A node's id picks its council, so councils differ in size by chance: by about 18% at 32 members and 9% at 125. Every
extra leader is also another chance that a crash hits one. For both reasons councils are few and large. While a swarm is
small, each node serves several.

| nodes, parts | formed after | custody KB/s per node: median, most | saves KB/s, median | connections: median, most |
| --- | --- | --- | --- | --- |
| 64, 520 | 10.8 s | 0.1, 42 | 21 | 14, 63 |
| 50, 4,104 | 31.7 s | 2.5, 43 | 140 | 32, 49 |
| 1,000, 4,104 | 45.4 s (all started by 34 s) | 0.1, 92 | 11 | 24, 507 |

The "most" is the leader. By our estimate most of its bytes replicate saves' log entries to its voters.

A leader first estimated the swarm's size by summing its members' shares. But that sum depends on the leader's own last
answer, and at 1,000 nodes some councils settled on "everyone serves two". Nodes then ran 2 to 7 parts, and a leader
sent 135 KB/s. It now counts only those for whom it is the first council, which gives 3 to 6 parts and 92 KB/s.

## The leader polls

In our first sketch, members checked in and the leader nudged them when it had news. That is two mechanisms, and a round
trip and a half for every instruction. When the leader calls, one message is the heartbeat, the lease and the
assignment, and a new leader reaches everyone in the council's state without waiting to be found. Only this was built.

## Election timeouts

Raft's randomised timeout assumes that a round trip is much shorter. Ours is up to a quarter of it, so we tried
staggered, fixed timeouts too. The randomised ones are at `b120306`.

| | leader's crash to new leader: p50, p90, max | power back to all served: p50, p90, max |
| --- | --- | --- |
| random, 4 to 8 s | 6.2, 11.2, 16.8 s | 10.8, 17.2, 22.6 s |
| **in turn, 0.75 s apart from 4 s** | 6.0, 6.6, 7.2 s | 10.6, 12.0, 16.6 s |

The medians are the same. The tail comes from split votes, and failover is judged by its tail.

## Leases are longer than failovers

The textbook design waits for the old owner's lease to expire before naming a new one. The lease must then be short for
quick failover, and long to outlast an election, and at these round trips no length is both. But none of our promises
rests on the lease, so we don't wait. A failover takes 8.4 s (p50; max 10.4 s) under a lease of 30 s.

We guessed that 30 s was long enough for anything, and
[the simulator showed otherwise](bugs/bugs-from-the-simulator.md#an-owner-stopped-answering-when-its-council-had-no-leader).
When a council had no majority for longer, healthy owners refused their callers, which breaks the promise that a live
expert can be reached. So an owner with no leader now goes on serving, as a *caretaker*.

## Telling a leader from an impostor

Any member can write a DHT record that says "I lead council 3", and holders drop copies on a leader's word. We thought
that a chain of configurations from the founder would grow without end, and trusting the last known voters doesn't
protect newcomers. So at first the organiser certified one signing key for each council, which was kept in the
replicated state and used by each leader. It cost two signature checks per term, and a recovery was just a new key. But
any past voter could speak for its council, so [we replaced it](no-shared-secret.md).

## Telling an owner from an impostor

Any member can also list itself in the DHT as a part's owner. A client takes the claim with the highest epoch, and by
promise 2 refuses lower versions ever after. So one false claim with a huge epoch would have cut that client off from
the part for good. We saw this on paper and not in a run. Only the last option was built:

- **Ask the council at each change of owner.** That puts councils on the path of failover, and a newcomer that sees two
  claims needs 3 or 4 s more of its 10.
- **Believe first and audit later.** Undoing a false version lowers the client's floor, and a stale answer from a
  council would then break promise 2.
- **Ownership certificates.** The council signs (part, owner, epoch). A client asks for the certificate in its first
  message of an epoch, and reports no version until it has checked it. That costs two signature checks for each part and
  epoch. A direct call needs no extra round trip, and a trainer's gate starts using a new owner one round trip later.

That left a hole, which we found by reading. A direct caller tried the highest claim first, and gave up on a claimant
only when it *answered* without a certificate. One that said `busy`, or nothing, hid the real owner for good.
Blacklisting it would also blacklist an honest new owner whose first reply was slow. So it is only demoted: a live rival
is called first, and if there is none it is still called.
