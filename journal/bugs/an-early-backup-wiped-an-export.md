# An early backup wrote initial weights over a whole export

Found by the third tester of the operator's tools. `export --from-folders` of a backup from just after the founding took
the folder's model from 2.53 to 8.31 bits a byte, with no `--partial` and no warning.

**Cause.** The backup's log was complete, and said that nothing had been saved. Only stand-ins were compared with the folder's saves.

**Fix.** An export from folders replaces none that has a later save of any part.

**Test.** `an_early_backup_replaces_no_later_export`.

**Cost.** An export doesn't name its run, so one of another run that had trained for longer needs another folder too.
