# A wrong invite blocked the right one

**How it showed.** A volunteer started with another run's invite, or with one that a friend was using. The right one was then refused until the files
were removed, and removing them warned that the folder "may hold the only copy".

**Cause.** A folder belonged to its first invite for good, and counted as needed once it had the run file.

**Fix.** A folder that has only what a node is handed as it joins is not needed. `join` gives a folder that no run needs to another run or member. The page does so
for any node in its first ten minutes, since it has no `--dir` to offer: the node hands over, and the next one starts in the same process.
Whatever may be a save, a log or text moves to `earlier-1`, which is a whole node's folder. The month's traffic stays counted.

**Test.** `the_right_invite_takes_the_place_of_another_runs_and_what_that_run_may_need_is_kept`, and `an_invite_that_a_friend_is_using_does_not_block_ones_own`.

**What stays.** `join` still refuses another invite for a folder that its run may need, however new, and names `--dir`.
