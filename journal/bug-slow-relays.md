# Slow links that relay or lead lose their experts' rows

**Open.** Every host's experts should learn from three quarters of their rows. At `loom`'s size the worst host learns from 44 to 62% on real nodes, and
from 57 to 82% on the stand-in. Some trainers also push nothing to some shard for nearly a whole run. We traced both to the same members: links of 10 to 12 Mbps
that relay for others, or lead a council. **No fix has been built.**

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
- **Too many shards on a slow link** ([earlier](work-follows-capacity.md#results)). The worst host still lost its rows with four shards, and learned from 86% with eight once it didn't relay.
- **Backward rounds that don't wait for far hosts.** Over seed 2's 600 s, 1.3% of the backward rows failed, against 8.7% of the forward ones.

## What to try

Have a relay say how fast its link is when it grants an allocation, and weigh that with its distance. Links are measured only once training has begun, and a connection stays with its old relay,
so connections must move too. `known_bug_slow_links_leave_relaying_to_fast_ones_that_are_about_as_near` has two links of 10 Mbps and two of 50: on two seeds of six, a slow one carries everything.
A leader on a full link should also hand the council to a faster voter.
