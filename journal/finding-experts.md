# Finding experts

## The problem

A trainer's gate needs all 272 prefix records of a 16 x 16 x 16 grid at every step, so it reads a cache. Promise 5
gives a dead host 30 s to leave every cache, so each of about 7,800 records (1,000 hosts, 8 keys each) must be
confirmed to every trainer several times in 30 s. Plain Kademlia would look up and fetch each key each time. By
arithmetic, not by measurement: 272 keys every 4 s is 68 reads a second for each trainer, each with its records'
signatures, and 100 trainers would check 195,000 signatures a second, or 10 cores' worth.

## What we built

- **One signature a writer, and leases apart from content.** A host signs all its records as one announcement that says
  nothing about time. Keepers hold it under a 26 s lease, which the host renews with a few bytes over its
  authenticated connection. Every node checks a signature once.
- **A lease belongs to the announcement, not to a key.** So reading a first-axis key renews its 230 writers under all
  their keys, and shows whatever they newly host. A watcher reads its 16 fullest keys every 4 s and the others in turn,
  2 a second. It also means that a host stays visible while any one of its 24 or so keepers does, which is why
  3 keepers a key are enough.
- **No clocks compared.** A reader is told what is left of a lease, and counts it from when it asked. A writer dates a
  renewal by the keeper's own clock, as the last reply showed it, so a renewal that is repeated, or that waited in a
  paused keeper's socket, adds nothing.
- **Lookups are made once.** The table remembers the 8 nearest peers of each key in use, and every reply names any
  nearer ones that the asker lacks. Writers never look up at all: their renewals walk toward the key.
- **A newcomer's question is passed along** open connections instead of being walked, since each step of a walk costs
  a handshake as well as a call.

Reasoned about and not built:

| option | why not |
| --- | --- |
| Gossip every announcement to every node | Simplest, and a newcomer's first peer would know everything. But hosts that don't train would check and hold all 4,000 announcements too, and a lease would spend half its life spreading. |
| Keepers push changes to subscribers | Liveness still has to be polled, and a first-axis keeper would send each change 1,000 times. |
| A signed heartbeat, or a hash chain, for each renewal | It would stop a keeper from lying about a lease, for 16 to 64 bytes a writer in every read instead of 1. Such a lie only makes a client call a dead host, which it survives anyway. |
| Order a writer's announcements by clock or by a stored counter | Clocks are wrong and disks are lost. Editions are ordered within one life; between lives the later lease wins. |

## Measured

`cargo run --release -p hivemesh-dht --example scale -- NODES WATCHERS SEED [RTT_MS]`: the real `net` and `dht` on
virtual time and home links, all joining through one founder within 30 s. One seed each. Caches are sampled on 10
watchers, twice a second. Bytes include QUIC, IP and UDP.

TABLE

## What went wrong

- **Withdrawals didn't travel.** When a host dropped a key, its keepers stopped listing it, and readers, who never
  remove a record because a keeper lacks it, kept the old one for up to 26 s. A test of a moved expert caught it.
  Listings now also name writers that have lately left the key.
- **"Nothing changed" cost a newcomer two round trips.** A node that passed a question on sent the digest of what it
  had, got a list of tags, and then fetched the announcements: 5 s and a timeout at 1 s round trips. Passed-on
  questions now ask for the announcements outright.
- **The first instant after waking.** We assumed that `net` noticing a frozen clock was enough. It notices from peers
  that it knew, and a stranger may ask first. Our test of this passed with the defence switched off, twice, because it
  failed to keep packets out of the sleeper's socket. Once it did, it failed with the defence on as well: the chain of
  witnesses never started. Now a keeper answers a stranger only after hearing from an acquaintance (`vigil.rs`), and the
  test fails without that.
- **A calendar that jumps forward looks like a suspend,** and empties that node's cache until its next reads. Our crash
  test first set its wrong clocks at the moment of the crash, and counted that as flicker. It now sets them when the
  swarm forms; the cost of the jump is real, and we accept it.

## What is not defended

- A *reader* whose clock and calendar both froze serves its old cache until it first hears a peer. Nothing local can
  tell it that it slept. The test allows 3 s for this.
- A member can keep a dead writer's genuine record alive by lying about its lease, hide records that it keeps, or,
  with some 160 keys, fill a keeper's 32 MB. It can't forge a record, or renew another's at an honest keeper.
