# Why trainers fell off the trees, and what relays cost

**Finding.** Among [1,000 hollow members](thousands-at-work.md), four faults fed each other: sound owners were shunned, one late shard made all its trainers pull, broken relays were never left, and hosts stopped training to make room for relayed trainers.
**Decision.** All four are mended. **Symmetric NAT and small routers still keep only 52 and 63% of the calm rate, where the aim is 85%.** No run of 1,000 real processes has had the mends.

## What the run's counters said

| | 1,000 hollow, in 400 s | 200 real, in 1,860 s |
| --- | --- | --- |
| shards that moved as `shunned` | **697,** of 1,124 | 0 |
| repairs; versions that came by following | 6.1M; 26M | 0.7M; 38M |
| requests to borrow a shard | 1.5M | 0.08M |
| relays of the trunk that were left | 27,700 | 2,100 |
| bytes that NAT's relays took in; passed on | 90; 63 GB | 7; 7 GB |

The records were not kept, so the first three causes below come from these counters and the code. The fourth was traced in the stand-in.

1. **The whole swarm's complaints were compared with half of one council.** Any trainer may complain that an owner answers no pulls. Among 1,000, the slowest tenth can outnumber half of a council, and a tenth had not finished a step by 95 s.
   The rate fell by a third at 110 s, which is when such complaints would first be believed. Each shard that moves is fetched again by every trainer, so more fall behind and complain. Now only the council's own members are counted.
2. **A late shard was pulled by everybody.** A relay that waited for a version told its followers that it lacked the shard, and they pulled it. So an owner that was too busy for 60 relays got 1,000 pulls.
   A relay's own pull also broke its chain of deltas. Now a copy waits 20 s for its tree, unless its owner says that it has no deltas from it.
3. **A relay that had fallen behind altogether was never left,** since its followers' pulls kept them up to date. Now one that lacks over half of its stripe is left at once. This may be why pulls stayed at 2% of the bytes
   after the crash among 200. The stand-in's crash didn't repeat that, before or after.
4. **Hosts stopped training for trainers that need relays.** They [stop once the others can fill them](who-hosts-and-who-trains.md). But relayed rows fill open hosts soonest, so cheap trainers gave way to dear ones.
   Hosts are also the wide members, and one that stops passes no stripe on. Now a member that is hard to reach doesn't count among those others, and relays no stripe.

## What each gains

These are stand-ins at a scale of 16, with a quarter of the members open, the published bench and seed 7201. Each figure is one run, from 100 s to its end at 200 to 400 s. No stand-in has enough members to show the first fault.

| tokens/s a member (repairs) | before | the trees mended | and hosts don't stop for relayed trainers | as landed, with others' changes |
| --- | --- | --- | --- | --- |
| 200, of which 15% crash | 174 (656) | | | 175 (65) |
| 400, with ordinary routers only | 191 (1,578) | 193 (3) | | 193 (3) |
| 400, 30% symmetric | 70 (3,129) | 84 (1,203), and falling | **98** | 99 |
| 400, 30% with routers that hold half of the swarm | 98 (5,160) | 91 (1,859) | 97 | 122 |
| 1,000, 15% symmetric | 126 (6,424) | 123 (3,819) | **148** | 161 |

The third column is of a trial build. For small routers it also had longer bursts at relays, and in the other rows no host stopped at all, as none does there under the rule that we kept.
With 30% symmetric, forward rows that timed out fell from 6.9% to 1.5%. Among 1,000 they fell from 2.1% to 0.8%, and the slowest join from 7.0 s to 4.5.

**The worst host did not gain.** Before and as landed, it learned from 78 and 82% of its rows with symmetric NAT, from 79 and 53% with small routers, and from 54 and 37% among 1,000. The trials ranged from 59 to 93% on seed 7201.
With small routers, relays still drop a fifth of what they are sent, and longer bursts stopped that in the trial. We had no time to test those against abuse.

## Who carries what is relayed

With 30% symmetric, three wide open members of the six carried five sixths of it. Half was rows, and half the trunk: a member behind symmetric NAT takes its 450 KB/s of deltas from an open member's uplink, whichever way they come.
Those members also own the most shards. So five of the six had no link left for training, and their allowances set everyone's rate.

| tried, with 30% symmetric | tokens/s a member | why not |
| --- | --- | --- |
| nothing more | 98 | |
| relays give 70% of their uplink, in bursts twice as long | 103 | It is within the noise, and takes more of volunteers' links. |
| relayed trainers take 0.4 of what full links allow | 103, and 112 with small routers | A quarter less is relayed. But we expect it to oscillate where most trainers are relayed, since hosts judge by the median. |
| both, open relays of the trunk never refuse, and open members get twice the shards | 110 | Five more rules for an eighth. |
| while hosts still stopped: open members get twice the groups; half the shards of others | 73; 52, against 84 | Worse. |
| members behind symmetric NAT don't train | 133 | They would do nothing at all. |

**The last row is why 85% is out of reach here.** With nothing relayed, the others make 69% of the calm rate. The rest would have to cross open members' links, and every variant in which some did made less in all.
The stand-in is harsh, since its one stripe needs 24 Mbps of a relay where a real one needs 15, so owners send most deltas themselves. With small routers, the 70% who can host are also short of cores.

## Late joins

The one late join among 1,000 began at 90 s, when a ninth of all bytes were dropped at downlinks. It was not traced.

With small routers, seed 7202 gives them to five of the six open members, which then count as closed. One member is the whole DHT and the only relay, and 11 joins of 24 were late. That is not mended.

## Our wrong guesses

- **That hosts should never stop training.** Among 1,000 with ordinary routers only, stopping cost a minute's dip, and then made 176 tokens/s against 154. So that rule stays.
- **That shards should leave the open members,** to spare their links. Symmetric trainers then get both deltas and pushes through relays.
- **That `caller_push_limit` was a fault.** It was half of the refusals, but 6% of the pushes, and is how a flooded owner is protected. We left it.
