# Why parts kept moving in the whole `loom`

**Finding.** Just after two nodes of [the whole run](the-whole-loom.md) crashed, experts changed owner about 300 times in 300 s. About 70 of
those are the crashes and the returns. We found a bug that adds more, which [was fixed later](work-follows-capacity.md). That run's record is gone, so we can't say that it
explains all the rest.

Leaders now log why they move each part (`HIVEMESH_LOG=hivemesh_custody::scheduler=debug`).

| run | after the crashes | moves |
| --- | --- | --- |
| The whole run's scenario and seed in the simulator: 200 nodes and ten councils, with tiny parts and no training | Its plan has crashes at 425 and 449 s. Both nodes return with **empty disks**. | 36 failovers and 35 back, and then none |
| 100 real nodes, ten councils, full-size experts | Two crashes at 330 and 345 s. One node returns with its disk, and one without. | 202 in 270 s: 127 of experts and 75 of shards |

So the rules for placement are calm by themselves. Of the real experts' moves, 46 were failovers. Another 46 would have restored the balance,
and there were 81.

## The bug

`OwnerPlanner::spread` (`custody/src/scheduler/owners.rs`) limits how many of a council's parts are moving, but not how many are moving to one host.
So within 4 s, seven councils gave the node with the empty disk 25 experts, which is 74 MB to fetch.

`is_stuck` takes a part from an owner that hasn't started it in 45 s, and 13 went that way. Nothing remembers why. A second later the node was again
the least loaded, and `spread` gave it other experts, which were running well where they were. Each turn costs two moves and a wasted transfer, and keeps
an expert out of service for 45 s or more. It ended after two minutes. The node that had its disk lost none.

A fix would give a host only as many parts at a time as it can fetch within that patience, as `room_for_imports` does for an import. The stand-in
didn't show the bug when two of its 25 nodes returned empty: it has one council.

## Shards

Of the 75, 26 were failovers. The others followed links' ratings, which go on changing: about ten moves a minute even while nothing crashed, and 258 in
the first two minutes. In the run of 50 nodes, one host's shards were all taken off it at once because its capacity had fallen to the lowest. We
didn't trace that.

## Guesses that didn't hold

- That a newcomer gets too large a share until it knows how many councils it serves. Neither returning node ever had more than a fifth, as others do.
- That starved hosts shed their parts. None did here. The whole run had 105,000 starved calls, so it may have there.
