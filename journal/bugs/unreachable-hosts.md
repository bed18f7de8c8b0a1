# Four ways in which a live host could not be reached

Each showed as joins or calls that failed although the host was running. Here are their causes and fixes.

**A node behind a router took itself for open,** after one stray packet, or for good if the router filters by address
alone. It dropped its relays, and 0 of 5 joins reached it. Now a dial to an open node that goes unanswered is also sent
through other members, as one to a node behind a router always was. A node that is reached in that way keeps relays for
six hours. One such sign doesn't close it, because any member could fake that, and so leave the DHT without servers. [Three do](address-filters.md). A first
form of this hid the sign by which a node tells that its own router's table is full, so it isn't done while more than 16
dials are late. It needs one of the dialler's open peers to be connected to the host.

**Both of a host's relays went deaf during a handshake.** The last packet went only through them, and the host can read
nothing without it. When it is overdue, it now goes through other members too.

**A peer was last heard at a new address,** and was then dialled only at the old one in its contact. Both are dialled now.

**The only open member moved.** No packet can mend that. A running node now looks its invite's host names up every
minute, and dials any new address. Without a name there is still no way, as
`known_bug_volunteers_behind_routers_follow_the_only_open_member_without_a_host_name` shows. The member that moved does call
everyone whom it knew, and is found again by those whose routers let that in
(`volunteers_whose_routers_let_it_in_are_found_by_the_only_open_member_when_it_moves`). An ordinary router lets in only what comes from an address
that its volunteer has written to. The volunteer can't learn the new address, since everyone whom it can reach is behind such a router too. So it takes a name, or a second open member.

**A newcomer's only address has changed,** as in simulator seed 960166: `known_bug_a_newcomer_joins_though_the_only_address_in_its_invite_has_changed`. It knows no other address, and no member knows that it is there,
so no packet can pass between them. It says to ask for a fresh invite.

**Tests.** Four in `node/tests/peers/joins.rs`, of which the first three failed before; the fourth gives the nodes a
stand-in for the name. `a_peer_that_was_last_heard_at_a_new_address_is_dialled_there` is in `net`.

**Cost.** Two more packets each time that a dial to a dead open node is repeated, for as long as it is dead. In one run of `thousand`, relayed bytes rose from 5 MB to 1,136 MB, or 1.5 KB/s for each node. An open node whose first packet from a
stranger was lost keeps relays that it doesn't need, and sends keep-alives, for six hours.
