# A router that filters by address alone passed for open

**How it showed.** A node behind one counted as open for good. [It had come to keep relays](unreachable-hosts.md), so joins reached it, but it was still a DHT server and a relay that no stranger could dial directly.

**Cause.** The dial-back comes from a peer's IP address, which the node has written to.

**Fix.** Strangers' dials are the test (`net/src/nat/strangers.rs`). A node remembers which IP addresses it has written to in the last quarter of an hour. If three members' dials from other public addresses have
reached it only through some third member, and none ever directly, it counts as behind a router. One stranger's direct dial makes it open again, until it moves or restarts, whatever anyone says.

**Tests.** `a_host_whose_router_filters_by_address_alone_stops_counting_as_open_until_that_changes` failed before. `one_member_that_dials_only_through_others_closes_no_open_node` guards the other side.

**Not built.** A dial-back from a third peer that the node has never written to. A trainer writes to every host, so it would often have nobody to ask.

**Cost.** 16 KB of memory. An open node that no stranger has yet dialled directly can be closed, until one does, by three members that dial only through others.

**Its limit.** Just after a restart the router may still let in an address that the last process wrote to. If that one dials first, the node counts as open, and keeps relays as before.

**Tried against it.** Four honest members with limits on flows closed an open node, since they dial through their own relays. Such a dial no longer counts.
`members_that_are_short_of_flows_close_no_open_node` failed without that.

## Three keys in an open run

**How it showed.** Three keys that dialled only through others closed an open node. They needed no addresses, since a relay may name any.

**Fix.** At a router that filters by address, the direct way works as soon as the node has answered. So a dial counts only once that has happened, and its peer has [proved its address](reflection.md#a-forged-address). In an open run the three are counted by address.

**Test.** `one_persons_keys_close_no_open_node_in_an_open_run` had been expected to fail.

**Cost.** A newcomer that leaves within a round trip of its handshake no longer counts.

**Its limit.** Three members, or one person with three public addresses, can hold back their direct packets until the node has written to them: `known_bug_one_person_with_many_addresses_closes_no_open_node`.
The node then gets the very packets that it would behind such a router, so no rule can tell. It stays reachable, and the first honest stranger opens it again.
We tried [counting no stranger's missed dial](unproven-claims.md), which left a filtered node open. We also tried counting none until the node has had a connection for a minute, to give honest strangers time. The test failed as before.

**Tried against it,** by reading. Honest members behind one carrier's address are now one witness in an open run, so a filtered node may count as open for longer. It takes relays at the first such dial all the same, and stays reachable.
