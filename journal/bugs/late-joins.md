# Late joins

**Decision.** We removed the ways in which a join could get *stuck*, and removed no round trips. With a join probe every
2 s, 8 of 91,636 simulated joins missed promise 5's 10 s before most of these fixes, and none of 242,795 after them. A
join takes 2.2 s at the median and 5.8 s at p99.9.

## The problem, and a wrong guess

About one new simulator seed in a thousand had a late join, and we had fixed each alone. The slowest successful joins in
`split` took 9.9 s. So we took joins to be slow in general, and set out to remove round trips.

Then we timed every join that no fault excused. Half took 2.4 s and 99.9% took 6.1 s. That is the five round trips that
a join needs on the slowest links: a handshake, the run file, the DHT record, a handshake and the call. Beyond that
there was almost nothing until the failures, and most of those were waiting for something that would never come. So we
needed to see more of them. `--set traffic.join_probe_every_s=2` gives 13 times the joins for about twice the CPU time,
and we read the logs of each batch's slowest joins, passed or not.

## What held them up

A *replica* here is a node that stores a DHT key's records. Seeds marked \* had a join every 2 s.

| seeds | cause | fix |
| --- | --- | --- |
| 6881, 7512 | The owner and the bootstrap node changed address together, so each told the other at its old address. In 7512 all three running nodes did. | A node that finds a peer silent asks two others, clients included, for a newer address. |
| 10450 | A node moved twice in 0.8 s. Retransmitted reports of its second address arrived after those of its third, and it announced the wrong one for 70 s. | An overtaken report is ignored. |
| 6453 | A relay was cut off in the middle of a handshake. The newcomer pinged through the other relay, but the owner can't decrypt a ping before the handshake ends. | The handshake's last flight goes through every relay. |
| a test for 6453 | A packet from the second relay called off the search for another route, though the first was dead. | It no longer does. |
| 10020\* | A node lost power 4 s after joining, before it had stored any peer's address. It came back isolated, and newcomers were sent to it. | It stores them at once. |
| 10243\*, 10175\* | The record named an owner that had just been replaced. Two whole calls were spent dialling it before the record was read again. | A call rereads the record while it dials, from a connected replica, and turns to a newer claim. |
| 10048\* | The bootstrap node had the record, but spent 4 s asking dead replicas. | After 1.5 s it is asked for what it has, and the call goes ahead on the first record. |
| 10015\* | A dead replica's successor called its listing complete before the writers had reached it. | It waits 12 s, as a new replica does. |
| 10825\*, 10036\* | After a refusal the client read the DHT for 1.2 s before asking again, or called an earlier owner although it had seen a later certificate. | It asks again at once, and never calls an earlier owner. |
| 11370 | An heir slept while starting a part, and woke to a council with no leader. It may not serve then, but the history showed it as a running owner. | It starts the part only when a leader has answered. **The part is no sooner available**; the history now says so. |

Our first test for 6453 passed without its fix, because the two ends had settled on different relays, which heals
itself. It now also tries with one relay, and fails without either fix.

## Two misses that we knew of

**Replicas that all wake at once** had no records until their writers next renewed, up to 7 s later. A waking replica
now asks each of its writers for its present announcement, and dates the lease from the question. That takes one round
trip and nobody's clock. A replica that can't be sure that it hasn't slept used to answer nothing, and now still lists
its own record.

**When every round trip is 1 s,** a lookup took up to 7.6 s. But every trainer has the whole directory in its cache. A
node now forwards a newcomer's lookup to such a peer as well as toward the key. With `scale 1000 10 1 1000`, in which
only 10 of the 1,000 have that cache:

| a newcomer's lookup, p50 and p99 | before | after |
| --- | --- | --- |
| calm | 3.1, 7.6 s | 2.1, 4.1 s |
| just after a tenth crash | 3.1, 7.8 s | 2.1, 4.2 s; the slowest 6.1 |
| partial answers | 0 of 640 | 1 of 1,280 calm, 0 of 320 |

The other four round trips come on top, so such a join takes about 8 s at p99. "After" has the other changes to reading
too.

## Measured

Seconds from a probe's start to an owner's answer, for joins that no fault excuses:

