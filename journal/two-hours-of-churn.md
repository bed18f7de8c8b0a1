# Two hours of churn on real processes

**Finding.** No promise broke, no save was lost and nobody was accused. Handles and Raft logs were flat, and disks grew only by the first hourly snapshot.
**Memory is not flat:** the largest node's rose by 16% after the first half hour. The loss ended at its lowest, 1.69, but **it rose for half an hour** in the middle.

`scripts/soak.py` ran 24 nodes at `c892159`, on `home`'s links and one virtual machine of eight cores. They crashed 49 times, and came back with their own, a stale or an empty disk.
The first round's soak had 32 nodes, which would now be too many for eight cores. This is [one run](../docs/results/soak-4100.json), [read each minute](../docs/results/soak-4100.csv).

| minutes | saved loss | memory, MB: median node | largest | most handles | disk, MB | Raft logs, KB |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 15 | 1.826 | 398 | 646 | 14 | 2.8 | 186 |
| 15 to 30 | 1.754 | 246 | 656 | 14 | 2.8 | 224 |
| 30 to 45 | 1.736 | 236 | 671 | 15 | 2.8 | 180 |
| 45 to 60 | 1.712 | 222 | 658 | 15 | 2.9 | 216 |
| 60 to 75 | 1.725 | 404 | 713 | 15 | 3.9 | 247 |
| 75 to 90 | 1.739 | 357 | 727 | 15 | 4.0 | 228 |
| 90 to 105 | 1.710 | 293 | 755 | 15 | 4.1 | 178 |
| 105 to 120 | 1.698 | 282 | 758 | 16 | 4.1 | 178 |

Each cell is a median over its quarter of an hour, but for the largest and the most.

The median node's memory has no trend, but swings by a factor of two. We think that it is a high-water mark of steps in flight, which a restart resets, and have not checked that.
The loss turned up when the first snapshot was due, and so did the median's memory. **We don't know whether the snapshot caused either.** The next soak should be longer, and count the heap. [A later one counted it](bugs/memory-under-churn.md).
