# Two changes to failover that are not in the product

Both pass their own stories. They came after the code was frozen for the release's measurements, and **neither has been through custody's other stories, the hostile tests or the simulator.**
Each is kept in a commit that was then reverted. All figures are from virtual time. The two were measured only together.

## A roll call before an owner is deposed

**The problem.** A silent owner [keeps its parts](healed-partitions.md) if most witnesses, or all its holders, are silent too. But they count as heard for 3.5 s after their last report.
So an owner that is cut off 4 s before them loses its unsaved steps, though no heir can take over.

**The change** is "Call the roll before deposing a silent owner". Once an owner has been silent for 5 s, the leader polls the witnesses and holders each second.
Only reports from the last second of the owner's 7.5 s count, or later ones. The polls overlap the wait, so they should add no round trip.

| the others that are cut off, of 12 members | seeds of four that lose steps | with the change |
| --- | --- | --- |
| most witnesses, 4 s later | 2 | 0 |
| the part's holders, 4 s later | 2 | 0 |
| most witnesses, 7 s later | at least 1 | at least 1 |

So it narrows the window, and doesn't close it. A partition can always begin between the leader's decision and the heir's start.

## An heir that waits for no second mark

**The problem.** [Failovers on far links](outside-check-of-deltas-and-placement.md#failovers-are-slower-on-far-links) take 2.5 s longer than before there were witnesses.
An heir asks through the log whether its epoch still stands. That waits in turn for a commit (one round trip), the mark that is under way (up to two) and a new mark (two).

**The change** is "Confirm an heir without a second mark". The heir needs three facts, which can be sought side by side:

1. Its epoch is in the confirmed state.
2. The leader still led when the question came. The commit of any later entry shows that.
3. The era had not ended. A majority of witnesses shows that by signing any mark afterwards, even the last one again.

That argument has had no second reader and no model check. An owner was killed among seven members, with round trips of 0.7 to 0.9 s:

| | until the first heir serves, in eight seeds, s | mean |
| --- | --- | --- |
| today | 12.0, 12.2, 12.2, 12.4, 11.4, 10.8, 12.2, 12.0 | 11.9 |
| with both changes | 11.0, 11.4, 11.2, 9.4, 11.8, 10.0, 10.6, 12.0 | 10.9 |

That wins back 1 s of the 2.5. To answer as soon as the epoch is confirmed would be quicker. But those signatures may be older than the question, so a paused leader could confirm an heir that has been replaced.

## A story that didn't show its fault

A leader that dies just after inheriting a part [keeps it out of service for about 28 s](ordinary-absences.md#a-leader-that-dies-after-an-owner). Among seven members with 72 parts, the second
failover took under 15 s in all four seeds, so the story was not kept. A test must time both failovers together.
