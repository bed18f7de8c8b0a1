# A half-written file warned for good

**How it showed.** After a power cut, `status` said that a file couldn't be read, until the volunteer deleted it.

**Cause.** Checkpoints and pieces of text were written under their own names, so one that was cut short couldn't be told from a
confirmed one that was damaged later, which must be kept.

**Fix.** They are written as drafts, and get their names once they are synced (`Disk::create`). A node removes its drafts when it starts.

**Test.** `a_bundle_that_a_power_cut_has_left_half_written_is_no_cause_for_a_warning` failed before.

**Cost.** A rename, and no more syncs than before, except on the lab's disks. Files that earlier builds left still warn.
