# Who hosts and who trains

**Finding.** Among 200, no division of the roles makes more tokens than an even one, since cores bind either way. Giving the groups to the narrower links, and keeping the widest for training,
shortened the step by a tenth and lost about as large a share of the tokens.
**Decision.** Groups stay evenly placed. None goes to a member that is hard to reach, and among thousands, hosts stop training ([the rules](../docs/internals/rate.md#members-that-only-host)).

## The problem

[Among 200 real members](the-loom-with-groups.md), those under 20 Mbps used 1.2 to 1.4 of their three cores, and the wide ones 2.1. Both hosted about as many experts. A step's arithmetic took 6.6 s by the clock.
We guessed that the narrow should host two or three groups each, and the widest none.

## The arithmetic

A linear programme chose each of 200 members' groups and tokens a second, for the highest rate. Each direction of a link was drawn from 10 to 50 Mbps. Its terms are from that run:

| | cores | uplink | downlink |
| --- | --- | --- | --- |
| a member has | 2.15, beside its upkeep | 85%, less 300 KB/s | 55%, less 200 KB/s |
| a group takes | 0.32, and 5.1 ms a token | 180 KB/s, and 1.4 KB a token | 1.5 KB a token |
| a trainer's token takes | 5.6 ms, at most 70% busy | 4.4 KB | 1.4 KB, and a 400th of the deltas |

| tokens/s a member | 1.28 groups on everybody | two on the narrowest 128 | the best division |
| --- | --- | --- | --- |
| those costs | 132 | 133 | 133 |
| two thirds of the processor's costs | 202 | 195 | 211 |

So roles can't add tokens until arithmetic is much cheaper. The programme leaves out the step's length, and lets a slow trainer pay only a part of the deltas.

## Why cores stay idle

It is not the token bucket, whose 2.7 cores few members reached. It is the rule that 0.3 steps for each core may be computing or waiting to. A step held the stages' one lane for 4.4 s
and waited 2.2 s more, so steps were 7 s apart, and stages got 0.55 cores. That idleness buys the short step: with one server and regular work, tokens^0.47 over the step's length
is greatest with 0.95 to 1.25 steps computing, and we have 0.9.

## What we tried

The stand-in for 200 at a scale of 8, with three cores, and with kernels slowed to 1.25 times what they cost real members. Each figure is one run, from about 120 s on. Merit is tokens^0.47 over the step.

| seeds 1; 2 | tokens/s a member | step, s | its arithmetic, s | merit |
| --- | --- | --- | --- | --- |
| **even** | 129; 132 | 12.6; 12.4 | 5.0; 4.2 | 1; 1 |
| even, with 0.45 steps computing for each core | 128 | 12.8 | 5.0 | 0.98 |
| the widest 36% kept for training, while hosts still train (60 to 120 s) | 142; 142 | 12.5; 12.9 | 4.4; 4.3 | 1.05; 0.99 |
| the same, once most hosts have stopped | 112; 116 | 11.1; 11.2 | 3.8; 3.8 | 1.06; 1.04 |
| that, with 0.4 steps computing, and hosts that stop sooner | 97; 112 | 10.9; 11.3 | 3.9; 4.0 | 1.01; 1.02 |

One run's noise is larger than those gains. The stand-in's pushes are a quarter of real ones, which is kind to narrow trainers, so real members might gain more. That was not run.
The design also cost slack:

- **Councils ran short of places.** With 128 hosts of two groups, each council has about 26 places for its 26 groups. In the scheduler's test of ten councils, about ten members got a third group on two seeds of three,
  and seven kept one after a tenth crashed. Keeping only a quarter for training still left some with three.
- **An 11 Mbps downlink must not host.** When it did, both of the stand-in's tests of a narrow downlink failed.

The commit "Try keeping the widest members for training" has it, with that line restored.

## What stays

- **Hosts stop training where the others can fill them.** Among 1,000 hollow members, hosts' allowances spaced three steps of four, while hosts trained and followed the trunk too.
  Trainers now say whether they host, and a host says how full the others alone would make it. That figure hardly changes when hosts stop, so they don't come and go. It has run only in `rate/tests/fluid.rs`.
- **A member that is still testing its link gets no group.** In the stand-in an 11 Mbps straggler had got one, and lost it as `slow` half a minute later.
- **Placement counts the trunk at its real 450 KB/s.** A link is now crowded under 1.75 times what training needs, and not twice, so that the narrowest host stays near 12 Mbps.
- **No group goes to a member behind symmetric NAT** that a fifth of the others need relays to, and no part to one whose router has fewer flows than the swarm has members.
  Open members are not preferred to those behind ordinary routers: among the 1,000 they were already overloaded, as relays.

## Routers, slow members and survivors

These are simulated, with seed 7201 unless it says otherwise. The stand-ins have a scale of 16, and the published bench. Those for 400 members ran for 150 s, with three quarters behind NAT.

| as a share of the calm rate | now | aim | the worst host learned from |
| --- | --- | --- | --- |
| one of 60 has round trips of 2 s | 91%, but **74%** in the last of five minutes | 90% | 76% |
| 8% of links dip to 5 to 10 Mbps | 83% | 80% | **59%** |
| nine of 14 trainers are off: a remaining member's rate, in the two minutes that most overlap that | 91% | 80% | 99% |
| 30% behind symmetric NAT, seeds 7201; 7202 | **59; 64%** | 85% | |
| 30% have routers that hold half of the swarm, seeds 7201; 7203, against 154 tokens/s on the first | **65; 79%** | 85% | 80; 77% |

**Symmetric NAT misses its aim.** A quarter of the members are open there, and symmetric trainers reach the other hosts through them, so hosts' links set the rate. The symmetric members hosted nothing already.
With this entry's rules off, the two seeds made 65 and 57%. The code from before the lanes of saves and the newer estimate of uplinks made 73% on the first, and we have not traced that loss.
One run on the way gave 50%, with more groups on the wide hosts.

**Small routers miss it too.** The simulator had never told its nodes their routers' limits, as the lab does. Now it does:

| seeds 7201; 7203 | tokens/s a member | the worst host | late joins, of 16 |
| --- | --- | --- | --- |
| the nodes don't know their limits | 110; 84 | 60; 21% | 1; 8 |
| they know, and host all the same | 116; 101 | 39; 27% | 0; 16 |
| **they know, and don't host** | 100; 121 | 80; 77% | **1;** 0 |

With seed 7202 the swarm never formed once the nodes knew, with or without the rule: one member did not learn of every expert in time. [A later entry](off-the-trees.md) traces that seed, and has newer figures.

## The tenth that seemed never to train

The report said that a tenth of the members finished their first step after 1,290 s. That is the tenth that was restarted then. Each life has a file, named by a clock whose digits sort as text,
and the report took the first step that it read. We found that in the code and reproduced it in a test, but did not read that run's record again.
