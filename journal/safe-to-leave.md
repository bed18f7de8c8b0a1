# When the organiser may leave

**Decision.** The organiser's `status` says "safe for you to leave" only when four other members have confirmed, all in one census, that
each piece is synced on their disks. In 95 simulated swarms the power was cut everywhere at that moment, and every piece had at least four
copies. For the benchmark's 39 MB and 23 volunteers it now takes 27 to 59 s.

## The problem

`status` counted the pieces "seen nowhere else", and the guide said to leave once there were none. That meant one other copy. Killing the
organiser and one volunteer at that moment lost a piece. A test on real processes showed the same thing more simply: the count reached zero with three volunteers.

Raising one to four was not enough. Reading the code gave four more ways to count a copy that isn't there.

| how | now |
| --- | --- |
| Volunteers counted the organiser as one of the four copies that they aim for. | An inventory says whether it is the organiser's, and then it counts as a source but not as a copy. |
| An inventory counted for 90 s, even if its peer had died. | The organiser asks again everyone whom it counts on, in each census, and judges only at its end. |
| After a restart, any file with a piece's name counted, though the crash may have torn it or come before its sync. | Each is hashed and synced first. |
| A node whose disk was full when the manifest came never saved it. | It tries again, and vouches for nothing until it has. |

## A fifth, which the test found

With 12 volunteers who each had room for half of the corpus, a piece had fewer than four copies at the moment that `status` said it was safe. We take the cause to be a full cache
that traded it for another which was rare in its old census, but no longer. A cache now gives up a piece freely only if four holders are nearer to it. To go below
that it must be in a swarm small enough to ask everyone, and it asks them again just before. Dropping such trades altogether would be simpler, but
[they are what saves the text](corpus-sharing.md) when the caches together can't hold four copies.

The fewest copies of any piece when the organiser was first told that it could leave (virtual time, home links, seeds from 100, before the change of order below):

| volunteers | shards; room for | seeds | fewest copies | time, s |
| --- | --- | --- | --- | --- |
| 4 | 30; all | 30 | 4 | 12 to 23 |
| 12 | 30; 15 | 30 | 4 | 15 to 34 |
| 30 | 30; 8 | 30 | 4 to 6 | 17 to 61 |
| 23 | 150; all | 5 | 4 to 12 | 47 to 127 |

## Getting there sooner

The last row was slow. Everyone took the pieces that only the organiser had before any others, so the organiser sent each of them five or six times, and
its uplink is the bottleneck. We tried leaving such a piece to the members nearest to its hash, while the rest have anything else that is short of copies.
23 volunteers, 39 MB, seeds 100 to 109:

| who takes it first | median, s | worst, s | the organiser sent, MB |
| --- | --- | --- | --- |
| anyone | 60 | not in 300 | 179 to 247 |
| the nearest two | 35 | 75 | 86 to 121 |
| **the nearest** | 37 | 59 | 71 to 84 |

Each was one line of `keeper.rs`, so the losers were not committed.

On real processes with the final rule (the benchmark's corpus, nine volunteers on loopback, uploads held to 20 Mbps), `status` said so after 33 s. We killed all ten at once: of 162 files,
one had four whole copies among the volunteers and the rest five to nine.

## Leaving

`leave` takes a fresh census, and waits while copies are being made; it gives up after a minute without one, says so, and reports `handed_over: false`.
A pause waits a minute at most, since whoever pauses wants the machine back.

## Limits

- A holder may die just after it answers. That is what the other three are for.
- A holder that lies is believed.
- The organiser counts on at most 128 peers, of those that it knows. In a swarm of thousands, a corpus that is much larger than their caches may be well kept and yet
  never be called safe. That is an argument; the largest swarm that we tried had 31 nodes.
