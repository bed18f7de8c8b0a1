# A lone founder's question stopped a job in the background

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** After `hivemesh join &` the process was stopped, and answered no command.

**Cause.** Reading the terminal from the background raises SIGTTIN.

**Fix.** The reading thread blocks that signal, so the read fails and is repeated until the job is in the foreground.

**Test.** `a_lone_founder_in_a_shells_background_is_not_stopped_by_its_own_question`.
