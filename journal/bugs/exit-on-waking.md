# A resting node exited if it couldn't have its address when it woke

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** With `--bind`, and its link down as its hours began, it exited with 1.

**Cause.** Any failure to begin a life ended the process.

**Fix.** Only one at the program's very start does. Later the node says why it rests, and tries again every 2 s.

**Test.** `a_node_that_cant_have_its_address_when_it_wakes_tries_again`.
