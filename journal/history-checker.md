# The history and its checker

**Decision.** Nodes write each event as an unbuffered line. Calls are recorded for a sample of the parts, and steps,
owners and saves for all of them. The checker sorts each part's lines and judges the part whole, so its verdict doesn't
depend on their order. It checks 5.8 million lines in 19.7 s and 475 MB. Where a promise left a choice, we took the
reading that is harder on the swarm, with one exception.

## Two records, not one

The history has four lines for every visit to a recorded part. With a tenth of the experts and the whole trunk recorded,
100 s of `home` is 966,000 lines and 218 MB. Recording everything at 1,000 nodes is out of the question, yet the
report's figures have to cover every part.

Counters in the nodes would have been cheapest, but a counter can't be rolled back, and dies with its owner, just when
failover and unsaved age matter. Putting `own` and `saved` lines for all parts into the history would have confused any
outside checker, which would find owners whose steps are missing. So there is a second record beside the history, with
the steps, owners and saves of all parts, with no calls and no gradients' ids. It was 35 MB in that run. It has the same
format, so the same checker reads it, and the first promise is checked on every part and not a tenth: 12,908 checks in
place of 1,902.

Each line is one unbuffered write. A buffer would lose exactly the lines that matter, the last ones before a kill.

Time 0 isn't known until the swarm has formed. Rewriting gigabytes afterwards to shift their times was considered;
holding the few lines of the formation in memory until then is simpler, and no fault comes before it.

## A checker that doesn't care about order

A checker that merges all files by time and streams through them would need little memory, but its verdict would depend
on lines being in order and clocks agreeing, and ties would need rules. We only reasoned about that one. Ours loads a
part's lines, sorts them, and judges the part whole; a property test shuffles a history and gets the same verdict. To
bound memory it reads a large history several times, taking a share of the parts each time, and skips other parts' lines
without parsing them.

| history | lines | CPU time | peak memory, on 2 cores |
| --- | --- | --- | --- |
| 218 MB | 0.97 million | 2.7 s | 130 MB |
| 1.3 GB (the same, six times under other names) | 5.8 million | 19.7 s | 475 MB |

## Where the promises left a choice

The first of these is the exception.

- **"Every later owner".** Going by the time of the lines alone misses a deposed owner's save that lands after its
  successor began, which is the very bug that the epoch check prevents. So later means a higher epoch. Going by time
  alone also blames an owner that was paused while starting, woke after its successor had saved, and never served; that
  one counts only if it served.
- **Unsaved age** is that of the oldest update in each save, not the mean update's.
- **What hasn't recovered by the end** counts with the time waited so far. Leaving it out would reward never recovering.
- **A loss** needs both the excuse and the swarm's own report of it.
- **Joins** aren't excused by a steadily wrong clock or a bad disk, though those are faults "acting on" the node. A
  clock that jumps during the join was added to the excuses later; see
  [the simulator's bugs](bugs/bugs-from-the-simulator.md#checks-that-we-loosened).
- **A void run** still fails if it gave a wrong answer. A slow lab can make calls late, but it can't lose a save.
- **A lost machine** may take its last lines with it, which made a test on real processes fail under load: a save named
  a holder whose `stored` line never arrived. The checker is now told, and takes on trust only lines that such a node
  could have written within 10 s of the loss. A real violation by that node in those seconds would go unseen.

## A mistake

The report counts lookups made while some host had long been dead, to show that the fifth promise was really tested. It
showed 903 in a run with no crash: it was counting join probes that had finished. A figure meant to expose an empty
check was itself empty. It now counts only nodes that some lookup returned.
