# A witness that had just restarted was told that it had handed over

**Found by** the tester who followed the others' leads, and by the tester of large swarms, at the start of the round.

**How it showed.** After a blackout, witnesses with no copies started, left with no warning and deleted their folders. Their
council could not restart.

**Cause.** Whether a node is a witness came from its leader's last poll, and a new life has had none. Silence was taken for a no.

**Fix.** A node whose disk has any mark of a council counts as its witness until a leader has released it, or a working one says
that it is none. While it leaves, it looks for the leader of each such council.

**Test.** `a_witness_that_has_just_restarted_has_handed_over_only_if_a_leader_lets_it_go`.

**Cost.** A former witness that restarts and leaves while that council is down waits for a minute, and is told to keep a folder
that may be needless.
