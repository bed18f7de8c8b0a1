# Slow links that relay or lead lose their experts' rows

**Decision.** Relays are chosen by what they can spare as well as by distance, and a leader on a narrow, busy link passes the lead on.
**The aim is still missed.** Every host's experts should learn from three quarters of their rows. On the stand-in that now holds on three seeds of five, where it held on two.
The worst host's mean went from 74 to 77%, which is within the noise. [A third cause](#still-open-a-narrow-downlink-overflows) is open.

Before these changes, the worst host at `loom`'s size learned from 44 to 62% on real nodes, which we have not run again, and from 57 to 82% on the stand-in.
Some trainers also pushed nothing to some shard for nearly a whole run. We traced both to links of 10 to 12 Mbps that relayed for others, or led a council.
The next four sections describe that build.

## The trace

Each node of the stand-in for 200 logged its counters every 10 s, for 300 s. Each figure is from one run, and real nodes were not traced.

```sh
hivemesh lab sim scenarios/loom-stand-in.toml --seeds 2 --bench docs/results/stand-in-bench.json --set train_s=300
```

These are all the hosts that learned from under 75%, of 51 in three runs. Rates are in Mbps at full size.

| seed, K | link, up/down | relays | sends for custody | learned from | its steps' pulls that came in time |
| --- | --- | --- | --- | --- | --- |
| 2, 8 | 11/14 | 3.2 | 0.2 | 58% | 43% |
| 2, 8 | 36/10, the leader | 1.2 | 4.5 | 69% | 32% |
| 2, 8 | 11/36 | 1.6 | 0.2 | 71% | 71% |
| 2, 16 | 36/10, the leader | 1.7 | 6.3 | 57% | 35% |
| 2, 16 | 12/39 | 4.3 | 0.4 | 59% | 54% |
| 3, 16 | 11/37 | 3.9 | 0.2 | 65% | 59% |

The hosts on 11 or 12 Mbps that did neither learned from 78 to 93%.

To test the cause, we ran the first of those again with no symmetric router, so that nobody relays: `--set 'links.nat={open=0.7,port_restricted=0.3}'`.
That is an easier swarm, so it shows about the most that a better choice of relays could gain.

| | as it is | nobody relays |
| --- | --- | --- |
| the host on 11/14 Mbps learned from | 58% | 86% |
| the leader | 69% | 73% |
| the worst of the other hosts | 71% | 81% |
| useful tokens/s a node | 71.6 | 75.8 |
| a step, median s | 13.3 | 12.0 |
| trunk gap, median and worst trainer, s | 102, 287 | 44, 262 |

## Why

- **Relays are chosen by nearness alone,** and a relay gives up to 40% of its uplink. The trunk takes 3 to 4 Mbps each way and saves 1 to 2, so on 11 Mbps little is left for rows.
- **The founder went on leading from a downlink of 10 Mbps,** of which custody took 2.8. The stand-in overstates this, since upkeep doesn't shrink with K.
- **Relief takes away the wrong load.** Within a minute, the worst host's biases had cut its rows to a quarter. It still lost a third or more of them in most later intervals, since its own calls were
  only 1.4 Mbps of its uplink. It began to shed shards at about 80 s and experts at about 140 s. Each expert must be saved over the same link, so it gave up one in 20 s, and had 13 of its 20 at the end.

## The trunk gap

A gradient needs the ticket that comes with a pull. On those links most pulls are late or time out, and such a trainer takes only one step a minute.
When over a fifth of its background pulls time out it stops them, which the two worst did for half of the time. The next pull then needs more deltas, and is likelier to fail.
On average 46 and 71 of their 152 copies were over 40 s old, against 5 to 17 for other trainers. The work that is lost is small: those two made 37 of the 2,000 tokens/s.

## Wrong guesses

