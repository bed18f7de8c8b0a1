# `join --via` dropped a personal invite that had not been used yet

**Found by** the tester who followed the others' leads, at the start of the round.

**How it showed.** The node was refused, and then forgot its invite.

**Cause.** The member's key was taken only from the settings, which have no invite until the node has been let in.

**Fix.** It is also taken from the pending invite, if that is for the same run.

**Test.** `via_keeps_a_personal_invite_that_has_not_let_the_node_in_yet`.
