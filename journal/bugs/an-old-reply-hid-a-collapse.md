# An old reply hid a collapse of the uplink

**How it showed.** Once nodes tested their links, `a_handover_ends_with_every_step_on_a_link_of_half_a_megabit_or_less` failed on three seeds of nine, where 1.0.0-rc.4 passes all.
An owner's uplink fell to 0.3 Mbps as it began a handover. Its leader took it for dead after 19 to 28 s, and up to 90 unsaved steps were dropped.

**Cause.** A peer that has been sent a long reply, and loses most of it, is choked at once, since anyone can ask for replies and lose them. That mark never lapsed, and the link's test gave it to every partner.
So the collapse choked all connections, the choked connections no longer filled the link, and the estimate took 10 to 19 s to fall. Meanwhile no report reached the leader.
In rc.4 any peer that had ever pulled a shard had the mark too, so real swarms had the bug, though the story didn't.

**Fix** (`pace/choke.rs`). The mark lapses when nothing is left to acknowledge, and the connection has lost nothing for six seconds. Any further long reply sets it again.

**Test.** That story, which failed before. It now passes on all nine seeds.

**Our wrong guess.** That it was the luck of a seed, since a collapse to a hundredth is a known weak spot. Nine seeds of rc.4 showed otherwise.

**Not tried.** A collapse while the leader itself is pulling shards from that owner. Its connection has the mark then, and rightly.
