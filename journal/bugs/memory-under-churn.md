# Memory that rose under churn

**Finding.** The rise is the allocator's, and not a leak. In 72 minutes of fast churn, the resident memory of four nodes rose by 17 to 30 MB, and their live heaps by 0.2 to 4 MB.
With the allocator told to return freed memory at once, it was under half as much, and flat. We also found two maps that were never pruned, far too small to explain it.

**How it showed.** In [two hours of churn](../two-hours-of-churn.md) the largest node's memory rose by 16%.

## On real processes

Eight nodes at `c864952` trained a 4 x 4 `tiny` on loopback, on about 1.2 cores in all. Four never died. Every 30 s one of the others was killed or left, and a new key took its place:
143 in all, besides 428 pure clients. mimalloc's sampling profiler (`MIMALLOC_PROFILE`) counted the heap every 30 s. Each cell is resident MB (mean) and live MB (median).

| minutes | founder | host | trainer | trainer |
| --- | --- | --- | --- | --- |
| 0 to 10 | 102, 7.2 | 84, 8.7 | 195, 7.7 | 185, 8.1 |
| 20 to 30 | 111, 7.5 | 88, 7.8 | 191, 8.3 | 204, 9.4 |
| 40 to 50 | 124, 7.7 | 105, 8.1 | 217, 8.5 | 215, 9.6 |
| 60 to 70 | 130, 8.1 | 106, 8.9 | 212, 9.3 | 215, 11.5 |

So the rise showed again, and was slowing by the end. About 32 MB of each resident figure is the program's file, and a trainer's heap reaches 50 MB during a step.
The profiler misses some threads: a trainer's 4 MB of text showed only in the last ten minutes. So we checked in two more ways.

**Without the allocator's delay.** A second such swarm ran for 20 minutes, unprofiled and at half the load, with `MIMALLOC_PURGE_DELAY=0` on two nodes. By five minutes, that host had 44, 45, 45 and 45 MB and that trainer
63, 62, 62 and 65. The founder, without it, had 99, 106, 108 and 107, and the other trainer 159, 158, 161 and 160. A forced collection freed only 2 MB of the founder's.
We think that pages which are made from memory that was just freed stay resident however little of them is used. We left the setting alone, and didn't time it: it would fault every large buffer in afresh.

**An exact count on virtual time.** The simulator's `day` example ran ten nodes for six hours, while 360 new keys came and went. The whole process's heap was 31 to 36 MB in the second hour, and 38 to 42 in the last.
A profile of a like run put the growth mostly in the simulator's own disks and in the table of peers.

## What does grow, and its bound

| what | on the founder in 70 minutes | stops at |
| --- | --- | --- |
| the net's table of peers, 0.6 KB a key | 0.35 MB | 16,384 keys, about 10 MB |
| a holder's tombstones | 0.33 MB | 128 senders, 6 MB |
| the held-out curve's scores | 0.17 MB | 256 intervals |

## The two leaks, and their cause

- A client kept about 100 bytes for each host that was overloaded at its last call. The fix drops them when another is added. `hosts_that_were_last_seen_overloaded_are_forgotten` failed before.
- A leader kept the id of everyone to whom it had shown its certificate, until that changed. It now keeps only those on its list. The test `a_leader_keeps_nothing_of_members_that_came_and_went` fails without that.

Neither fix has a cost that we could see. The original run, of 24 nodes and 758 MB, was not repeated.
