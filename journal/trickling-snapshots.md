# A snapshot's further copies trickle

**Decision.** A leader asks for copies beyond the third at 25 KB/s for each of its council's members. **This is calculated, and has not been measured at full size.**

## The problem

Among 200 members, the first snapshot's fetches were 18% of all bytes for over five minutes. Three holders keep the save that they have, which sends nothing. But three other members then fetch each part, as fast as they can:
4,096 x 3 x 3 MB is 37 GB, or 184 MB for each member. Each fetch also reserved the downlink for its whole length, which held up that member's calls for a second or two.

## The rate

A council of 80 members with 410 experts now moves 2 MB/s. Every part has a fourth copy, outside its save's holders, after about ten minutes, and all are in place after half an hour. A member in four councils
fetches 100 KB/s meanwhile, which is 5% of what it sent in that run, and 2.5% over the hour. A part with fewer than three copies is repaired at full speed, as before. So is any part while no member has unsaved steps:
a story of a resting swarm showed that it would otherwise wait for nothing.

The price is that a new snapshot is on only three disks for those minutes. In a swarm of under about 40, the last moves of one hourly snapshot are not over before the next, and the scarcest go first.

## An erasure code, by arithmetic

It was not built. These are the parts of 4,096 that are lost if members vanish at random.

| | disk, in checkpoints | sent | 30% vanish | 45% |
| --- | --- | --- | --- | --- |
| five copies, as now | 5 | 3 | 10 | 76 |
| three copies | 3 | 0 | 111 | 373 |
| one copy, and 4 of 12 | 4 | 3 | 2 | 66 |

For the same bytes the code loses a fifth as many at 30%, and about as many at 45%. Each repair would read four pieces to make one, and every challenge, export and census would have to know of pieces. That is worth it
for the weekly and ordered snapshots at most.

**Its arithmetic would be no obstacle.** `reed-solomon-simd` 3.1.0 made eight recovery pieces of a 3 MB checkpoint in 1 ms of one core, and rebuilt it from four of them in 3 to 4 ms. Those are the last three of five tries; the first took 16 and 12.
**We still leave it out.** It gains nothing at 45%, and after 30% the parts that a snapshot lacks are about ten, each of which has its last save or another snapshot to go on from unless those are lost too. A repair would move
four times the bytes that it restores, and a holder could no longer check its piece as a checkpoint, or serve as an heir.
