# A slow holder, and holders that stay

**Decision.** A large save's chain begins with the holder that has the least work on its way, and a part whose save has failed joins the queue again.
**Choosing holders by their load, and keeping them, is reverted.** With all three, the saved model of 200 real members lagged no less. The first two were never measured without the third.

## What the gap between the served and the saved loss is

[Among 200 real members](the-loom-with-quick-saves.md), the served loss was 1.72 at about 490 s, and the saved one 1.7 at 693. **We took those 200 s for the saves' lag, and over half of it is other text.**
The swarm scores four held-out sequences, and the lab eighteen. A trigram model gets 1.918 bits a byte on the four, and 2.018 on the eighteen.

We fitted the saved curve as the served one, later by a lag and higher by an offset. The two trade against each other, so both are rough.

| run | experts' median unsaved age, s | the lag, s | the offset, bits a byte |
| --- | --- | --- | --- |
| rc.4 | 252 | 255 | 0.02 |
| with groups | 152 | 170 | 0.04 |
| with quick saves | 74 | 95 | 0.06 |

So the lag follows the experts' age. An expert was saved every 83 s on average, and the save then took about 21 s. Shards waited 14 s. Rounding adds nothing, since a save has exactly
the served weights. The lab dates a sample by its last read, which can be half a minute after it chose the versions. We left that alone.

**Whole checkpoints were not the cost that we thought.** Three copies of the experts' deltas were 150 of that run's 193 GB, with its crash and its snapshot. `FetchCheckpoint` is mostly the second hop of a chain.

## Four causes of the tail

The first and the last are mended.

1. **One slow holder filled its owner's lanes.** In the stand-in, saves that began with such a holder took 80 to 160 s, and that owner's others took 20. It still led every third chain, because only its
   time to pass a delta on was measured, and not the time to reach it, and only once a save had ended. Now the saves that are on their way count against it.
   We first tried to remember a slow save for minutes too. A holder was then hardly ever tried again, and the plain rule needs no more state.
2. **The ring gave some holders three times their share.** An owner's saves go at the pace of its busiest holder.
3. **Hosts' downlinks were full, and others' idle.** Busy hosts received exactly the quarter of their links that transfers always get.
4. **A part whose save had failed went behind all others,** for as long as any was due. We found that by reading, and no stand-in run met it. It may explain the 20 minutes among real members, which we could not trace.

## Holders by load

"Choose large experts' holders by load, and keep them" has the design. The leader picks the least loaded of fourteen members, and keeps a holder until it is three times as loaded as
another would be. A member that hosts nothing counts for 2.5 times its share.

The leaders of `loom`'s ten councils, for 200 members, with no network. Three seeds:

| | the ring | by load, and kept |
| --- | --- | --- |
| the busiest holder's load for its link, over the mean | 2.2 to 3.0 | 1.6 to 1.7 |
| whole checkpoints after a tenth crash, for each copy that was lost | 1.23 to 1.28 | 1.07 to 1.11 |
| whole checkpoints after they return | 1,360 to 1,440 | 96 to 112 |

The stand-in for 200 at `ballast = 8`, with three cores, one run each. Its deltas are about 1.5 times as large as real ones, so its links are full of saves while the model is young.

| seed 1; seed 2 | experts' mean unsaved age from 240 s | its p99, s | useful tokens/s a member from 240 s |
| --- | --- | --- | --- |
| the ring | 106; 120 | 280; 304 | 193; 171 |
| by load, and kept | 98; 139 | 228; 264 | 186; 173 |
| and more on those that host nothing | 96; 96 | 196; 320 | 184; 161 |
| and the new chains, in runs of 360 s and not 480 | about 86; 96 | 176; 256 | 179; 157 |

**Even loads alone gained nothing on the second seed,** where only 14 of 25 members host, and all of them were full.

With all the changes, where every uplink is 10 Mbps, the longest unsaved time was 429 s in a run of 750. It had been 449, and the aim is 400.

**Among 200 real members it gained nothing.** These are one short run each, and the second has the first form of the new chains. Their builds may differ in other ways too.

| | the ring, for 440 s | all the changes, for 300 s |
| --- | --- | --- |
| experts' unsaved age: median; p99, s | 78; 304 | 90; 228 |
| its mean from 120 to 240 s | 104 | 102 to 117 |
| first saves: half; 90%, s | 99; 174 | 107; 175 |
| saves' share of the bytes from 120 to 240 s | 28% | 30 to 32% |

We think that young experts' deltas fill what hosts' links leave, so that an even load makes all owners a little late, and not a few very late.

**After a crash, the stand-in shows little gain.** Three of its 25 members were killed at 180 s, and returned two minutes later. That run lacked the new choice of a chain's first holder.

| | the ring | by load, and kept |
| --- | --- | --- |
| holders that were sent a base | 444 | 483 |
| experts' mean unsaved age from 240, 360 and 480 s | 153; 145; 95 | 140; 137; 108 |
| useful tokens/s a member from 480 s, where a calm run makes about 190 | 176 | 186 |

It has one council, so an heir mostly has a group there already. An owner has one list of partners in each council, so one of its groups must then change holders. With ten councils that is rarer.

## What the stories found

Two stories had passed by the luck of their seeds, and failed once other holders were chosen.

- **A spare was told to fetch the base from a holder that had just died.** That is mended. The story had failed on four seeds of six, and then failed on none.
- **An expert stood frozen for 24 s while its heir was sent whole saves of the next ones.** We tried sending those one at a time ("Queue a failed large save again, and prepare an heir one save at a time").
  That gave 21 s, against the story's 20. With the ring and the new chains, five seeds of five pass either way, so it is taken out.

## Repair from the last two copies

Once dead holders were no longer named, `on_a_slow_link_repair_goes_ahead_of_ordinary_saves` failed. A new holder was told of one of the two that were left, by turns.
If that one had a slow uplink, the fetch could take over 100 s, and the repairs' lanes filled with such fetches. Naming the dead had hidden some of this.

**An urgent repair now names both.** The new holder asks the one from which it is fetching less, and hedges, as it does for any other fetch.

These are that story's seed and the next nine. One member has 5 Mbps, and its ten parts are allowed 73 s. The last column is the time until every owner's parts have three copies.

| the new holder is told of | seeds that pass | the slow owner's parts, s | all parts, s |
| --- | --- | --- | --- |
| one holder by turns, dead or not | 7 | 36 to 138 | 49 to 199 |
| one live holder by turns | 4 | 36 to 138 | 45 to 138 |
| the one that is not the owner | 10 | 27 to 46 | 28 to 193 |
| both, the owner last | 10 | 27 to 44 | 29 to 62 |
| **both, first by turns** | 10 | 28 to 43 | 28 to 59 |

Leaving the owner out passes the story, but other owners' parts then wait for the slow member alone. Having the owner send the base on its own turns passed five seeds of eight.

**Cost.** A new holder that is slow itself may fetch a base twice, within the bound on hedges. We did not measure this change in the stand-in or among real members.

## Left to do

- **Holders that stay,** without the balancing, and chosen for each group. They should nearly halve the whole checkpoints after a crash and a return, which only a long run with ten councils can show.
- **Fewer bytes, or more of the link.** Saves take about 550 KB/s a member, nearly all of it deltas. The aim of 450 needs a longer round or fewer copies.
- **A snapshot's further copies take about 100 KB/s a member for half an hour,** by calculation. Each council trickles 25 KB/s for each of its members, and a member serves four. That would be most of the rise in fetches after the real run's crash.
- **Fewer lanes for an owner that is behind** would take each checkpoint later, and might save 10 s. It was not measured.
