# Handovers that keep learning

**Decision.** A group's large experts are handed over one at a time, each once its heir holds its last save. A group moves for balance only when that pays, and always fails over to a holder
([the rules](../docs/internals/placement.md#moves)). An expert is now closed for about 8 s, where the whole group was for 27 to 95 s or more.
**It has not been shown that every host among 200 real members learns from three quarters of its rows.**

## The problem

In [the last whole run](the-loom-with-groups.md#what-stands-in-the-way) the worst host learned from 14% of its rows. An owner froze all sixteen experts, and sent their deltas and, to an heir that held no copy, 48 MB of bases.
After a tenth crashed, 2 to 4% of all gradients were refused as `moved`.

The counters overstated the moves. A handover was planned afresh, and counted again, after two minutes. In the stand-in, two groups that moved after a crash were counted as four.

## The options

| | |
| --- | --- |
| Keep the group open until the heir has all but the last deltas, and then freeze it whole | Only argued. A delta shrinks by about a bit for each weight when its interval is a quarter, so the last sixteen would still take half a minute or more. |
| Learn on through the last save, and drop those steps | Only argued. A handover must lose no step. |
| **The heir is made a holder first, and then one expert is frozen at a time** | Built. It takes longer, and meanwhile rows go to two hosts. |

The story has a group of `loom`'s size on links of 8 Mbps, which is what transfers got of a busy home link. Its figures are of two seeds, from before [the lanes](lanes-for-saves.md).

| the heir | an expert is closed for at most, s | the experts' time on the old host in which they learn | the handover takes, s |
| --- | --- | --- | --- |
| is a holder: before | 29; 27 | 29%; 29% | about 40 |
| now | **9; 7** | **88%; 89%** | 124; 105 |
| has no copy: before | 95; 182 | 11%; 6% | about 105; 195 |
| now | **8; 6** | **95%; 95%** | 234; 191 |

In the first version of the story a second member could take the group on its way, which happened with the second seed. So the 182 s are probably of two handovers.

## What a split group broke

The story has no callers, and **we wrongly took it for the whole answer.** In the stand-in, one or two moving groups of sixteen still had 1.4 to 2.8% of all gradients refused.

- **A client gave up a whole ticket** once it knew of an heir for any of its experts. One expert moved every 14 s and a ticket is about 7 s old, so by our count that was half of the old host's gradients.
  The client now names the void calls, and the host skips those. With a late host's group on the move, no ticket of 1.8 million rows was then refused as `moved`, where the old code refused 6,257 rows.
  That meter doesn't count the calls that a host skips.
- **A visit is refused whole if one of its experts has gone.** Trainers find an heir some seconds after the old host used to stop answering, so it now answers for 26 s more. This was read from the code, and not measured by itself.

200 real members ran the code with the second of these and without the first. In 470 s with no mass crash, 0.05% of the gradients were refused as `moved`, but the worst host had 37%.
Two groups left slow hosts in that run. We have no figures for each host, so we can't say that it was one of those.

**A host that is itself too slow still falls short.** In the stand-in, one that was slowed to 0.35 of its processor learned from 45% of its rows, before and after. It is borne for a minute, and then takes minutes to hand over.

## Moves for balance

No step waits for an overloaded host, and trainers pass over the quarter that allow least. So such a host costs little until it loses rows, which has its own rule.
An overload must now last 20 s for each MB that would move: 16 minutes for a group, or one minute while calls queue at the host. The rate is the one at which shares follow a measurement, and was not tuned.

In the scheduler's test of 200 members, nothing moves in the two minutes after a tenth crash. In the stand-in for 400, two groups used to move within 5 s of a crash. Two still moved, since their hosts were full, but after 80 and 225 s. Its worst host learned from 90% of its rows, where it had 84%, in one run each. The lanes came in between.

## The failover's tail

Among 200, the last heirs began after 61 to 64 s, and 64 experts moved as `never_started`. That fits 14 s, then 45 s of patience with an heir that was fetching, and then a holder that began at once.
A holder was passed over if it had a limit for lateness, or too narrow a link to host. Such a holder now takes the group and hands it on, which costs little. An heir of an unfinished handover is used only if it holds the saves.
**That cause is read from the counters, and the cure has only a test of the scheduler.**

Not mended:

- When a member crashed 30 s into a stand-in's run, before most first saves, the last heirs began after 58 s, and after 34 s with the old code. We didn't trace that.
- A council whose leader is among the crashed still takes 16 to 19 s. A new leader could count the time for which its own calls to an owner have gone unanswered.
- The new leader that failed its shards' pushes in the stand-in was not traced. Nor were the 33 parts among 4,000 that showed no new owner.
- Small experts are handed over as before, so their two known bugs stay open.
