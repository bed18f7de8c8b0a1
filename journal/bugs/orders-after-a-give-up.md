# Orders after a give-up lost saves and steps

**Found by** the third tester of the record, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Long after a rollback had ended, the run was given up. Exports failed, and when the snapshot's holders returned, parts went back to it and lost all that they had saved since. | A part that a search resumed from nothing, or from an old copy, had a lower number than the standing order. | If no member then has its copy in that snapshot, the part takes the order's number. | `a_rollback_that_has_ended_undoes_nothing_that_is_saved_after_a_give_up` |
| Keeping the older half of a split deleted the newer half's saves, and listed none. Idle parts' versions fell. | The lineage went on from the end of the old generation, so it included every generation in between. | It now leaves those out, and such a recovery saves every part again. | `keeping_the_older_half_keeps_and_reports_the_newer_halfs_saves` |
| A census took a returner's old copy, though a running member had the last save in a snapshot. | It may not take a snapshot for the last save, and went on to the next label. | It waits. The order to give the part up then takes the snapshot's copy. | `a_census_takes_no_copy_that_is_older_than_a_running_members_snapshot` |
| A rollback that was given in the newer half wiped the older half's later saves as the two met. | An order names no generation. | A leader asks the peers that it doesn't poll about a successor before it obeys a new rollback. If it has one, what the order undoes is kept and reported. | `the_older_halfs_saves_can_be_reclaimed_after_a_rollback_in_the_newer_half` |
| `order recover` threw away the unsaved steps of owners that had had no fault. | The new generation began with no owners, and steps were carried over only within one. | Owners keep their parts in a new epoch, and carry their steps over if it begins from their own last save. | `owners_that_run_keep_their_unsaved_steps_through_a_recovery` |
| After a kill during `order recover`, `status` said that a second signer must return, and named nobody. | The witnesses had promised the order's generation. | It says that, and names the order. Its node [now finishes it](a-recovery-that-was-cut-off.md). | `members_say_that_a_recovery_was_cut_off_and_a_second_loses_no_save` |

**Cost.** Two more kinds of entry in a log. A leader that is connected to other councils' members begins a rollback up to 2 s later. Orders have since come to [name their generation](a-rollback-across-generations.md).
