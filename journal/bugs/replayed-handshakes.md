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

## A flood

**How it showed.** At 500 handshakes a second from eight networks, a member's dial failed even on a link of 1,000 Mbps.

**Cause.** The answers filled the uplink as the node estimated it, and a full uplink sent no Retry. QUIC's repeats of 640 answers were not paced at all, and queued for up to 2 s.

**Fix.** A network with 16 unfinished handshakes is a *crowd*. While the uplink or the first 512 places are full, a crowd gets no new answer and no repeat, and others still get their Retry.

**Test.** `a_flood_of_handshakes_from_a_few_networks_keeps_nobody_else_from_connecting`, on uplinks of 5 and 1,000 Mbps. Eight of its ten dials failed on the faster one before. All now take under a second.

**What failed.** While a crowd could use the last 128 places, each one that came free drew a storm of Retries, and up to half of the dials failed. While QUIC's own repeats went on, dials took up to 2.5 s.

**Cost.** An honest crowd behind one address has 512 places and not 640, and waits for its next try while the uplink is full.

**What is left.** A flood from a hundred networks has no crowd (`known_bug_a_flood_of_handshakes_from_a_hundred_networks_keeps_nobody_else_from_connecting`). Until a handshake ends, it is just what a
hundred households on lossy links send. Handshakes that do end are not limited, and cost their sender about as many bytes as the node.
