# A lower disk limit deleted the last copies of text

**Found by** a reading of every place that deletes text, at the start of the round.

**How it showed.** On virtual time, four members lowered their limits after the organiser had gone, and pieces were then on no
disk. An addition with larger chunks, or a mirrored one, also shrinks every cache at once.

**Cause.** A cache that was over its limit removed pieces without asking anybody.

**Fix.** It removes a piece only when two other members, or its only peer, have just shown it. Meanwhile it shows that piece to
nobody, so two members can't count on each other.

**Test.** `members_that_all_lower_their_limits_keep_the_last_copies_until_others_have_them` found a piece with no copy before.

**Cost.** A node stays over a lowered limit for as long as nobody else has room for its rare pieces, or it has no peers.
