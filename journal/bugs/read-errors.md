# A passing read error was taken for corruption, and other files were misread or overwritten

**Read errors.** This showed when a node ran out of file handles: it called intact files unreadable, invited its volunteer to delete
them, and renamed its snapshots' files. The cause was that any error was read as an empty file. With the fix the file stays, and is tried again
(`checkpoint_store/read_failures.rs`). Meanwhile the node vouches for no leaver's copies. After ten minutes, or five tries
at a start, its copies are left to be replaced, and the node won't say that it has handed over. The tests are the two
`files_that_fail_...` in `stories/unreadable.rs`. On real processes, after a minute without file handles, no file was set aside.
The cost is that a bad sector is repaired up to ten minutes later.

**Stopped nodes.** `export --from-folders` took a snapshot's copy for the last save of a part in a census, with no
warning. With no record it took the newest copy of any kind. Now such a council is warned of, and a copy counts as older
if only a snapshot has it, or if an earlier generation's log has a later save. The test is
`stopped_nodes_do_not_pass_off_a_snapshot_as_the_last_save_of_a_part_in_census`, which failed before. The cost is that
such a part now needs `--partial`.

**A user's files.** A node overwrote a `control.json` or `ledger.json` that it found in a new folder. It now refuses a
folder without its mark that has any of the names that it writes, unless that is a node's own key or settings. The cost
is that such a folder can't be used until the file is moved. The test is
`a_node_refuses_a_folder_in_which_it_would_overwrite_somebodys_files`.
