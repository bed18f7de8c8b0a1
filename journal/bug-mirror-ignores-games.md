# Downloads from a mirror never gave way to a game

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** A node took 9.8 of 10 Mbit/s beside a game, even with `--back-off always`.

**Cause.** Those downloads aren't paced, and while one runs the node can't count other programs' packets.

**Fix.** Copies come from the mirror for 10 s in every 20, and otherwise from members, who are paced. While the node backs off,
all come from members. The organiser's check of its mirror waits in the same way, for up to 20 s a chunk.

**Test.** `a_node_that_backs_off_takes_its_copies_from_members_at_their_pace`.

**Cost.** Members' uplinks carry some copies that the mirror could have, and the check takes twice as long. A game may wait 20 s
to be noticed. Chunks that only a mirror has still come in bursts of 1 MiB.
