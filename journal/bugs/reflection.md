# A node could be made to send to any address

**How it showed.** 587 bytes made a node send 559,045 to a third party. A relay passed a client's bytes on to its own
loopback, its LAN and multicast groups. A mirror's redirect made nodes fetch a page from another service on their
machine, and a mirror whose files were too long sent 121 MB of which 0.9 were counted against the monthly limit.

**Causes.** A packet that has crossed two relays is answered through the first, whose address the sender writes. A relay
forwarded anywhere. The mirror's client followed any redirect, and counted only the files that it accepted.

**Fix.**

- A relay that a sender names is believed only once a node of the run has answered a probe of 13 bytes there
  (`nat/far_relays.rs`). That is the only route whose next hop a sender can write, so other migrations wait for nothing.
- A relay forwards to an address that isn't public, or is its own, only if that is a client's or has lately sent through it.
- A mirror's redirects may lead only to public addresses and to the hosts that the organiser named. The check is made on
  the addresses that are connected to. Bytes are counted as they are read from the connection.

**Tests.** `a_node_sends_an_address_that_has_never_answered_little_more_than_it_was_sent` and
`a_relay_sends_nothing_to_its_own_loopback_or_lan` failed before and pass now. The mirror's two are in `cli/src/mirror.rs`.
On real processes again, on loopback, 1,665 bytes made a node send 312, and its relay sent nothing.

**Cost.** A peer with a limit on flows loses its first packet to a node that hasn't yet probed its relay, which is about a
second. In a swarm on one LAN, such a peer can't dial through its relay to those who have never sent through it.

## Replies turned on another member

Any node of the run answered the probe, so 897 bytes still made a node send 420,572 to one. Now the probe goes through the named relay to the sender, who must be that relay's client to answer it.
Whatever the route, a caller that has acknowledged nothing for two round trips is sent no reply of over a packet until it does. One that went on asking had been sent 4.3 MB, and is now sent under 1.2.

The tests are `replies_cannot_be_turned_on_another_node_of_the_run` and `a_caller_that_goes_on_asking_and_acknowledges_nothing_is_soon_sent_no_more`, and both failed before.
**The first test of this entry had stopped testing anything:** its copy of the request no longer decoded, so there was no reply to turn. It now checks first that the reply is large.

**Cost.** A peer with a limit on flows loses its first packet to each node that it reaches through two relays, and not only to those that are new to its relay.

**Tried against it.** An honest caller's link was cut in either direction for 2, 6 and 15 s, at round trips of 100 and 600 ms, while it went on asking for 8 KB.
No call failed that began after the cut had ended (`an_honest_caller_is_answered_again_soon_after_a_cut_in_either_direction`). On real processes, 1,669 bytes made a node send 624, and its relay sent nothing.

## A forged address

**How it showed.** A connected peer sent its requests from another machine's address, and 1,033 bytes made a node send 148,260 there.

**Cause.** A connection followed its peer's last authentic packet, wherever that claimed to come from.

**Fix** (`transport/route_proof.rs`). A nonce is sent by the new route alone, and the peer must repeat it inside its connection, so another member's answer proves nothing. Until then a peer that has asked for anything over a packet is sent
16 KB, three times what has come by that route, and 1 KB a second. That includes retransmissions. A handshake proves its route only if it went by no other.

**Test.** `a_forged_address_is_sent_little_more_than_was_sent_in_its_name` is that case, on the test bed. It was not run on real sockets.

**Cost.** A new kind of packet and of control message. After a change of address, and on a new connection through a NAT, a reply that is far larger than its request can wait for a round trip.

**Tried against it,** in `net/tests/net/routes.rs`. Two things broke, and each test failed before its fix.

- **Short replies.** Only a reply of over a packet turned the limit on, so 19,235 forged bytes of small requests drew 593,351. Now 16 KB of short replies turn it on too, and they draw 71,864: `many_short_replies_cannot_be_turned_on_a_forged_address`.
- **False challenges.** Any member could write challenges in a peer's name. Their answers took all 24 of that connection's control streams, so the peer never got the node's new contact. Now five a second are answered, and as many again that are the peer's own: `challenges_in_a_peers_name_keep_no_other_message_from_it`.
  At first those were known by their route, so one who could forge the peer's address crowded them out. Now three of a nonce's eight bytes are a tag under the connection's keys, which leaves 40 bits to guess:
  `challenges_from_a_peers_forged_address_crowd_out_none_of_its_own`.

Each new proof of a true route also gave a peer its 16 KB again, which it could then turn on a forged address. With 20 moves, 3,564 forged bytes drew 412,959. Now a proof earns nothing: `proofs_of_true_routes_earn_nothing_to_turn_on_a_forged_address`.
So a peer that moves twice within 16 s may wait a round trip for a shorter reply too. One that moved every 3 s, with 1% loss and round trips of up to 700 ms, still had nine in ten calls for 12 KB answered in time, or more:
`a_caller_that_keeps_moving_on_a_slow_lossy_path_is_answered_between_its_moves`.

Honest peers held. Behind every pair of routers, with 3% loss, 1 MB went each way in under 9 s while one end changed its address. On real processes behind routers, 40% of 16 nodes moved twice, and no promise broke.

## What is left

A relay's own client can draw replies onto it, which is what a relay is for, and a relay passes its bytes on to public addresses, one for one.

Each new connection begins with 16 KB, which its peer can turn on a forged address: `known_bug_new_connections_earn_nothing_to_turn_on_a_forged_address`. Forty drew 886,511 bytes, but cost 272,275 with their handshakes.
That is 3.3 times, where QUIC allows any stranger 3, though a leaner handshake would gain more.
We tried one allowance for all the connections that move to an address. QUIC fills its probes with data whatever its window is, so those had to be dropped too. The forty then drew 143,926 bytes, which still failed the test.
And an honest peer behind a symmetric NAT no longer finished a transfer within 20 s of a move (`long_replies_flow_both_ways_soon_after_each_move_on_lossy_paths`). Dropping probes only while connections share an allowance, with rarer
challenges, gave 160,159 and the same failure. We undid both.

A member can name any address in its contact, and each peer that calls it then dials there for 10 s: `known_bug_an_address_that_a_contact_names_is_sent_little_more_than_the_contact`. A contact of 118 bytes drew 32,200 from one peer.
Only a packet to that address can show whether it is true, and QUIC's first has 1,200 bytes. We tried a small probe before every first dial. That adds a round trip, and first calls on far links then timed out
(`a_certificate_adds_no_round_trip`, and a new client behind a router). So probes take a dial's place only [after 56 unanswered packets](resting-node-is-dialled.md), counted for each address across all contacts. A liar can still name many ports.
