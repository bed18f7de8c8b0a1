# Replayed handshakes kept members from connecting

**Found by** a reading of the project's records.

**How it showed.** An outsider sent a node 600 first packets that it had recorded. A member's call to that node then failed, for want of a connection.

**Cause.** A node keeps 512 unfinished handshakes, each for 10 s, and an old first packet is as good as a new one.

**Fix.** When those places are taken, the node answers with QUIC's Retry, and has 128 more for those who repeat its token. The packet that repeats it needs a new MAC, which
takes the run's secret. A token counts for 15 s, and only at the node that made it.

**Test.** `replayed_handshakes_keep_no_member_from_connecting` had been expected to fail.

**Cost.** A round trip for each dial while the node is flooded. Such dials used to be dropped.

**What is left.** A member has the secret, so its pure clients can still keep a peer busy with handshakes. Whose they are shows only when a handshake ends.
