# Every place where custody deletes a file or writes off a copy

The rule is that only fresh proof ends a duty to keep something. An error, a timeout or silence proves nothing. We read each place against it.

| what goes | where | on what proof |
| --- | --- | --- |
| A sender's older copies, when its next save comes | `drop_superseded` | Another replica has just confirmed the last save. That save and earlier branches stay. |
| An ancestor of the last save | `drop_obsolete` | Two replicas, and the later save on this disk or two others. A file that fails to read no longer counts as that. |
| A copy outside the lineage | `obsolete` | Only `order discard`. What restarts explain is [renamed](bugs/a-confirmed-save-taken-for-an-attempt.md). |
| An unrecorded attempt on a full disk | `spent_attempts` | [Two replicas, after 30 s](bugs/attempts-filled-a-disk.md). It is renamed too. |
| A renamed file | `evict_unconfirmed` | **None is possible.** It goes only when its room is needed. |
| A copy that is sent again | `add` | The new file is synced. |
| A file, or a part of one | `remove_empty_files`, `compact_one` | Each of its copies went as above. One that was damaged or [missing](bugs/a-disk-that-was-away.md) stays. |
| Drafts, and a file whose write failed | `open`, `put` | No receipt was signed. |
| A holder, from the record | `ReportLostCopies` | It read the file and found it corrupt, or started without it. [Not a failed read](bugs/unreadable-copies-written-off.md). A copy that returns counts as a spare. |
| A save | `may_resume` | Every holder's report, or [an order for this absence](bugs/an-old-give-up.md). Copies that turn up are kept. |
| A leaver's copies | `OtherCopies::cover` | Three others have just read the same, or a save that [descends from it](bugs/a-census-forgot-abandoned-saves.md). |
| An expired snapshot | `keep_expiring_snapshots` | This node's date, the swarm's, and two replicas. |
| A surplus copy of a snapshot | `drop_surplus` | Five members that rank before this one have just said that they have it. |
| A copy left from a snapshot's taking | `keep_manifests` | A sealed manifest of that date doesn't list it. |
| A manifest | `remove_idle_manifests` | No copy here needs it, and no file fails to read. |

A corrupt file of a snapshot, a log or a witness's record is set aside, and never deleted.

Two of these proofs are less than fresh. Holders answer `drop_obsolete` and `drop_surplus` from their index, which is as old as their last scrub.
