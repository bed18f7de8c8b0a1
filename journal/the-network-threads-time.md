# The network's thread is a third of "the rest"

**Decision.** We stopped making the network cheaper. Among hollow nodes that each send 2.3 MB/s, the report's "rest" was 0.37 cores, but the thread that answers the network took 0.11 to 0.14.
The network layer, with QUIC and its encryption, is a quarter of that thread: about 0.03 cores.

## The problem

In [the whole `loom`](the-loom-with-roles.md), "the rest" was half a core of a member's three, and we took that for the cost of messages. It is only what has no label.

## What was measured

14 hollow nodes with 256 experts, without groups, on a shared machine. The thread's time is from the scheduler's own count. The shares are from `perf` with call stacks, 5,600 samples.

| of the network's thread | % |
| --- | --- |
| the network layer: reading, QUIC, encryption, writing and the pacer | 27 |
| the lab's emulated socket | 17 |
| handlers: gradients, forward calls, storing saves | 19 |
| the client's messages, with applying pulled deltas | 9 |
| councils | 5 |
| going to sleep and waking | 4 |
| all else | 19 |

No function but `memmove` had more than 3% by itself. The other 0.25 cores are on other threads. By the recorded bench, compressing one step's pushes takes 1.4 s, which was 0.18 cores here.
Applying deltas and making and checking saves are unlabelled too. That split is calculated.

## What was tried

Both switches were flipped by the clock, every 5 and 10 s, within one run. Each figure is the mean of eight periods, which ranged over 0.01 to 0.02 cores.

| | the thread, cores | turns on a core, a second |
| --- | --- | --- |
| as before | 0.112 | 800 |
| the driver rests for 4 ms after it has emptied the socket | 0.106 | 750 |
| **the lab's socket sends a burst as one datagram** | 0.109 | 820 |
| both | 0.103 | 750 |

The switches are in the commit "Try resting between reads, and bursts in the lab's socket, behind switches".

- **Resting** hardly saves a wake-up, since the socket still wakes the thread. It gains 0.006 cores and delays packets, so it is gone.
- **Bursts** are kept, but they change the instrument and not the product. A real socket already gives the system a burst in one call. The gain is within the noise on loopback, and should be larger
  between machines, where a packet costs more. We have not measured that.

## Assumptions about sockets and QUIC

- **The socket's buffer** is capped silently by many systems. `doctor` now reads it back and says what to do. Overflows are still not counted.
- **A closed window holds acknowledgements back** if anything else is waiting on that connection. That happens only to a choked peer, or behind 180 ms of our own queue. Only the comment was mended.
- **A delay above the least round trip** still includes the peer's 25 ms before it acknowledges.

## Afterwards

With groups, deltas in trees and labels for pushes and deltas, 12 hollow nodes that sent 2 MB/s had a "rest" of 0.13 cores, of which the network's thread was 0.07. Compressing pushes was 0.11.
