# Downloads from a mirror never gave way to a game

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** A node took 9.8 of 10 Mbit/s beside a game, even with `--back-off always`.

**Cause.** Those downloads aren't paced, and while one runs the node can't count other programs' packets.

**Fix.** Copies come from the mirror for 10 s in every 20, and otherwise from members, who are paced. While the node backs off,
all come from members. The organiser's check of its mirror waits in the same way, for up to 20 s a chunk.
What only a mirror has is read no faster than the node's share of the downlink while it backs off.

**Tests.** `a_node_that_backs_off_takes_its_copies_from_members_at_their_pace` and `downloads_together_keep_to_the_pace_of_a_node_that_backs_off`.

**Cost.** Members' uplinks carry some copies that the mirror could have, and the check takes twice as long. A game may wait 20 s
to be noticed. The start of each download, which fills TCP's buffer, still comes at full speed.
