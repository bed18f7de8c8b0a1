# Saves that a council forgets or passes over

[A second reading](second-reading-of-custody.md) and [an outside check](outside-check-of-witnesses.md) left four questions open. The stories
are in custody's `tests/stories/forks.rs`.

## One forgotten save was deleted

Seven disks of nine go back by one save, and the council restarts without the other two. Those two later deleted that save. They took any copy
made directly from a save in the lineage for an attempt that the restart had cut short.

The restart's promises prove that only while at most two witnesses forget. A holder that has signed a mark which the restart passed over has
evidence against the proof, and now keeps its copies. For that, the state lists where each era ended, and a witness keeps its last mark of an era
until an audit has cleared it. A mark names its era's random epoch floor, since two eras that begin from the same disks have the same number.

False alarms were counted over 60 blackouts of nine members in training, 100 ms apart. The leader and one voter miss each restart.

| option | the forgotten save | false alarms |
| --- | --- | --- |
| Keep every copy outside the lineage | kept | Not run: every blackout during a save. |
| Keep it only if the holder's mark proves a confirmation | deleted if its mark was the last | Not run: none. |
| Keep it if the restart passed over the holder's mark | kept | 2 of 60 |
| **The same, and the leader is never the first to sign** | kept | 0 of 60 |

A partition then raised false alarms, which we had expected and wrongly thought harmless: three stories of `order recover` got `lost` lines. The
leader's side signs a mark that the others restart without. But a witness that has run since it last signed can't have forgotten. If every majority
has such a one, the offer says so, and no mark of the old era is doubted.

The leader's sync now begins with the first reply, and so may delay a mark where its own signature is needed. That was not timed.

### A holder that never signed

That left out every holder that is no witness, which in a large swarm is most. Its disk was exactly as after an ordinary blackout, so it dropped its copy.

| option | why not, or why |
| --- | --- |
| Keep every attempt that the last restart cut short, with no warning | Judged on paper. Each blackout would leave copies that nobody is told of, and their holders could not `leave`. |
| Have the owner tell its holders of each confirmation | Judged on paper. It adds three calls and syncs to every save. |
| **Name the last confirmed mark in each poll, and have a member that has not signed so far write it down** | Chosen. It adds about 8 bytes to a poll, and a sync every 2 s on members that are no witnesses. An honest leader raises no false alarm, since no restart passes over a confirmed mark. |

Two cases remain, and are in [the limits](../docs/reference/limits.md#old-disks). After a blackout, a mark that reached only members who miss the restart still warns falsely. And a
holder that goes off between the confirmation and its next poll drops its copy.

The 0 of 60 above was luck. Once other changes had shifted the timing, one of the sixty blackouts came just after the nearest witness had signed, and before any other had.
We know no rule that tells that from a forgotten save. The next shift made the sixty pass again. So the expected failure now begins with a blackout that is aimed by reading the witnesses' disks,
and keeps the sixty after it. An ordinary test plays the sixty too, and allows an alarm only if the two absent members alone had signed the latest mark.

## `give-up --all` wrote no `lost` line

1.0.0-rc.2 had members tell the leader what they remembered, and so one liar could have a loss recorded. Now each member writes the line itself, when an
audit shows that the lineage lacks a save of an earlier generation. It knows of the save from its old replica's confirmed state, or from a copy.
A copy may be of an attempt that was never confirmed. Nobody can tell without the old log, so it is reported too.

## A founder's first disk and two empty ones

Until the first save, blank witnesses were all taken for newcomers. But the three can tell their state from a true first start. A sweep copies the
founder's disk at 200 moments of the first 8 s.

| rule | the original story | moments that restart a council |
| --- | --- | --- |
| Limit the blank once the first list is known to be confirmed ("Discount blank witnesses from the first confirmed list on") | fails, since only the next mark shows that | from 5.92 s on |
| Limit blank voters, who must have had logs | passes | 39, from 6.44 s on: witnesses are named before they vote |
| The same, and a mark must have left a trace on a disk other than the candidate's | passes | the same 39: an empty disk was the candidate |
| **The same, and a mark must have left a trace on a second disk** | passes | none |

The last rule holds because the leader never signs first. That also lengthens the moment in which a founder has named witnesses but signed nothing. Such
a founder now takes the organiser's confirmation, as a lone one does.

## Can an upgrade pass over a save? (run 97028)

Not with the two forgetful disks of that run. `ba5fea5` called a version saved once five of nine voters had synced its entry. An upgrade needs seven promises, and a voter
refuses a log that ends before its own. Five and seven share three voters, of whom one remembers. A unit test in `tests/unit/witness.rs` tries that rule for 2 to 13 voters.

The same test shows that an entry on four disks is passed over if two of them forget. No such entry was ever called saved, but `export --from-folders`
takes it. That fits the run, whose folders are gone. It also means that the check's floor, the export of the seven sound folders, can still be too high.
