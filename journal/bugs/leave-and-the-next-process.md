# `leave` waited for the next process, and missed a crash

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** `leave` hung if the program was started again during the handover. If the node was killed meanwhile, it said
that the node had left, and the node came back.

**Cause.** It waited for the folder's lock to be free, which says neither whose it is nor why it was freed. The wish to leave was
only in memory.

**Fix.** It waits for the node's own answer, and then for the process with that token. The wish is an empty file, and a node that
crashes with it is not started again.

**Test.** `leave_ends_though_the_program_is_started_again_meanwhile` and
`a_node_that_is_killed_while_it_leaves_stays_away_and_leave_fails`.
