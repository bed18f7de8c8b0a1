# A node exited if it couldn't read a council's file at its start

**Found by** the tester of councils and saves, at the start of the round.

**How it showed.** One file couldn't be opened for 15 s. The node exited, and its copies were out of reach.

**Cause.** Any error in reading the log, the witness's record or the fence ended the start.

**Fix.** The node starts, says so in `status`, and tries again each second. Until then it neither votes nor signs in that council, and writes none of the three files.
To go on as with an empty disk would have turned a passing error into a forgotten promise. A node that is told to found the run still exits, since it can't tell whether it has done so before.

**Test.** `a_member_that_cannot_read_its_councils_files_as_it_starts_promises_nothing_until_it_can`, which failed before.

**Cost.** None known.
