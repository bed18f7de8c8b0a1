# A holder deleted the copies on a disk that had been away

The tester of councils and saves found it at the start of the round. A holder's mount point was empty for 15 s, while the save's other
holders died. It then deleted the files that had come back.

**The cause.** A missing file was read as an empty one, and an empty file is removed. The holder also reported its copies lost, and nothing
undid that.

**The fix.** A folder that is missing as a whole is a read error. A single file that vanishes is forgotten, never removed, and looked for
every 10 s, for snapshots too. Any last save that a holder has and the record doesn't list is reported as a spare, from which an heir can
start.

**The test.** `a_part_goes_on_from_a_copy_whose_file_was_away_for_a_while`, which failed before the fix.

**The cost.** The copies on a disk that stays away are replaced after ten minutes, or when an owner's challenge fails, and no longer at the
next scrub.

A tester of that fix then took only the files away, while the other holders came back empty. The holder still reported them lost, and the
part began again from step 0. A file that vanishes while its node runs now counts as [unreadable](unreadable-copies-written-off.md)
(`a_copy_whose_file_has_vanished_is_not_written_off`). So a part whose last copy was really deleted waits for an order, or for its holder's restart.
Until that restart, `leave` says to keep the folder, where it had said that all was handed over.

**A test that changed.** `a_part_that_loses_every_copy_says_so_and_goes_on_at_a_higher_version` wanted a part to go on by itself once its
files had vanished under running holders. That is the write-off without proof, so it wants the part to wait for `order give-up`. Its faults
and other assertions are the same, and a second reader checked that.
