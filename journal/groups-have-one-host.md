# Groups have one host

**Decision.** In a run with groups, a group is what a council places, fails over and moves ([the rules](../docs/internals/placement.md#groups)). Its experts keep their own records, so nothing
changes in what a council stores or promises. Councils still decide without each other, and a rule of turns keeps them from picking the same members.

## The problem

[A row is to cross the network once for a group](messages-for-groups.md), which needs the group on one host. Neighbouring experts were dealt to different councils, and each council balanced only its own parts.
That worked because a member had five experts in each of four councils. With groups a council has 26 to give to 80 members, so a member has none or one in each. If each council chose 26 at random, then by
the binomial a tenth of the members would have three or four groups and a fifth none. If each chose the widest links, the widest would have four. The busiest hosts set everybody's rate.

## One council for a group

Part `p` is in council `p / size % councils`. Shards are dealt in runs of that size too, which needs no second number and costs a little evenness.

The number of councils is part of all that a council signs, since a client checks by it that a certificate is from the part's own council. The group's size now takes the upper ten bits of that number.
So a run without groups signs and stores the same bytes as before. We first made it a wider integer, which encodes the same for small values, but the golden files' samples are made from types, and changed.

## Deciding without each other

| option | verdict |
| --- | --- |
| One council places all groups | Its leader would poll every member, which is [what councils are there to avoid](four-thousand-members.md). Argued only. |
| Only a member's first council gives it groups | A council is first for 20 ± 4 of 200 members, so one in twenty has under 13 and must give three. Heirs could be only a quarter of the holders. Argued only. |
| Members report their groups, and councils pick the least loaded | All ten place in the same seconds, when every report says none. Right for failovers, and used for them. |
| Members take turns by the clock, as they do for memory | A handover lasts longer than a turn, and its heir doesn't know that it is one. Argued only. |
| **A member's k-th group is left to its k-th council** | Used for new groups. A council has about 40 places among first and second groups for its 26, so it seldom needs a third. |

A host with too many would be relieved by all its councils at once. So it reports its groups as those before and after this council in its row, and each council counts only those up to its own.
Then only the last sees it as overloaded. The same holds for a late host's limit.

A false report of no groups elsewhere gains two groups in each council, about what a false count of councils gained before.

## Results

The scheduler's tests drive all ten of `loom`'s councils at once, with 200 members whose reports are up to a poll old. These are the rules alone, with no network.

| seed | members with no group; one; two; three | moves after the first placement | shards of a wide link, beside one group; two |
| --- | --- | --- | --- |
| 1 | 5; 134; 61; 0 | 0 | 8.5; 6.3 |
| 2 | 10; 124; 66; 0 | 0 | 9.2; 7.2 |
| 3 | 1; 142; 57; 0 | 1 | 8.9; 7.1 |

With the third seed one council had too few members, and gave one a third group, which moved after its first save. When a tenth crashed and came back, their 29 groups took 30 moves in all.

**What went wrong on the way.**

- **Second groups went to the widest links,** which also draw most shards: 7.8 beside two groups, and 4.7 beside one. Those members can train most, too. So for groups, links now rank alike from twice what a host needs.
- **A calm swarm moved five groups.** A rule for hosts of a part or two compared a host with its council's mean, which is 1.3 ± 0.12 groups. It no longer applies to groups.
- **A link of 11 Mbps then ranked with the widest,** since ranks went by doublings and two cores need 17 at most. It got a spare group, and lost a third of its rows. Ranks now go by thirds of that need.
- **That third group stayed,** since a council with few members has a high mean. The fair load is now the mean that members report, if that is lower.

## Split groups

A handover commits expert by expert, and an election or a death can stop it halfway. The rest then follows the experts with the highest epoch. Following the majority would move fewer bytes, but it would send
an expert back to the host that could not start it or save it, for ever. An expert that has yet to start draws nobody, or one unreadable save would drag its group round the swarm.

A member used to offer each council a quarter of its free memory, which on 4 GB is less than a group. It now offers each a whole group. Two may take the same room, and then it sheds one, as it does when its limit is lowered.
If no host has room for a group, it runs in pieces.

## The first placement

It came 33 s after a crowd of 160 began to arrive. We replayed that with 200 nodes' real custody and network on virtual time, with hosts that do no arithmetic. Each row is one run of one seed.

| a council waits | half of the parts run after | nine tenths |
| --- | --- | --- |
| until nobody has arrived for 8 s, and every test has ended | 32 s | 36 s |
| the same, but for the last tenth | 27 s | 30 s |
| **and only 2 s for a member that has tested its link** | **24 s** | **28 s** |

Members learn how many councils to serve at about 12 s, and each such change counted as an arrival. The tests end at about 20 s, so they now set the time. All three runs ended with one group on 144 members and two on 56.
The haste has a cost: 0, 4 and 46 of the 5,220 parts moved again in the next seconds, before anything had learned.
To start by 15 s, groups would have to be placed before the tests, which decide little for them. Shards would still need them.
