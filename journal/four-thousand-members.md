# Four thousand members

**Decision.** A newcomer reads one key to learn which councils are gathering, a leader sends a member only the contacts that it
lacks, and a run gets a council for each 250 members that its organiser plans. The simulator then runs 4,000 members in
**25 GB** and 33 minutes of one core, and no promise breaks. Before, 2,000 took 18 GB. Every figure here is of one seed, on a
busy machine.

## The simulator's own speed

Its profile is flat. In the stand-in, a third is the model's arithmetic and a third the network, and no function has 8%. These
changes decide nothing differently, so they should leave every history as it was. We compared digests for the first two.

| change | evidence |
| --- | --- |
| Huge pages, which a volunteer's node does without | 60 nodes: 22.1 s, then 20.4 |
| The routing table is searched outwards from the key | With huge pages: 21.4 s, then 17.9. Scans had been 5% of 500 nodes' time. |
| A signature that one simulated node has made or verified isn't verified again | Verifying had been 7 to 13% of the profile, but 1% of the stand-in's once it trains. Not timed by itself. |
| All councils' leaders are found in one pass | Up to 7% of 500 nodes' profile. Not timed by itself. |

The test of twenty caches is a third handshakes and QUIC, with nothing of its own to save.

## What grew with size

**Connections, and not their size.** We first suspected the record and the simulated disks. But two thirds of the heap are
connections, at about 33 KB an end, and a forming swarm had over 200 ends a node: 9.2 GB when 1,100 had been launched. So we
counted the DHT's dials by their cause, among 400 nodes in 16 councils.

| | queries for records | dials for records | all the DHT's dials | the DHT's MB | memory, GB | processor, s |
| --- | --- | --- | --- | --- | --- | --- |
| a gathering key for each council | 259,000 | 31,800 | 45,900 | 374 | 3.6 | 162 |
| **one for all** | 57,000 | 9,400 | 25,200 | 223 | 2.1 | 98 |

Each newcomer asked about every council that it doesn't serve. Those keys are empty once the run has started. No server can call an
empty listing complete, so each read ran its whole recursion, an iterative lookup and a confirmation. What is left is mostly
Kademlia's ordinary lookups, at about 60 dials a newcomer.

**A leader's polls.** Whenever an assignment changed, it brought the contacts of its 13 voters and 7 partners again. Among 200 members
in one council a poll averaged 1,112 bytes, and now 499. The leader's peak after a tenth crashed fell from 4.2 to 3.2 Mbps, but the
second run also had the window on polls, so that is the gain of both. Its 2.3 Mbps in calm training didn't change. That is Raft and
the witnesses, and follows the saves.

**A trainer's steps.** Eight trainers made 97 steps among 250 members, and 22 among 2,000. The pacer charged each step for a message to
every host, although the toy's step has 32 rows. It now counts the hosts that the rows are likely to reach. Four trainers among 200
members went from 0.7 to 3.9 steps a second, together with other changes to the pacer.

## Four thousand on virtual time

The swarm had 4,096 toy experts, 16 councils, four trainers and no NAT. It was launched in 81 s and started 35 s later, when one trainer
didn't yet know every expert. A tenth crashed after 10 s, of 40. It ran with the shared key, but before the other two changes.

| | |
| --- | --- |
| a member's upkeep, before and 25 s after the crash | 12 and 64 kbit/s |
| the busiest leader, before and just after | 1.2 and 5.5 Mbps |
| the busiest server of the DHT, before and after | 0.8 and 1.4 Mbps |
| from the crash to a confirmed heir, for 408 experts: median, p90 and most | 10.5, 11.9 and 17.3 s |
| the slowest of 38 joins | 7.4 s |

The report's failover, 34 s at the median, runs until an heir's first answer, and almost nobody was calling. The 25 GB are mostly
connections from the launch, so more trainers would add 0.26 GB each.

**Behind NAT, failover is slower.** Among 300 real processes, three quarters behind routers, the median heir had loaded its expert after
10.6 s, was confirmed after 14.9, and had its first call after 20.7. That run was void for lateness. No one stage stands out.

## The stand-in for 1,000 and 4,000

At K = 16, over the first 150 s, a node makes **68 useful tokens/s among 200 and 53 among 1,000**, which is 77%. Timeouts rise from 0.4% of the
calls to 5.9%. The DHT's share of the bytes rises from 4% to 9%, and it weighs 16 times too much there. Both reports list stalled parts.
**There is no figure for 4,000.** These attempts came first, on earlier code:

