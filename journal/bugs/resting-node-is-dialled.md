# A resting node was sent gigabytes a month, and counted none

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** A node with a cap of 1 MB rested beside twelve others. After 210 s its link had carried 2.7 MB, of which it had
counted 0.2.

**Cause.** Each peer dialled it every 4 s for ever, though it had said goodbye. A resting node had no socket.

**Fix.** Peers draw lots, so that all together they try a member that has said goodbye once in an eighth of its absence, and about
every half hour at the least. That holds only while an open member is left for it to dial. A resting node with a cap keeps its
port, and counts what arrives.

**Test.** `a_member_that_has_said_goodbye_is_sent_little_and_is_found_when_it_returns_with_an_empty_disk` sent 7.2 MB in ten
minutes before, and allows 1. `what_a_resting_node_is_sent_counts_towards_its_cap_and_outlasts_a_restart`. The first case now
carries 0.50 MB, and counts 0.50.

**A failed attempt.** A peer that has restarted knows of no goodbye, and dials each silent address in its book. Slowing that down
after ten minutes kept the sides of a long partition apart (`they_do_so_even_if_every_node_has_restarted_meanwhile`), so it was undone.

**Peers that know of no goodbye.** So dials keep their pace, and become small. After 56 unanswered packets of handshakes, an address is sent probes of 13 bytes
in their place, at last one in 8 s, and a whole packet every ten minutes. An answer releases the handshake.
`a_member_that_has_said_goodbye_is_sent_little_by_one_that_has_no_other_peer` had been expected to fail. By arithmetic, each such peer now sends under 20 MB a month.
That is counted, and the last hundredth of the cap is kept for it. No node can stop others from sending to it.

**Cost.** The first call to a peer after a long silence waits for a probe, which is up to 8 s and a round trip, unless that peer dials first. A founder that returns with no address book is found later, by about an eighth of its absence.

**The option that lost.** Never dialling a leaver would leave such a founder alone for good, at the very address that the run's
invite names.

The tester of this fix found that a node which had never joined took a paused founder's port. Such a node holds only one that it was given
(`a_resting_node_that_has_never_joined_holds_no_port`).
