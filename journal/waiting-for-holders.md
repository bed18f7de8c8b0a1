# No timer gives up a save

**Decision.** A part whose holders are all away waits until one returns, until all have said that their copies are gone,
or until the organiser gives it up. Holders drop only what the saved version descends from. In `night`, a part now waits
12 minutes and goes on from its save: with seeds 1301 and 1303 on real processes, the longest failovers were 723 and
726 s, no save was lost, neither checker found a broken promise, and every expert was callable at the end. `split`
passed too, with seeds 1302 and 1304.

## The problem

After 615 s a council restarted such a part from whatever it could find, which was usually the initial weights. That
alone could have been undone. But a holder dropped any copy whose version was *lower* than the saved one, and the
restarted part had a higher epoch. So the holders deleted the confirmed saves as they came back. Both checkers excused
it, and the simulator's faults were too short to meet it. The test
`a_part_waits_while_all_its_holders_are_away_and_goes_on_when_one_returns` had stopped looking at 560 s, and failed as
soon as it waited for 1,500 s.

## What a holder may drop

A lower version is an ancestor of the saved one only as long as the part has never gone on without a save. We compared
these rules by argument, and built the last.

| a holder drops a lower version | what is wrong |
| --- | --- |
| unless the council lists it as lost | It is unsafe by default. A re-founded council has no such list, and neither has one whose list overflowed. |
| only within the saved version's epoch | Every failover leaves copies behind for ever, and a tenth of the machines go each hour. |
| if the checkpoint's own chain of parents names it | The chain grows with every epoch, and a holder that is no longer sent saves never sees the newer checkpoint. |
| **if it lies in ranges that the council knows to be ancestors** | Chosen. A part that never lost a save has one range. Forgetting a range only makes holders keep more. |

The ranges also hold checkpoints that were never confirmed, such as a deposed owner's last, and those still go. Nobody
was told that they were saved, and keeping them would be the second row again.

There was a second way to delete a save, which the bug report didn't name. When an owner sends a holder a checkpoint, it
withdraws the ones that it sent before. So an old owner that came back and was given the part again would itself have
withdrawn the old save. Each checkpoint's message now says where the present branch begins. We first meant to withdraw
only within one epoch, but an owner that restarted three times without a commit would then have filled its quota at
every holder.

## The census

After `order recover`, a new council takes a census of its members' disks and of the old voters' logs. That had three
ways to go back to older weights without anybody's order.

1. With no old voter and no copy in sight, it started afresh after the same 615 s.
2. It believed an old voter who remembered no save, though that voter's disk might be from the run's first minute, or
   its own council still taking a census.
3. It believed one who remembered a save long superseded. Those holders then said, truthfully, that they didn't have it,
   which counted as every holder having lost its copy.

All three now wait. The price is that a part which really was never saved waits too, until `order give-up --all`; that
takes a recovery in a run's first seconds. One case is left, and no design can see it: no voter remembers the last save,
its holders are all away, and somebody has an older copy. The part goes on from that, and the newer one is kept and
reported.

## The order

Other orders stay in force, and spread by gossip. But a standing "give up 3.0.15" would fire again the next time that
part waited. So this order goes straight to the council's leader, is signed over the generation and the saved version,
and is refused unless the part is waiting just then. The organiser also gets an answer.

## The other timers

| timer | verdict |
| --- | --- |
| A caretaker (an owner with no leader) stopped after 10 minutes, and so did an old owner that awaited its heir | Neither lost a save. But a running owner then refused calls for as long as its council was off, which breaks the fifth promise. Both limits are gone. |
| A handover goes unsaved after 45 s | It loses only unsaved steps, as a crash would. It has [since been kept](bugs/handover-without-holders.md) for bad memory alone. |
| `leave` goes after 60 s | The copies stay on its disk, and the council waits for them. |
| An absent voter is removed after 45 or 120 s | That goes through the log, by joint consensus. |

One fault test had asserted that the caretakers on the minority's side of a partition stop within 10 minutes. They can't
tell that from a majority that is off for the night. It now asserts that they serve and have saved nothing after those
10 minutes, and that they stop once the partition heals.

## Saying who is awaited

A council with no leader can't tell its members anything, and after a total power cut only its voters know the
configuration. But they already send each other vote requests every few seconds, and each says
[whether its sender has caught up](rejoining.md). So each voter applies the elections' quorum rule to those, and
publishes in the DHT who is missing. No new message was needed. The leader's assignments name at most twelve waiting
parts, since a long list would go to every member just when many have left. `order give-up` with no part lists them all.
