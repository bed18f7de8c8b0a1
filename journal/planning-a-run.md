# Planning a run

**Decision.** `hivemesh plan` takes the lowest of three limits, those of all members, of the hosts and of the open hosts, each times a measured efficiency
([`Efficiency::MEASURED`](../crates/programs/cli/src/commands/plan/forecast.rs)). Arithmetic comes from the one recorded `bench`. It answers in 9 ms.
**The efficiencies are from the one run of 200 below, and the third limit was made with a run of 1,000 in view, so neither tests them.** A later run of 200 does. No run has had more than 1,000 trainers.

## The problem

An organiser had presets of 4M and 12B weights, and found sizes between them by trial. [The first forecast](the-forecast.md) modelled the code's rules in Python. It took minutes,
and predicted nearly three times the whole `loom`'s rate. [The stand-in](the-stand-in.md) is nearer, but takes ten minutes, and isn't in the release.

The second was a roofline with its own copies of the kernels' costs, [cut to a third beyond 96 hosts](bugs/forecast-too-high.md) to meet one run. It knew nothing of groups, stayed level from 100 volunteers to 300,
and gave 43 tokens/s a member where [the `loom` with groups](the-loom-with-groups.md) makes 90. Its tests passed only with groups turned off.

## The limits

- **A member** makes what its link's narrower direction or its cores allow. The link first carries the deltas, its share of the saves and upkeep. Pushes take up to a fifth of it.
  A card leaves a member's cores only the experts' backward calls. Nobody makes over 2.4 times the median, as hosts see to. A model of a short context, such as `tiny`, is also held to two steps in flight.
- **The hosts** are as many as the groups, and have the widest links. They do all of the experts' arithmetic, and move half of the rows.
- **Caps** decide how many are online at a time, by bisection.

Each total rises with the members, so more are never slower, and no maximum over smaller swarms is needed. One thing could break that: `init` halves the groups at 514 and 1,026 members, which doubles a step's messages.
So messages are counted as for the smallest groups, which overstates a token's bytes among 200 by about a seventh. A test draws 100 kinds of swarm, and tries each at 22 sizes, those edges among them.

## The efficiencies

One figure can't serve both resources. The widest members of the real 200 reached 37% of their cores' limit, but `tiny` nearly fills its links.

| tokens/s of a member, by its link in Mbps | 5-15 | 15-20 | 20-30 | 30-50 | all |
| --- | --- | --- | --- | --- | --- |
| the real 200, from 300 to 900 s | 41 | 54 | 111 | 123 | 90 |
| 70% of a link, and 36% of the cores | 12 | 35 | 104 | 121 | 73 |
| 85% and 36% | 20 | 93 | 121 | 121 | 92 |
| **80% and 37%** | | | | | **88** |

The narrowest do better than any of these, probably since they take less than an even share of the saves.

| useful tokens/s a member | measured | forecast | the second forecast |
| --- | --- | --- | --- |
| `loom` on 200, over the whole run | 84, sending 1.68 MB/s | 88, and 1.91 | 43 |
| the hollow `loom` on 1,000, three quarters behind NAT; void | 52 | 106 | 35 |
| half of `loom` on 100, without groups, in an earlier release | 83 | 63 | 84 |
| `tiny` on 64, of 1.0.0-rc.1 | 1,365 | 1,259 | 1,616 |
| `tiny` on 1,000, in an earlier release; void, at 0.14 cores each | 385 | 979 | 229 |

The forecast says that the hosts bind among 1,000, and so they did: hosts' links and processors spaced about three quarters of that run's steps. But they gave half of what we guessed.
That run overloaded its relays, which the forecast leaves out, and had faults that were being mended. An efficiency of 0.18 for hosts would meet it, and change nothing at 200. We did not take it from a void run.
The last row is off for another reason: a fifth of its calls were starved of processor, and the forecast has no cost in processor time for a message.

## The open hosts

Hosts set the rate, and a trainer passes over only the quarter of them that allow least. Over a quarter of the hosts are open, and they also carry whatever passes between a member behind symmetric NAT and a host behind
another router. So the third limit is the rate that fills 70% of such a host's downlink, which is the share that hosts allow. With a quarter open and 15% symmetric, each open member relays 0.42 of one trainer's traffic.

| tokens/s a member | measured | two limits | **three** |
| --- | --- | --- | --- |
| 200 real, 30% behind NAT, in two runs | 84; 103 | 88; 92 | the same |
| 1,000 hollow, 75% behind NAT, from 180 s on | 72, and from 64 to 84 by the minute | 106 | **82** |
| the stand-in for 400, with 30% symmetric, before and after [the mends](off-the-trees.md) | 70; 98 | 108 | **70** |
| 4,000 real, of whom 67 trained | 125 to 150 a trainer | 53 | 53 |

**The run of 4,000 can't test the forecast,** which is for a swarm in which all train, and so fill the hosts. Where hosts have room, it gives a member about 110, and that run's trainers made a seventh to two fifths more.

Our first form fitted the share of the downlink to the run of 1,000, and counted saves as a fixed load. It gave 28 for 200 members with a quarter open, where saves would in truth give way.
The second took the links of the hosts that there are. It fell where `init` halves the groups, since more hosts have narrower links.

## What binds at 20,000

The hosts' processors do. `loom` has at most 1,024 groups, and their arithmetic takes 5.3 ms a token. Three cores each allow 575,000 tokens/s, and the forecast is 213,000 from 2,000 members on.

| among 20,000, by the forecast | tokens/s | then bound by the hosts' |
| --- | --- | --- |
| as they are | 213,000 | processors |
| six cores each | 425,000 | processors |
| eight cores each, or any more | 487,000 | downlinks |
| sixteen cores, and links of 10 to 200 Mbps | 1,130,000 | processors |
| a quarter with cards | 237,000 | processors |
| all with cards | 312,000 | processors |
| four times the experts | 767,000 | processors |

The hosts' downlinks bind next. A token brings them 2 KB of rows and 4.5 KB of pushes, and the widest twentieth of the members have 3 MB/s each for that. Owners would make pushes smaller first, at some cost in learning.
So a million tokens/s need 1,024 hosts with about 14 cores and 80 Mbps, or four times as many groups with four cores. [Other limits](a-thousand-hosts.md#what-binds-at-20000) come from 6,000 trainers on.

These figures are for the runs' 8.5 ms a token. With the newer record of 7.2, the first row is 263,000.
None of these has been run, and the hosts' efficiency is a guess. The forecast takes hosts to have cards no more often than others.
We first took a member with a card to be held back only by its link, which gave 2.2 million for all with cards. But cards take no backward calls, and those are two thirds of a host's arithmetic.

## Which model

The best loss by a scaling law would always be the largest model that fits, for a given number of tokens, and the law doesn't reach down to `tiny`. So the rule is plain: the largest that fits and reads
20 tokens for each active weight. `small` and `medium` are `loom` narrowed, about a factor of ten apart. They train and export, but their shapes were not tuned.

## Against one card

The law has a closed form for the least arithmetic that matches a loss. With the swarm's tokens worth 0.4, and no credit for sparsity beyond 32, a month of 4,000 volunteers is about six weeks of one RTX 4090.
A month of 200 is six days. `plan` says so in words.