| attempt | outcome |
| --- | --- |
| 1,000, waiting for the council to settle | It hadn't after 300 s. So `lab sim` gained `--form-s`. |
| 1,000 with no limit on room | 16 and 12 tokens/s, and late joins. The founder had room for the whole toy, started alone, and gave its parts away slowly. `--set swarm.disk_mb=448` makes the run gather first, as memory makes a real one. |
| 4,000, launched in 5 s | Handshakes flooded the founder's sixteenth of a link for good, and nobody was ever polled. A real crowd could do that to a slow founder. |
| All launches K times as far apart | That was our mistake: even among 200 the founder then started alone. Now only those after the first 75 are spread out. |

## What binds at 20,000

This is arithmetic, for `loom` with every member training, on links of 10 to 50 Mbps. The first limit comes first.

| limit | why | at 4,000 | at 20,000 |
| --- | --- | --- | --- |
| **Connections** | Each host has one from every trainer, and a node keeps 4,608. | 130 MB a node | **Reached at about 4,500 trainers.** A higher bound would cost 660 MB, and as many flows in the router. |
| Shards' owners | In the stand-in a member pulls 2 Mbps, from about 1,000 shards. A shard has one owner. | 8 Mbps a shard | 40 Mbps a shard |
| Experts' hosts | Only 4,096 members have an expert. Links allow 114 tokens/s a member when half goes to hosting. | half of each link | 47 tokens/s a member, if hosts stopped training |
| The DHT's 48 busiest servers | Each trainer reads 16 keys every 4 s. A reply has 400 bytes, or 2,400 after a change. | 1.1 to 6.5 Mbps | 5 to 32 Mbps |
| Councils | There are at most 32, of 1,024 members. | 16 of 250 | 32 of 625, whose leaders need over 10 Mbps |

So the design ends at about 4,500 trainers as it is, and at about 8,000 with more connections. Beyond that, more members need more experts
and smaller shards.

## The question for several machines

Do 4,000 real processes of `tiny`, three quarters of them behind NAT, keep every promise through churn and the crash of a
tenth? Is failover's p99 at most 20 s, and does a trainer make 90% of what it makes among 250?

One machine can't say. Three hundred such processes took 0.012 cores and 49 MB each, so 4,000 need 48 cores and up to
196 GB before anyone trains. Forty trainers add from 15 to 90 cores, since a step's rows then go in up to 8,000 messages.
The simulator knows nothing of memory, threads or the true cost of a message. So
[`four-thousand`](../scenarios/four-thousand.toml) needs 25 machines of 8 cores, and its twin of 250 members five.

## The answer

**Every promise held, and both targets were missed. Both runs were void:** 2.8% and 1.7% of some machine's packets were late.
They ran before parts were placed by whom their hosts can reach, and before the leaner polls.

| | [4,000](../docs/results/four-thousand.json) | [250](../docs/results/four-thousand-twin.json) |
| --- | --- | --- |
| useful tokens/s of 40 trainers, before the crash | 22,600, or **32%** | 71,400 |
| failover, median and p99, s | 16.4, **48** | 14.4, 22.8 |
| the slowest join, s | 9.7 | 5.7 |
| lost saves, stalls, and parts without a holder | none | none |
| experts that the last probe could call; councils that it heard nothing from | **3%; all 16** | 100%; none |

Three quarters of the steps among 4,000 were held back by the rate of messages. In the calm a member sent 45 kbit/s for upkeep and relaying,
and the busiest leader 2.5 Mbps. Just after the crash the busiest server of the DHT sent 3.9 Mbps, and a leader 4.8. Repeated tails and parity
were 7.7 of the 45 GB. The hosts took 42 to 55 cores in all and 47 MB each, as predicted, and the trainers 10 cores.

**The last row is not explained.** That probe starts late, on the machine that also collects and scores. Joins kept their promise and no part
stalled, which points at the probe and not the swarm, but we have not shown it.

## Two crowds, by themselves

We tried to repeat the flooded founder and that last probe in small tests, on virtual time. Each figure is of one run, and nothing was fixed.

**A founder's link collapses, but only under a larger crowd than we thought.** The newcomers start within 5 s, and try again if they fail.

| newcomers | the founder's link, Mbps | who joined |
| --- | --- | --- |
| 250 | 1 | all, in 31 s |
| 100 | 0.15 | 99, in 113 s |
| 250 | 0.3 | **30 in the first 21 s, and nobody in the next 99** |

**The transport alone doesn't explain the probe's 3%.** A caller that has the contacts of 4,000 open hosts, and calls them as the probe does, reaches 3,590.
The number is the same on 10 Mbps and on 50. It fits dials that are paced by the first guess of the uplink, which allows 284 a second. That test has no lookups,
relays or limit on the processor, and [a probe that is short of processor](a-starved-node.md) has done almost as badly among 1,000.
We also ran this scenario with 800 simulated members, and stopped it unfinished after 15 minutes.
