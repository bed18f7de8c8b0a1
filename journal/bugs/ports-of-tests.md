# Two tests of the commands could choose the same port

**How it showed.** The `commands` suite was run many times at once on six busy cores: ten times whole, and its tests of keys eight times more.
Once a founder found its port taken.

**The cause,** by reading. A test chose a port that was free, and bound it only when its node started. Another could choose it meanwhile.

**The fix.** The test's process holds the TCP port of the same number until it ends, and nobody chooses a number that is held. No test forces the
race, and it costs nothing.

**The only other failure** was of `a_node_that_has_used_its_days_share_hands_over`, which was new. Its node handed its parts over, but too few
members confirmed its text in time, and it said so. That was [a bug of the handover](silent-holders.md).
