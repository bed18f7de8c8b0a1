# A refused node in the background ignored SIGTERM

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** It still ran 60 s after two of them.

**Cause.** A signal's handler stays once it is installed, and the first page didn't listen to it.

**Fix.** It does, and quits.

**Test.** `a_node_in_the_background_that_was_refused_ends_on_sigterm`.
