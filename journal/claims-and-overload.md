# Whom a client believes, and whom a host refuses

## Claims

Any member can write any listing to the DHT. A client takes the claim with the highest epoch, and
promise 2 makes it refuse lower versions ever after. So one false claim with a huge epoch would have
cut that client off from the part for good. We saw this on paper and not in a run.

Options, of which only the last was built:

- **Ask the council at each change of owner.** It puts councils on the path of failover, and a
  newcomer that sees two claims needs 3 or 4 s more of its 10.
- **Believe first and audit later.** Undoing a false floor lowers it, and a stale answer from a council
  would then break promise 2.
- **Deeds.** The council signs (part, owner, epoch) with a key that the organiser's key vouches for.
  A client asks for the deed in its first message of an epoch, and shows no version until it has
  checked it. That costs two signature checks for each part and epoch, and no extra round trip for a
  direct call. A gate starts using a new owner one round trip later.

`a_member_that_claims_a_part_without_its_deed_is_never_believed` is the test. Someone who has sat on
a council knows its key, and is not defended against.

That left a hole, found by reading. A caller without a gate tried the highest claim first, and gave up on a claimant only when it
*answered* without a deed. One that said `busy`, or nothing, hid the real owner for good. Shunning it would also shun an honest new
owner whose first reply was slow, so it is only doubted: a live rival goes first, and without one it is still called.

## Overload

A host forecasts how long a message would wait for its processor and its uplink, and refuses it at
once if that is too long. One limit for everyone would let a storm take nearly all the places. So
there are three: 200 ms for callers who lately took over three times the median's bytes, 700 ms for
other forward calls, and 1 s for gradients, whose forward work is already spent.

In `a_storm_is_refused_while_modest_callers_are_served`, a storm asks 26 Mbps of a 10 Mbps uplink,
and all 625 modest calls were answered. At first 34% of the storm's calls timed out instead of being
refused. The cause was in the transport, which was mended; the test stayed as it was.

## Memory in a storm

In `hot` the stormed host's memory rose by 10 to 14%, where the target says flat. We counted its live heap by size of
allocation, with a wrapper round the allocator that is not in the tree. The heap's peak rose from 28.4 to 35.5 MB in the storm's first
10 s, and then stood. The sizes say whose that is; only the tickets were also counted directly:

| | MB | ends |
| --- | --- | --- |
| QUIC's state for each stream that a caller *may* open: 350 bytes, about 900 streams, 8 callers | 2.6 | with the connection |
| kept inputs, at 128 KB a crowding caller | 1.0 | after 90 s |
| replies that are not yet acknowledged | 1.1 | with the storm |
| packets on their way, which the lab's link holds in the receiver's process | 1.0 | with the storm |
| calls being served, and the rest | 1.4 | mostly with the storm |

So it is a step of 0.9 MB a storming caller, and no slope. In a storm of 240 s (seed 212) the heap's peak was 52.7 MB before, 61 after
20 s and 59.5 at the end. Resident memory wandered between 90 and 101 MB with no trend, as the allocator kept and returned what training
frees. That wandering is as large as the step: by the report's measure, hosts that nobody stormed "rose" by -6 to 12%, in three runs.

Our first guess was the tickets, which `CROWDING_DIVISOR` had already dealt with. We did not shrink the step, since each part of it
is the price of refusing promptly. A stream's credit takes two round trips to come back, so with fewer streams a storm's calls would time
out in its own queue, unrefused. But the count showed that the streams were bounded only for each connection: 4,608 callers
could have taken 1.6 GB. They now have a bound in all, of 23 MB, beyond which a caller keeps its first 56.
That changes nothing in `hot`, whose host went from 82 to 92 MB and from 92 to 104 in two runs since.

## Balance

A host must know what an even share would be, and can't count calls that it doesn't get. Each trainer's
message therefore says how many rows each expert would have had since its last one, under an even
gate. The host adds these up and needs no table of callers. A lost message loses the rows and their
yardstick together, and probes, which say nothing, don't move the bias.

In `full-size` this worked against us: the bias kept every expert at an even share, so it cancelled
the penalty by which slow hosts shed load. A host under pressure now scales down what it calls fair.
That came too late, because saves and the trunk starve on a slow link before any call is refused. So a host also asks for less once
its experts' answers take 17% of its link. In whole runs of `full-size`, on different seeds, timeouts fell from 5.0% to 2.2% and the
worst gap in the trunk's exchange from 296 s to 126 s. The unsaved age did not improve (125 s, then 137).
That rule could not see a full downlink, and [was replaced](slow-links.md).

## Memory over 45 minutes

In the soak of `edf861c` the median node's memory rose from 91 MB at the tenth minute to 104 at the last, and the largest from 115 to 156. Earlier soaks had risen by 3 and 5%, so we suspected a leak, and ran the same seed again for 17 minutes with
the counting wrapper ([each minute](../docs/results/soak-heap.csv)). Blocks of 2 and 4 MB went from 21 MB a node to 25. All the rest of the heap, taken at each size's lowest in half a minute, stayed between 9.6 and 12.6 MB with no trend.

The blocks of 2 MB numbered one for each worker thread, and the matrix library keeps a scratch buffer on each; we take those of 4 MB to be the like. They began to grow just when other runs filled the machine, and the soak had shared it too.
A job that finds every worker busy starts another, and tokio hands work round so evenly that no worker idles long enough to end. So this is a high-water mark and not a leak. A volunteer's node has at most 8 workers, but the lab's
has no such cap, and one had 17. Giving it the same cap is the obvious next step; we haven't run that. One small size did grow throughout, by 10 KB a minute and more slowly at the end. It may be the probes that join, whom a node remembers for 15 minutes.
