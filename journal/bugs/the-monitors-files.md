# The monitor ended on a full disk, and its files were private

Found by the tester of mirrors, routers and other things outside, at the start of the round. After half a minute of a full disk the
webhook heard of nothing more. And `progress.csv` had mode 600, so another user's script could no longer read it.

**Cause.** Any failed write ended the command. Its files were replaced as keys are.

**Fix.** It warns, goes on with the alarms, and writes the rows when it can. A failed append to an event file is taken back.
Its files get the mode of any new file.

**Test.** `the_monitor_outlasts_files_that_it_cant_write_and_others_may_read_them`.

**Cost.** None known. `--once` still fails at once.
