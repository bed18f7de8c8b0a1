# Lookups left out live hosts, and often timed out

Both came with [the fix for dead hosts](dead-hosts-listed.md), whose bug broke a promise and so was not brought back.

**How it showed.** While an owner was paused for under 3 s, `lookup` answered that its expert had no host. And 22 of 100 newcomers' first lookups timed out on home links.

**Causes.** A host that had been silent for 1.2 s counted as dead, and one that was only slow or busy was left out if another had answered. Each host was dialled only after the read, and then asked.

**Fix** (`dht/src/life_signs.rs`). A host is listed if it answers, completes a handshake, or was heard by this client less than a lease ago. For the last, two members' timestamps must show that the client has not slept since.
It is left out once it has answered nothing for 10 s. In between, nothing tells a paused host from a dead one for which a liar vouches, so the lookup times out. Hosts are dialled as soon as their claims arrive.

**Tests,** in `node/tests/peers/lookups.rs`. `a_lookup_leaves_out_no_host_that_is_paused_for_a_moment` and `nearly_every_newcomers_first_lookup_is_answered_on_home_links` failed before.
`every_lookup_is_answered_through_a_failover` guards the other side, and the liar's test now also wants an answer with the heir alone.

**Cost.** On 13 seeds, 3 of 1,300 first lookups timed out, and the medians were 1.2 to 1.6 s. The DHT alone had taken 0.97 s. A client that has not lately heard from a listed host, and can't reach it, gets timeouts for 10 s.
After that each lookup takes its whole 2.6 s, until the record expires. A lookup makes up to four small calls for each host.

**Its limit.** A crashed host is again listed for up to 26 s, as promise 5 allows. Two members that [hide a sleep](false-sleep.md) from a client, if no other member is heard first, can stretch that across the sleep.

## The first read after a sleep

A client whose clocks had stood still learned of its sleep from the first answers to a read, and so threw those away. The read then waited up to 6 s for any server that had died, and later reads of that key waited behind it.
No promise broke, since the callers timed out within 3 s and none was joining. A read now ends when the node finds that it has slept, and is begun again.
`the_first_read_after_a_sleep_waits_for_no_server_that_died_meanwhile` failed before, for 7 of 16 sleepers.

## Tried against it

Two pauses of under 3 s, half a minute apart, were taken for one long silence if nobody looked the host up between them, and the second lookup said that the expert had no host.
Any packet from the host now begins the 10 s again. `a_lookup_leaves_out_no_host_that_is_paused_for_a_moment_again_and_again` failed before.
