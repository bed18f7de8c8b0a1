# The roll call that jammed

## The problem

`thousand` ends with a client that joined 20 s earlier calling all 4,096 experts in 4 s. In seed 400, on real processes, it reached 38% of them, and
24% on an overloaded machine. It sent 730 KB/s, a third of it to the DHT, and most of its calls timed out. The simulator didn't show it.

**We blamed its link, and that was wrong.** Its uplink, 11.6 Mbps, carries twice that. What it lacked was processor, which on virtual time is free.

## How we knew

We had the client print its state every second. By the roll call it has met only 430 of the 1,000 hosts, so half of its calls wait for a handshake. On real processes its thread
was then never idle, but got only 0.2 to 0.4 of a core among a thousand others. For seconds it *received* a fraction of what it sent, and then read 2 MB or more
in one. The answers had been lying in its socket.

To have that on virtual time, we put 1,000 idle hosts on the testbed, and made each turn of the client's tasks last its real processor time, times a factor, one turn after another. At a third of a
core it reached 25% and sent 680 KB/s. That harness reads a real clock, so it is not in the tree. Its first version only paused the client in proportion to its work, which kept no order
among the tasks, and so showed the first cause and hid the second.

## Two causes

**Every listing woke every waiting call.** A call that is waiting for a host watches the cache for a newer claim. Any listing of any key had each of them look, for about 30 µs. A client that is
behind has more calls waiting and reads more listings, so the work grew as the square. A listing now wakes only those who wait for a key that it adds to: 2,020 looks where there were 35,213, and 1.5 s of processor for 2.5.

**The socket got 64 packets a turn, however long the other tasks had taken.** New calls and timers come with the clock, so the longer a round of the tasks, the more of them there are in the next, and the smaller reading's
share. Then timers rang for packets whose acknowledgements were waiting to be read: they were repeated, their hosts were taken for silent, records were read again, and calls timed out and came back. A turn now reads up to 1,024 before
any timer rings. On a volunteer's socket tokio would have ended it at 128 all the same, so that is lifted too.

## Measured

The share of experts reached, and what was sent, on the testbed; one run each.

| the client's share of a core | as it was | listings wake few | **and 1,024 packets** | or 4,096 |
| --- | --- | --- | --- | --- |
| a third | 25%, 11.5 MB | 100%, 2.7 MB | 100%, 2.7 MB | 100%, 2.7 MB |
| a fifth | 14%, 12.2 MB | 23%, 11.8 MB | 100%, 3.5 MB | 100%, 3.4 MB |
| a seventh | 5%, 11.2 MB | 7%, 10.9 MB | 33%, 4.0 MB | 76%, 3.4 MB |

We kept 1,024, since the turn is also how long a flood can keep a node's other tasks waiting. We didn't measure that side, **and were wrong about it.** A task that wakes itself
keeps tokio from resting, and tokio then looks at its timers only every 61 turns. With a socket that is never empty, a deadline that was due waited for 62,464 packets, which is over a second of work. After a full turn
the net then waited on a timer of 1 ms, so that every timer that was due rang first; it now [gives way after 64 packets](a-starved-node.md). `a_flood_keeps_a_deadline_waiting_for_only_a_few_short_turns` counts it on the real runtime.

Then seed 400 on real processes, for 130 s, with twelve roll callers at once, all on that link: two of each kind, and two more of each with the lab's processor at half speed.

| | as it was | listings wake few | **both** |
| --- | --- | --- | --- |
| reached | 98%, 90% | 100%, 100% | 100%, 100% |
| calls that timed out | 4,240, 6,545 | 1,489, 1,046 | 78, 56 |
| reached at half speed | 8%, 7% | 52%, 71% | 100%, 100% |
| calls that timed out | 10,399, 11,045 | 9,298, 8,112 | 895, 1,742 |

"As it was" is the new code with a switch that wakes every call. In an earlier run with six callers, on a machine with a little more to spare, all reached 100%, the old kind too, so the link and the seed are not enough to bring it on.
The callers broke the 3 s deadline 391 times in the run above. Those with both changes had no late call at full speed, and some 40 at half speed, the latest at 3.75 s: a process that doesn't get to run can't keep a deadline.

Joins are as they were. In seeds 60,000 to 60,299, which all pass, some 8,100 took 2.31 s at the median before and after, 5.53 and 5.52 s at the 99th percentile, and 7.9 s at most.

## Not mended: a link far slower than the first guess

With processor to spare, the same roll call reaches every expert on 10 Mbps each way, and on an uplink of 4. With no lead at all, on 10 Mbps, it reaches 99.8%. On an uplink of 2 Mbps it reaches 35%, and sends
11.7 MB into a link that carries 4; on a downlink of 2 Mbps, 8%. That is a true collapse, at a fifth of the slowest link that we plan for.

Told its uplink as an upload limit, the client at 2 Mbps reaches 100% with 2.7 MB, and what doesn't fit fails as `congested` or times out. So the pacer is sound and the estimate is at fault. Among fresh connections it comes down after 5 s, and only to twice
the truth. We think that is because their shortest round trips include our own queue, and a repeated packet's acknowledgement is credited to the lost one. None of these was worth keeping:

| tried | reached at 2 Mbps | with no lead, at 10 |
| --- | --- | --- |
| nothing | 35% | 99.8% |
| no dials or repeats while the link's queue is full | 34% | 99.5% |
| no doubled handshakes in a crowd of dials | 34% | 96.9% |
| at most 16 records being read again | 35% | 99.8% |
| all those, and refusing a call whose dial can't be made in time | 33% | 97.9% |
| after heavy loss, believe only what was acknowledged | 44%; it undershoots, and refuses nearly all | not run |

## A step of 203 s

In `many-1000-401`, where each node is capped at 0.2 cores, one step took 203 s and one part went unsaved for 165 s. Only the report survives, so **we don't know the cause.** We did find a way for the lab to do it.
Its cap makes heavy jobs wait until the whole process's time is paid for, but holds the node's own thread back only at about twice the cap. So as that thread nears the cap by itself, jobs get nothing, and
their debt grows while they wait. With the cap's code alone, a thread with a steady load, and steps of seven jobs of 30 ms, the last step begun within 30 s took:

| the thread's load, in cores | 0.05 | 0.15 | 0.19 | 0.21 | 0.25 |
| --- | --- | --- | --- | --- | --- |
| seconds | 1.5 | 5.3 | 19 | 46 | 50 |

A trainer's steps and a host's larger jobs both wait there, while calls are still answered, which fits. A real scheduler would slow both threads. But we can't show that any node's thread was that busy: the busiest process averaged 0.175 cores.
The cap is left as it is, since every figure for several machines was made with it. The trunk's lock is held across only one job, so it adds no wait of its own.
