# Output to a full disk was taken for a closed pipe

**Found by** a trial of other projects' users' reports, at the start of the round.

**How it showed.** `invite` exited with 141, and said nothing.

**Cause.** Every failure of `println!` was read as a closed pipe.

**Fix.** Only the system's codes for that are. Any other is printed, and the exit code is 1.

**Test.** `a_command_whose_output_meets_a_full_disk_says_so`.
