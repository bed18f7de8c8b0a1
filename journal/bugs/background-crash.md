# A node in the background that crashed stayed down

**How it showed.** A node that was killed had not come back after four minutes.

**Cause.** Any panic ends the process, and nothing watched it.

**Fix.** `hivemesh` with no arguments now starts a parent that only waits for the node, and starts it again after 1 to 16 s
if it ended by a signal or with a code above 2. It gives up at the sixth crash in a row.

**Test.** `a_node_in_the_background_comes_back_from_a_crash_but_not_from_leaving` failed before. It runs only on Linux.

**Cost.** One more process, which is idle. Killing the node no longer stops it; `hivemesh leave` does.
