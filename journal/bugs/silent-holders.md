# A handover gave up at once on holders that were silent for a moment

**How it showed.** `a_node_that_has_used_its_days_share_hands_over` failed once on crowded cores: the node said that its text was on too few members, and to keep
its folder. The test was then made to accept that. On real processes it fails every time if two of the four other members are stopped half a second before the handover, and go on a second into it.

**The cause.** The node asked only its peers, and a member that has missed a few round trips is not among those. With fewer than three left it took
the swarm to be too small, and didn't wait at all. A member that was asked and didn't answer got 10 s. And one round without a peer that had room
cut the wait for that peer's copy from 60 s to 20.

**The fix.** Members that were heard in the last minutes count as not having answered, and for such a one the node waits 30 s. A wait is never shortened.

**The tests.** `a_member_that_rests_waits_for_holders_that_are_silent_for_a_moment` failed before, and the first test has its strict form again. We can't
prove that its one failure had this cause, since 48 more runs on two cores didn't repeat it.

**The cost.** A node whose text really is on too few members says so up to 30 s later if some member has lately gone, or up to 60 s later if a peer with room has.
