# A rollback for an earlier generation wiped the next one's saves

Found by the tester of the fixes to [orders after a give-up](bug-orders-after-a-give-up.md). Members that had missed a rollback gave their
council up and trained on. When the others returned, that order undid all they had saved, and nothing was listed. A rollback in the older half
of a split did the same to the newer half.

**Cause.** An order doesn't say for which generation it was given.

**Partly fixed.** A part that goes back to a checkpoint of an earlier generation keeps and reports the saves that this undoes, so
`order reclaim` brings them back. The order still strikes, and a part that the snapshot has at its initial weights keeps nothing.

**Test.** `a_rollback_that_a_new_generation_hears_of_late_leaves_its_saves_to_be_reclaimed`.

**Cost.** A rollback that was meant, to a snapshot from before a recovery, leaves a warning and old copies until `order discard`.
