# Finding experts in the DHT

**Decision.** A host signs all its DHT records as one announcement, and renews a 26 s lease on it with a few bytes.
Trainers keep a cache of all records, which they refresh mostly from 16 keys. Among 1,000 nodes that costs a trainer
11.1 KB/s, a change reaches it in 2.0 s at the median, and a crashed host is gone from every cache after 26.0 s.

## The problem

A trainer's gate needs all 272 prefix records of a 16 x 16 x 16 grid at every step, so it reads a cache. Promise 5 gives
a dead host 30 s to leave every cache, so each of about 7,800 records (1,000 hosts, 8 keys each) must be confirmed to
every trainer several times in 30 s. Plain Kademlia would look up and fetch each key each time. By arithmetic, not by
measurement: 272 keys every 4 s is 68 reads per second for each trainer, each with its records' signatures, and 100
trainers would check 195,000 signatures per second, or 10 cores' worth.

## What we built

A key's *replicas* are the nodes nearest to it, which store its records. A *writer* is a host that announces records,
and a *watcher* is a node that keeps the cache, such as a trainer.

- **One signature for each writer, and leases apart from content.** A host signs all its records as one announcement
  that says nothing about time. Replicas hold it under a 26 s lease, which the host renews with a few bytes over its
  authenticated connection. Every node checks a signature once.
- **A lease belongs to the announcement, not to a key.** So reading a first-axis key renews its 230 writers under all
  their keys, and shows whatever they newly host. A watcher reads its 16 fullest keys every 4 s and the others in turn,
  2 a second. It also means that a host stays visible while any one of its 24 or so replicas does, which is why 3
  replicas for each key are enough.
- **No two clocks are compared.** A reader is told what is left of a lease, and counts it from when it asked. A writer
  dates a renewal by the replica's own clock, as the last reply showed it, so a renewal that is repeated, or that waited
  in a paused replica's socket, adds nothing.
- **Lookups are made once.** The table remembers the 8 nearest peers of each key in use, and every reply names any
  nearer ones that the asker lacks. Writers never look up at all: their renewals walk toward the key.
- **A newcomer's lookup is recursive,** forwarded over open connections, since each step of an iterative lookup costs a
  handshake as well as a call.

Reasoned about and not built:

| option | why not |
| --- | --- |
| Gossip every announcement to every node | Simplest, and a newcomer's first peer would know everything. But hosts that don't train would check and hold all 4,000 announcements too, and a lease would spend half its life spreading. |
| Replicas push changes to subscribers | Liveness still has to be polled, and a first-axis replica would send each change 1,000 times. |
| A signed heartbeat, or a hash chain, for each renewal | It would stop a replica from lying about a lease, for 16 to 64 bytes a writer in every read instead of 1. Such a lie only makes a client call a dead host, which it survives anyway. |
| Order a writer's announcements by clock or by a stored counter | Clocks are wrong and disks are lost. Announcements are ordered within one incarnation of a node; between incarnations the later lease wins. |

## Measured

`cargo run --release -p hivemesh-dht --example scale -- NODES WATCHERS SEED [RTT_MS]`: the real `net` and `dht` on
virtual time and home links, all joining through one founder within 30 s. One seed each. Caches are sampled on 10
watchers, twice a second. Bytes include QUIC, IP and UDP.

| | 300 nodes | the same, reading every key every 4 s | the same, newcomers look up iteratively | 1,000 nodes | 1,000, every round trip 1 s |
| --- | --- | --- | --- | --- | --- |
| watchers, keys | 30, 132 | 30, 132 | 30, 132 | 100, 272 | 10, 272 |
| from the last join until watchers know every record | 8.0 s | 6.2 s | 8.0 s | 8.5 s | 11.2 s |
| cores for the idle swarm, simulator included (a busy machine) | 0.38 | 0.67 | 0.41 | 1.9 | 1.1 |
| KB/s sent, p50 and max: not watching | 1.4, 3.4 | 1.4, 4.4 | 1.4, 3.4 | 1.1, 8.8 | 1.0, 4.9 |
| KB/s sent, p50: watching | 6.5 | 8.3 | 6.5 | 11.1 | 14.2 |
| connections, p50 and max: not watching | 55, 171 | 70, 171 | 55, 171 | 48, 380 | 46, 313 |
| connections, p50: watching | 154 | 233 | 154 | 252 | 282 |
| a change reaches a watcher, p50 and p99 | 1.5, 3.5 s | 1.5, 2.5 s | 1.8, 3.8 s | 2.0, 4.0 s | 2.8, 5.0 s |
| a newcomer's lookup, p50 and p99 of 320 | 1.2, 2.3 s | 1.1, 2.3 s | 1.9, 4.5 s | 1.3, 3.1 s | 3.1, 7.6 s |
| the same just after a tenth crash; failed or partial | 1.2, 2.7 s; 1 | 1.1, 2.9 s; 0 | 2.1, 4.6 s; 0 | 1.3, 3.4 s; 0 | 3.1, 7.8 s; 0 |
| the crashed are gone from caches after | 26.0 s | 25.8 s | 25.8 s | 26.0 s | 25.0 s |
| live records missed in the crash; with a third cut off for 45 s | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| both sides merged after healing | 10.2 s | 6.2 s | 9.8 s | 10.8 s | 16.8 s |

