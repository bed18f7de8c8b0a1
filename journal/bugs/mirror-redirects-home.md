# A mirror's redirect reached the volunteer's router

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** Every redirect arrived, by the router's public IPv6 address, or through the volunteer's proxy.

**Cause.** The check was in the resolver, which isn't asked when a proxy is used. It also took all of 2000::/3 for outside.

**Fix.** Each connection is checked, with or without a proxy. A host that the organiser didn't name must resolve to public
addresses outside this computer's own networks, and must use HTTPS. A proxy looks the name up again and may get another answer,
and a router has a public IPv4 address that we don't know, but neither then has a certificate for the name.

**Test.** `a_proxy_is_asked_for_no_private_place_that_a_mirror_redirects_to` failed before.
`a_public_address_in_this_computers_own_network_is_not_outside` tests the addresses.

**Cost.** A mirror can't redirect to another host by plain HTTP. A node behind a proxy, with no DNS of its own, follows no
redirect to another host. Through a proxy, a run with a plain HTTP mirror takes a connection for each piece.
