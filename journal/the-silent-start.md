# The silent start

**Finding.** A founder leads every council until it has passed them on, which takes about ten seconds. A crowd that came meanwhile filled its link, and then it could neither lead them nor pass them on.
**Decision.** Until then the founder takes no part in tests of links, and adds only the learners that it needs. A leader stays in its council when the swarm grows, and a trainer's first step begins within 4 s.
**The tables are from virtual time, and each row is one run. 4,000 real members have not run with these changes.**

## The problem

Among [4,000 real members](thousands-at-work.md#four-thousand-real), five councils of 16 gave out no parts for five minutes. The record was not kept, but the report's counters pointed at one node.
Downlinks dropped 2 to 3 MB a second while members sent almost nothing. Signers asked each other for a council's state 6,668 times, and only four restarts came of it, as if one node alone had the latest. And the five began together.

We ran custody alone, with `loom`'s sizes and 16 councils, and watched the founder. Seven members in ten were open, and only the first hundred tested their links. The first three let all the others in, which is harsher on the founder than the lab is.

| | newcomers a second | the founder's link, Mbps | the most that its downlink dropped while it led several, MB/s | it led one council after |
| --- | --- | --- | --- | --- |
| before | 21 | 26 up and 36 down, as in the real run | 17 | 34 s |
| before | 21 | 10 | 12 | It still led all 16 when we stopped, at 26 s. |
| no tests with it, and fewer questions about gathering | 55 | 26 and 36 | none | 20 s |
| the same | 55 | 10 | none | It had led six since 22 s when we stopped, at 28 s. |
| **and fewer learners** | 55 | 10 | none | **14 s** |

The last three rows had every leader refuse tests. That would leave a swarm of a dozen in ten councils with nobody to test against, so now only a node that leads several refuses.
We never ran the old code at 55 a second, nor for minutes. So that the real run's councils waited for their founder is likely, but not shown.

1. **Tests of links.** A member tests its link against its partners, as soon as it has three. The founder is among the first members of every council, so about a hundred tested against it at once.
   A transfer's first megabyte needs no grant, so its downlink lost up to four fifths of what was sent to it, Raft's answers included.
2. **Questions about gathering.** Every newcomer asked each gathering council's leader for its certificate, and looked each up in the DHT. Those replies took a quarter of the founder's uplink.
   It now asks only the leader that is furthest from starting, since only that figure is shown.
3. **Learners.** The founder sent each council's state to 16 learners, and needs two or three to pass it on. Raft and the calls that create replicas took a third of its uplink.

In a run with one council, members still only ping their partners. Our first form changed the filler's reply by a byte in every run, and that shifted the story of a group's handover so that one expert was closed for 26 s, where 20 are allowed.
The old code does the same on one of five seeds, for 32 s. The frozen expert's last delta took 25 s to be saved, while its heir fetched whole saves of the next experts.

Our first guess was the handshakes, since [they once did this](bugs/a-crowd-and-a-slow-founder.md). The simulator with `tiny` showed nothing at 26 Mbps, because `tiny` has neither tests of links nor gathering.
At 3 to 4 Mbps its founder was stuck too. We didn't run that again.

**Not mended.** Each council that a node leads has its own window for polls, although they share one uplink. And the founder's own test still floods its downlink for 8 s, once it leads one council.

## The start among 200

Among 200 real members parts had owners after 21 s, and half of the trainers had finished a step only after 55. We simulated those 200 with `loom`'s trunk, grid and councils, but with tiny experts, steps of 64 tokens and three trainers.
That has no tests of links. 160 of the members arrive in the first 5 s.

| seconds | nine tenths of the parts had owners | the last council placed its parts | the trainers had the trunk | their first steps began |
| --- | --- | --- | --- | --- |
| before, but for the quicker news of gathering | 22 | 28 | 35 to 37 | one at 49, and two later |
| a first step within 4 s, and a founder that keeps its own council | 21 | 26 | 34 | 36 to 37 |
| **and a leader that stays** | 19 | 19 | **27** | **29 to 31** |

- **A first step began after a random part of the spacing,** so that trainers don't all come at once. But the spacing is at its most cautious then, and up to a minute on a narrow link. That may be why the last real trainer took 120 s.
- **One council was ten seconds late, and a trainer needs every shard.** With the crowd, members came to serve four councils and not ten, and that council's leader left it. The next had to find its members, and wait for their arrivals to pause.
  We first had the founder choose successors that have the council early in their rows ("Have a founder pass its councils on sooner, and newcomers ask it less"). That gained nothing, since a young council has few voters to choose from.
- **Trainers learned late that the run had started.** They asked every 8 s, and then looked up each leader. In custody alone, some members still took the run for gathering 35 s after the crowd, and with this change none did after 22 s. That crowd came in 3 s and not 7, though.

A real run of 200 had the second row's changes, among others. Half of its trainers had finished a step after 50 s, nine tenths after 50 and the last after 100, where [the whole run](the-loom-with-quick-saves.md) had 55, 65 and 120.
Those are to the nearest 5 s. Parts still had owners after 22 s, and its last council was only 4 s late, so a leader that stays will gain less there than here.

What is left before the first step is about 6 s for a newcomer to be polled, 8 s for its test, 3 s to place the parts, and 7 s to meet 200 hosts and pull the shards.

## The last heirs

Among 200 real members, nine heirs in ten answered within 16 s of a crash, and the last after 74. Five experts moved as `never_started`, and sixteen as `no_room`.
That fits an heir with two groups, which two councils each gave one more. It has memory for about 60 experts, so the last few waited out the leader's 45 s. **That is read from the counters, and the cures have only tests of the scheduler.**

- An overfull member now asks the council whose group has yet to start to take some away, and that gives the group to another holder at once.
- A holder with room for only some of a group now comes before a host that would have to fetch all of it.

The report's failover lasts until the heir's first *answer*, or the run's end. Among 4,000, members that died while nobody trained count too, and the 110 s of its p99 is the time from the crash to the end.
The 89 s among 1,000 are not traced. Reports now have `heir_load_s` and `heir_fetch_s`, which tell an heir that waits for its own disk or memory from one that fetches.