The two alternatives were edits of a line or two, and were not committed. Reading every key buys a second at the tail,
for three quarters more CPU with only 132 keys and a tenth of the nodes watching, so we kept to the 16 fullest keys.
Recursive lookups halve a newcomer's tail. The 1,000-node column is from before the last fixes below. A repeat after
them, stopped before its crash, gave 2.2 cores, 12.5 KB/s for a watcher, and newcomers' lookups of 1.3 and 2.6 s.

Two aims were missed. We wanted a newcomer's lookups within 4 s even when every round trip is 1 s; half are, but the
slowest took 8, which would break promise 5 in such a swarm ([since halved](bugs/late-joins.md#two-misses-that-we-knew-of)).
And the 48 replicas of the first-axis keys each hold a connection to some 230 writers, above the 150 that we wanted for
a node that doesn't train.

## What went wrong

- **Withdrawals didn't travel.** When a host dropped a key, its replicas stopped listing it. But readers never remove a
  record just because a replica lacks it, so they kept the old one for up to 26 s. A test of a moved expert caught it.
  Listings now also name writers that have lately left the key.
- **"Nothing changed" cost a newcomer two round trips.** A node that forwarded a lookup sent the digest of what it had,
  got a list of tags, and then fetched the announcements. At round trips of 1 s that took 5 s and timed out. Forwarded
  lookups now ask for the announcements outright.
- **A replica could serve expired records just after waking.** We assumed that the network layer's
  [noticing a sleep](transport.md#noticing-a-sleep) was enough. But it notices only from peers that it knew, and a
  stranger may ask first. Our test passed twice with the defence switched off, because it failed to keep packets out of
  the sleeper's socket. Once it did, it failed with the defence on as well. Now a replica answers a stranger only after
  hearing from a peer that it knew before, and the test fails without that.
- **That defence then made live replicas look dead.** It pinged a known peer and waited for the reply, which at round
  trips of 1 s made every first read overdue. Now any known peer that speaks will do. We fixed two more delays with it.
  The upkeep task dialled an address that `join` was still dialling, so the new connection was replaced and its calls
  were sent again. And lookups crept along open connections where one handshake would have reached the replica.
  Together, at 1,000 nodes and 1 s, newcomers' lookups went from 4.0 and 9.1 s (p50 and p99) with 13 of 640 failing to
  3.1 and 7.6 s with none, and a watcher's traffic from 28.6 to 14.2 KB/s.
- **A first read was cancelled at its caller's deadline,** so a client that asked again after 2.6 s started from
  nothing. It now runs on, and the next call joins it.
- **A wall clock that jumps forward looks like a suspend,** and empties that node's cache until its next reads. Our
  crash test first set its wrong clocks at the moment of the crash, and counted that as records flickering. We made it
  set them when the swarm forms, and accepted the cost of a jump. A second reader judged that weaker, since nothing then
  tried a jump, and brought the old fault back as its own test. The dead must still go within 30 s, and watchers must be
  complete again within 10 s (they took 2 to 6.5).
- **The jump could also break promise 5,** as that reader found. A key whose replicas all jump is empty until its
  writers renew, every 7 s. We tried 120 nodes, with a tenth crashing and 72 newcomers starting at that instant. The
  slowest newcomer had every live writer of its key after 10.8, 8.9 and 9.4 s when every clock jumped (seeds 11 to 13),
  and after 3.2, 4.6 and 9.2 s when a quarter did. Without a jump it took 2.8 s (seed 11). A replica that wakes now
  [asks its writers](bugs/late-joins.md#two-misses-that-we-knew-of) at once.

## What is not defended

`lookup` has since come to [ask the hosts themselves](bugs/dead-hosts-listed.md), so neither of these puts a dead one in its answer.

- A *reader* whose monotonic and wall clocks both froze serves its old cache until it first hears a peer. Nothing local
  can tell it that it slept. The test allows 3 s for this.
- A member can keep a dead writer's genuine record alive by lying about its lease, hide records that it keeps, or, with
  some 160 identities, fill a replica's 32 MB. It can't forge a record, or renew another's at an honest replica.
