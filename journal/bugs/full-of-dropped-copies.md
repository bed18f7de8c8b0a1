# Disks filled up with copies that had been dropped

**How it showed.** After a rollback on small disks, 77 of 88 parts went back, and then nothing more was ever saved. Each disk
had about 80 copies in room for 120.

**Cause.** Checkpoints that arrive together share a file, which stayed while any of them was needed. A part that waits for room
is not saved again, so its copy kept the whole file.

**Fix.** A store that is over seven eighths full rewrites its files without the dropped copies, the most wasteful first.

**Test.** `saving_goes_on_after_a_rollback_on_disks_with_room_for_twice_what_they_must_keep`, which failed before.

**No fix is possible** where the copies that must be kept fill every disk by themselves. A save is synced before the last may
go, so it needs room beside it, with or without a rollback. `status` says so, and the model can be exported.
`known_bug_saving_goes_on_when_the_needed_copies_fill_every_disk` shows it, and that each last save stays on three disks.

**Cost.** While a file is rewritten, the folder is over its limit by up to that file, which is at most 2 MB.

**Tried against it.** Nine power cuts in the middle of a rewrite lost nothing
(`no_save_is_lost_when_the_power_fails_while_a_file_is_rewritten`). A rewrite's race with the file's removal was only read. Two things broke,
and each test failed before its fix.

- A rewrite that failed on a full disk left its draft until the next start (`a_rewrite_that_fails_on_a_full_disk_leaves_no_draft`).
- For a while a file's name had its length, and a shorter file was removed as one that a power loss had cut off. But files now
  [get their names once they are whole](half-written.md), so that could only remove a confirmed file that was damaged later, and without a word.
  The rule is gone (`a_confirmed_file_that_has_lost_its_end_is_kept_and_reported`).
