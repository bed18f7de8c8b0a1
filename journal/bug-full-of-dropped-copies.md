# Disks filled up with copies that had been dropped

**How it showed.** After a rollback on small disks, 77 of 88 parts went back, and then nothing more was ever saved. Each disk
had about 80 copies in room for 120.

**Cause.** Checkpoints that arrive together share a file, which stayed while any of them was needed. A part that waits for room
is not saved again, so its copy kept the whole file.

**Fix.** A store that is over seven eighths full rewrites its files without the dropped copies, the most wasteful first.

**Test.** `saving_goes_on_after_a_rollback_on_disks_with_room_for_twice_what_they_must_keep`, which failed before.

**No fix is possible** where the copies that must be kept fill every disk by themselves. A save is synced before the last may
go, so it needs room beside it, with or without a rollback. `status` says so, and the model can be exported.

**Cost.** While a file is rewritten, the folder is over its limit by up to that file, which is at most 2 MB.

## A file that a power loss had cut off

`ordinary_blackouts_leave_no_warning_and_no_copy_behind` failed on two seeds of ten. A file that was being written was kept as
unreadable, with a warning, for good. A file's name now has its length. One that is shorter than that, has this build's header
and ends before its contents do is removed. Writing a draft and renaming it would have doubled the time of every sync.
`a_file_whose_writing_a_power_loss_cut_off_leaves_no_warning` plants such files.
