# Mass departures

**Finding.** A tide of 70% needs no order. When 45% vanish at once, some council nearly always stops, and **that is not mended.** One list of witnesses for all councils would make them
stand or fall together, but only a list of about 255 would make them stand. We didn't build it.

## Measured

These have 160 members in two councils, with a toy model on virtual time. They are of the code before [handovers changed](handovers-that-keep-learning.md).

| | |
| --- | --- |
| 70% are killed in turn over four minutes, and each returns 330 s later (one seed) | No council stopped, and no part was left without a holder. The longest time without a save was 2.7 s, and the oldest work waited 30 s. |
| 45% vanish at once and for good (seeds 7201 and 7202) | One council of the two stopped in each, and 14 and 19 parts had no running holder. Every promise held. |

The tide at full size, where repairs take minutes, was not run again.

The other demands had stories already, and no rule for quorums has changed:

| demand | shown by |
| --- | --- |
| No timer lets both sides of a partition save. | The model checks in `custody/tests/unit`. One liar in an even partition still can, which is a [known issue](../docs/known-issues.md). |
| While saving waits, `status` says for whom. | `a_leader_without_a_majority_of_witnesses_confirms_nothing_and_says_for_whom_it_waits` |

## What other lists would give

A council goes on if most of its 13 voters and most of its witnesses are left. Without most voters it must restart, which takes two witnesses more. We drew members, lists and crashes at random:
1,000 times, or 200 for the largest swarm. Each figure is the percentage of draws in which **any** council stops, when 35; 40; 45% vanish.

| witnesses | 160 members, 2 councils | 200, and 10 | 4,000, and 16 |
| --- | --- | --- | --- |
| **63 of each council's own, as now** | 0; 8; 50 | 4; 39; 96 | 14; 70; 100 |
| up to 127 of its own | 0; 2; 35 | 0; 18; 87 | 0; 20; 96 |
| one list of 63 | 0; 6; 28 | 1; 8; 36 | 0; 14; 38 |
| one list of 127 | 0; 0; 3 | 0; 0; 10 | 0; 2; 16 |
| one list of up to 255 | 0; 0; 0 | 0; 0; 0 | 0; 0; 8 |

So `loom`'s councils all go on up to about a third, and not a half. [An earlier entry](moves-that-help.md#councils-that-stand-or-fall-together) said that a list of 127 would fall under once in 100. It left out the restart, and it was for 160 members.

## Why it was not built

- **It would seldom spare an order.** When 45% go for good, about 170 of `loom`'s experts lose all four copies, and wait for a holder or for the organiser whatever their councils do. If those members return, the councils go on too.
- **A list of 255 costs every leader four times the calls** for each mark, and as much more to show the signatures. Each witness would sync a mark for every council, about ten a second where it now syncs three.
- **A witness is one of its council's members,** so one list needs a new kind of member, which is polled but neither hosts nor holds.

The cheapest step would be for every council to prefer the first council's witnesses. That is the third row, and needs no estimate of the swarm's size.

A smaller quorum for marks, with a larger one for restarts, was only argued. Two such quorums needn't overlap, so a lying leader could have two lines of its log confirmed.