- **The limit on pushes.** It refused 4 messages in the first run. On 100 real nodes it refused 22,251, so it may add to the gap there.
- **Too many shards on a slow link** ([earlier](../work-follows-capacity.md#results)). The worst host still lost its rows with four shards, and learned from 86% with eight once it didn't relay.
- **Backward rounds that don't wait for far hosts.** Over seed 2's 600 s, 1.3% of the backward rows failed, against 8.7% of the forward ones.

## What we built

- **Offers.** A node whose traffic crosses relays asks its own relays and one more near peer every 3 s what each can spare ([the rule](../../docs/internals/network.md)).
  Other nodes ask nothing, so idle swarms and newcomers choose as before. An offer ignores the present load, since we expected clients to chase each other otherwise.
  For that reason we didn't build a relay that sheds clients when it is full.
- **Connections move.** When a peer's new contact drops the relay between the two, the other end pings through the present ones. Without this, two links of 10 Mbps beside
  two of 50 still carried a whole transfer on two seeds of six.
- **The lead moves.** After a minute, a leader on a busy link of under 16 Mbps hands over to a voter with twice its link, and at least 16 Mbps.

The table gives the share that the worst host learned from, by the command above. Each figure is from one run.

| change | seed 2 | 3 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- |
| none | 72% | 82% | 79% | 67% | 70% |
| offers alone, in their first form | 75% | 80% | 67% | 66% | |
| that, and the lead moves after 6 s | 76% | 83% | 67% | 86% | |
| that, and offers are weighed by their ratio | 80% | | 74% | | |
| that, and a flooded node asks for fewer replies even among others' requests (not kept) | 83% | | 72% | | |
| **offers by ratio, and the lead moves after a minute** | 76% | 84% | 74% | 88% | 65% |

Seed 9 was not used in tuning, and it and seed 7 got worse. The one clear gain is the leader's, on seed 8. Offers do what they were built for: in three traced runs of the third row,
no link of 12 Mbps or less relayed over 0.1 Mbps.

| over the five seeds | before | after |
| --- | --- | --- |
| useful tokens/s, mean | 17,363 | 17,224 |
| a join, mean of the medians and the longest, s | 3.6, 5.8 | 3.5, 5.7 |
| calls that timed out, mean | 1.3% | 1.0% |
| the worst trainer's trunk gap, s | 108 to 298 | 98 to 277 |

### Where open members are few

These are the [small swarms](../cost-of-nat.md) of 20 with a quarter behind symmetric routers, on links of 10 to 50 Mbps, for 120 s on seeds 2 and 3.

| | the worst host learned from | the slowest open link relayed, Mbps | tokens/s |
| --- | --- | --- | --- |
| before | 65%, 91% | not traced | 14,685, 18,192 |
| the first form, and the lead moves | 62%, 64% | 5.0, 5.6 | 14,444, 17,896 |
| by ratio, and the lead moves | 59%, 85% | 1.6, 3.9 | 15,112, 17,900 |

The first form ("Choose relays by what they can spare, as well as by distance") added at most a second, and slow links all offered nothing. With four relays every offer is small,
so a slow one with many clients looked no worse than one with none. The ratio mends that, but gains nothing over nearness here.

On uplinks of 5 to 10 Mbps there is no fast relay to move to. With 25% symmetric, the rate went from 69, 70 and 73% of an open swarm's to 73, 70 and 75%, on seeds 2 to 4.
With 70% it went from 35, 33 and 35% to 35, 31 and 35%. No join was late in any of these runs.

## Still open: a narrow downlink overflows

The worst traced hosts now have downlinks of 10 to 12 Mbps and faster uplinks, and neither relay nor lead. Their routers drop 1 to 4.5 Mbps, and they lose most in the first minute.
Calls bring about 3.5 Mbps, and the trunk as much. We guess that requests come in bursts, which no grant paces, and that retransmissions prolong the flood.
Having the node's own replies give way (the fifth row above: `is_ours` always true in `pace/downlink.rs`) gained nothing clear.

`known_bug_experts_on_a_narrow_downlink_learn_from_three_quarters_of_their_rows` runs six open nodes for a minute. The worst learns from 38% with a downlink of 11 Mbps, and from 78% with one of 50.

`far.toml`'s seed 101, which [once gave 72.9%](../last-checks-of-rc3.md), gave 99.4% just before these changes, so we could not trace it.

## Found on the way: a test of reachability that never ended

`neither_a_banned_key_nor_one_members_pure_clients_can_take_all_of_a_relays_places` failed with or without these changes: after a minute, a member behind a router still didn't know it, and so had no relays.
A dial-back was judged only at a tick at which its connection awaited no acknowledgement, which on a busy one may never come. It now waits at most 10 s for that.
