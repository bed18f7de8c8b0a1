# `export --from-folders` renamed a backup's damaged files

**Found by** a second tester of the operator's tools, at the start of the round.

**How it showed.** A backup's `credit` and `scores` had been cut off. After the export they had other names.

**Cause.** They were read as a node reads its own, which sets a damaged file aside.

**Fix.** They are only read, and passed over if damaged.

**Test.** `an_export_from_a_backup_leaves_its_damaged_files_as_they_are`. It was written after the fix, and not seen to fail
without it.

**Cost.** None.
