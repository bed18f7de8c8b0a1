# Planning a run

**Decision.** `hivemesh plan` takes the lower of two limits, that of all members and that of the hosts, each times a measured efficiency
([`Efficiency::MEASURED`](../crates/programs/cli/src/commands/plan/forecast.rs)). Arithmetic comes from the one recorded `bench`. It answers in 9 ms.
**The efficiencies are from the one run of 200 below, so that run doesn't test them. The two runs of 1,000 do, and the forecast is 2 and 2.5 times too high.**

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

## What binds at 20,000

The hosts' processors do. `loom` has at most 1,024 groups, and their arithmetic takes 5.3 ms a token. Three cores each allow 575,000 tokens/s, and the forecast is 213,000 from 2,000 members on.

| among 20,000, by the forecast | tokens/s | then bound by the hosts' |
| --- | --- | --- |
| as they are | 213,000 | processors |
| six cores each | 426,000 | processors |
| a quarter with cards | 237,000 | processors |
| all with cards | 309,000 | processors |
| four times the experts | 751,000 | processors |

None of these has been run, and all share the guess that was twice too high at 1,000. The forecast takes hosts to have cards no more often than others.
We first took a member with a card to be held back only by its link, which gave 2.2 million for all with cards. But cards take no backward calls, and those are two thirds of a host's arithmetic.

## Which model

The best loss by a scaling law would always be the largest model that fits, for a given number of tokens, and the law doesn't reach down to `tiny`. So the rule is plain: the largest that fits and reads
20 tokens for each active weight. `small` and `medium` are `loom` narrowed, about a factor of ten apart. They train and export, but their shapes were not tuned.

## Against one card

The law has a closed form for the least arithmetic that matches a loss. With the swarm's tokens worth 0.4, and no credit for sparsity beyond 32, a month of 4,000 volunteers is about six weeks of one RTX 4090.
A month of 200 is six days. `plan` says so in words.
