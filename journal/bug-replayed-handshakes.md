# Replayed handshakes kept members from connecting

**Found by** a reading of the project's records.

**How it showed.** An outsider sent a node 600 first packets that it had recorded. A member's call to that node then failed, for want of a connection.

**Cause.** A node keeps 512 unfinished handshakes, each for 10 s, and an old first packet is as good as a new one.

**Fix.** When those places are taken, the node answers with QUIC's Retry, and has 128 more for those who repeat its token. The packet that repeats it needs a new MAC, which
takes the run's secret. A token counts for 15 s, and only at the node that made it.

**Test.** `replayed_handshakes_keep_no_member_from_connecting` had been expected to fail.

**Cost.** A round trip for each dial while the node is flooded. Such dials used to be dropped.

## A member's pure clients

A member has the secret, so its clients repeated the token and took all 640 places. Once connected, they pushed others out of a full table of connections.

**Fix.** Whose a handshake is shows only when it ends, so the places are shared out by network: one that has repeated its token displaces the oldest of the network that has most.
A full table closes a connection of the member with the most pure clients, if it has over 16.

**Tests.** `unfinished_handshakes_from_a_few_networks_keep_nobody_else_from_connecting` and `one_members_guests_push_out_nobody_elses_connection`.

**Cost.** A full table is read once more for each new connection. While all places are taken, a crowd behind one router or relay gives way to others.

**What is left.** Each handshake still costs processor and uplink, so this is no defence against a flood: at 500 a second a member's dial failed in our trial. Nor does it stop a member that can forge addresses.