| code | seeds | joins | p50 | p99 | p99.9 | over 7 s | slowest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the first fixes: contacts, the handshake, waking replicas | 10,000 to 10,249\* | 91,636 | 2.4 | 5.5 | 6.3 | 21 | 8 missed |
| with the first record to arrive, lookups through trainers, and the next three fixes | the same | 91,689 | 2.3 | 5.5 | 5.8 | 8 | 9.4 |
| with reading while dialling | the same | 91,710 | 2.3 | 5.5 | 5.8 | 4 | 9.4 |
| `1e10132` | 10,250 to 10,899\*, new | 242,795 | 2.2 | 5.5 | 5.8 | 15 | 8.9 |
| `bd03f75` and `76ee089` | 15,000 to 18,999, new | 108,753 | 2.2, 2.3 | 5.5 | 5.8 | 8 | 9.8 |
| before any of this | `split`, seeds 1 and 2\* | 3,698 | 3.1 | 5.7 | 6.9 | 3 | 8.1 |
| `1e10132` | the same | 3,761 | 3.0 | 5.6 | 6.5 | 2 | 7.4 |

`split` ran in the simulator with a model 8 wide, so its links were far from full. The 9.4 s and the 9.8 s came from
owners that woke to a council with no leader, which has [since been fixed](../waking.md).

**A report's slowest join is nearly always just under 10 s, and that is probably no near miss.** It counts every join
that ended in time, also those that waited for a failover, while slower ones are excused and left out. In eight
simulated runs with deaths and a total power cut, it was 9.99 s among the joins that began just after the cut, and 6.1 s
among the 3,621 that began in the calm. With every round trip at 1 s, 1% loss and 24 nodes, 1,568 joins took 6.1 s at
the median and 7.3 s at worst.

## What we broke

After these changes, the last client of a real `thousand` run reached 38% of the experts, where it had reached all. It
calls 4,096 experts in 4 s, and we suspected that the new rereads were flooding its link. Since `25e8268`, a client
whose link has a backlog doesn't reread. **That did not cure it, and the link was not the cause.** The client was short
of CPU, and these changes had made that worse. [A starved node](../a-starved-node.md) has the cure.

## An owner on a full link

[The outside check](../outside-check.md#full-size-parts), with full-size experts, had one join of 538 take 10.44 s. For six
seconds half of everybody's one-row calls to that owner timed out, and even its refusals, which skip all our queues,
came up to 1.2 s late. So we take it that its router was dropping packets, though the machine was overloaded too.

On far links a newcomer's first call is spent finding and dialling the owner, which leaves two, each with two or three
retransmissions. So a small call to a host that didn't answer the last one is now sent again every 300 ms. At a round
trip of 900 ms, with the owner's router dropping everything in 60% of all fifths of a second, both calls failed in 26
trials of 200 before, and in none now. At most 16 calls do this at once, and none while the caller's own link has a
backlog. One bug followed: a host that was working on one copy could refuse the next as `busy`, and that refusal came
back first and won. The call now waits for the copies that are still out.

In the outside check the slowest join then took 6.2 s at a similar load, and on a badly overloaded machine five were
late. We didn't try giving saves a smaller share of the link, or letting one-packet answers overtake.

## Three more from the outside check

- **A join of 11.5 s** spent 7.8 s connecting to a node that had just restarted. A node gave out the run file only once
  it had hashed every checkpoint on its disk. A test with a slow disk failed in the same way. It now gives it out first,
  unless it is founding the run.
- **A join of 10.9 s** met an owner that said `Busy` for 8 s. The promise counts that as an answer, and the outside
  check doesn't. We changed neither.
- **Not explained:** in seed 1302, on an overloaded machine, some experts' records couldn't be found for 20 s after a
  total power cut that followed nine deaths, and 8 joins were late. The eight simulated runs above were of that
  scenario, and had no such miss.

## Not built

| option | why not |
| --- | --- |
| Send records along with the run file | It saves one round trip of five in a small swarm, and none in a large one, where the newcomer doesn't yet know which to ask for. |
| Ask the first peer for what it has from the start | It would save under a round trip, but more often give a predecessor's claim first, and send most pages twice. |
| Reach a peer that has moved through other members, as one behind a router is | A congested connection would be drawn onto relays, and pure clients can't relay. |

## What is left

- A call that runs out of time drops a reply that is on its way, which costs the next call up to a round trip.
- The one partial lookup listed 1 writer of 16, and called that complete. We suspect a node that knew too few of the
  key's neighbours and took itself for a replica, but haven't confirmed it. A client reads again.
