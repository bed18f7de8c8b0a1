# A thousand hosts

**Decision.** A trainer reads only the top keys of the DHT's tree, and meets 64 new hosts a second, in an order of its own. Where there are groups, a swarm has at most about
1,024 hosts: beyond that, shards go to the members that have experts.

## Why nobody trained for 100 s

Among [4,000 real members](where-the-time-goes.md) half of the trainers had finished a step after 150 s, and 810 shards changed owner meanwhile. Among 1,000 hollow ones it took 80 s. Reading the code showed four causes.

1. **Hosts were met at 20 a second.** The limit was 32 in each refresh, which suits `tiny`'s half second. But `loom`'s larger grid is refreshed every 1.57 s. So 4,000 hosts took 196 s.
2. **All trainers met them in the order of their ids,** so 32 hosts at a time got every trainer's handshake.
3. **The keys were read in the wrong order.** Sixteen are read at once, and two a second after that. Those sixteen were one top key and its leaves, and the last top key came after 128 s.
   Among 200 that was hidden, since a host has several shards and so leads to other keys.
4. **After 60 s a trainer complains of a shard that it lacks,** though it has never called the owner. Leaders then shun owners, which fits the moves. We left that rule, since hosts are now met long before.

The last probe has the same causes. It starts 20 s before the end, so it had met 400 hosts at most, and was still reading keys eight at a time. It then queued lookups and dials for all the others, and its questions to the councils waited among them.
**That is by reading.** We did not repeat the probe's 56% in a small test.

## Flows

Shards used to prefer members without groups, so 4,000 members had 2,148 hosts. And a trainer read 274 further keys in turn, each at one of three servers, although a host's records under its top key already bring all its others.

One trainer behind a router, with `loom`'s grid, 256 hosts and 256 other members, on virtual time. There are no councils, trees or text.

| | hosts that it had met, 5; 10; 60 s after they got their parts | peers that it heard from in three minutes |
| --- | --- | --- |
| before | 11; 25; 160 | 440 |
| **top keys only, and 64 hosts a second** | 95; **256**; 256 | **282** |

With 1,024 hosts among 2,048 members it met all in 25 s, and then heard from **1,056**.

We changed both at once. The stalls in the first row are the keys', since 20 a second would have met all in 13 s.

Four newcomers that began to watch only later needed 18 to 30 s for the 256, since they looked for each key's servers themselves, eight keys at a time. A key's first read is now
recursive, as any other first read is, and they need **10 s**.

**1,200 flows are not assured.** Beside 1,024 hosts, a trainer has up to 102 servers of the DHT, 16 to 80 neighbours in the trees, and some dozens for its council, its text and the saves that it compares. Those fit only
because many of them are hosts too. A host behind a router is also dialled through its relay, which takes a flow for the first minutes. A member with a small router should still [set a limit](flows.md).

## A far host was never met

On one seed of twelve, the stand-in for 320 never formed. One trainer reached a host of two groups through a relay, with a round trip of 1.2 s. Every keepalive that asked for its 32 certificates
timed out after 2.6 s, so the trainer never used those experts. Such a keepalive now gets at least three round trips. A reply that needs more than that still never arrives.

## What else we feared

This is arithmetic, for 4,000 trainers at 110 tokens/s.

| | | |
| --- | --- | --- |
| a round's messages | 256 hosts, with 8 rows each | A site has a quarter of the groups. We had guessed 900 hosts with two rows. A step of one sequence will do. |
| a host's requests | 1,200 a second | Two thirds have rows, and a third are pushes. |
| an owner's followers | 225 relays, and 90 KB/s | The heaviest shards have eight times that. |
| a trainer's repairs | | When an owner fails its relays, all their followers pull from it. They did so every 3 s, and now back off to 20 s. |
| the size of a group | 4, as `init` chooses | Groups of 8 would halve the hosts' cores, and so the swarm's rate. |

## What binds at 20,000

The first limit comes first. This replaces [the table from before there were groups](four-thousand-members.md#what-binds-at-20000).

| limit | why | reached at | what would lift it |
| --- | --- | --- | --- |
| **Hosts' cores** | There are 1,024 groups, and a token takes 5.4 ms of their hosts among 200 real members, and 7.5 among 1,000 hollow ones. | 330,000 to 450,000 tokens/s with three cores each, so **3,000 to 4,000 members** | Hosts with eight cores carry a million if those are never idle, and [`plan`](planning-a-run.md#what-binds-at-20000) says 14. The best twentieth of 20,000 may have them. |
| Owners' downlinks | [Pushes](pushes-among-thousands.md) shrink from about 6,000 trainers. At 20,000 they have rank 1 or 2. | 6,000 trainers | Relays that sum, or fewer and faster trainers. |
| Connections, and owners' tables | A node keeps 8,000, at 30 KB each. | 8,000 trainers | Higher bounds, for 600 MB a host. |
| The DHT's busiest servers | Each trainer reads 16 keys every 4 s, from 48 servers. | 5 to 32 Mbps each at 20,000 | Listings could come down the trees. |
| Councils | There are at most 32. | 625 members each, and leaders that need over 10 Mbps | More councils. |

A million tokens/s need only 4,000 trainers at 250. So among 20,000 the simplest cure for the middle three is that only the fastest train, and the rest hold copies. Nothing enforces that.
