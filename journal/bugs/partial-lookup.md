# A lookup was called complete with 11 of 19 writers

**How it showed.** 65 s after a crowd had tripled a swarm, with no fault, a read of one key returned 11 of its 19 live
writers. It happened on one seed of the sixteen that we ran.

**Cause.** A read ends at the first node that calls its listing complete. A node did so if it had been a server for 12 s,
held any record of the key, and knew of fewer than three servers nearer to it. None of that shows that the key's writers
come to it: it holds every record of the writers whom it serves under other keys. We read this in the code, and did not
trace which node it was in that seed.

**Fix.** Each renewal already names the keys for which the writer chose that server. A node calls a key complete only once
such renewals have come for 12 s without a break (`dht/src/served_keys.rs`).

**Test.** `a_node_that_holds_only_some_of_a_keys_records_ends_no_lookup` is that seed. It failed before and passes now, but any change
reshuffles a seed. `a_server_calls_a_listing_complete_only_once_writers_have_come_to_it_for_that_key` forces the case.

**Cost.** For a key's first 12 s, a read asks all three of its servers. So does a read of a key that no writer names
among its first 32 at a server, as in a swarm of two or three.

## A server that lies

**How it showed.** One member took a key near an expert's, and called an empty listing complete. A newcomer's `lookup` then said that the expert had no host.

**Cause.** A read took one node's word, and honest nodes passed it on.

**Fix** (`dht/src/confirm.rs`). `lookup` asks the key's servers themselves, until two have called their listings complete or the nearest three have answered. A member that stores nothing doesn't count among those.
A connected peer that has asked two servers itself counts as one of the two, so a newcomer need wait for only the quickest handshake.
Every other read still takes one node's word. But one that brings no news has the servers asked in that way afterwards, so the reader's next try finds what was hidden.

**Tests.** `a_server_that_calls_a_partial_listing_complete_keeps_no_host_out_of_a_lookup` failed before. `a_server_that_calls_a_partial_listing_complete_hides_no_expert_from_a_newcomer` passed before too, on seven seeds, and only guards joins.

**Cost.** A first `lookup` dials up to three servers more. On home links 20 of 1,800 timed out, where 3 of 1,300 had; without the connected peer's word it was 78 of 1,200. That word is a new kind of query, and a quiet server no longer waits 250 ms before it checks that it has not slept.
Among a thousand nodes it must also find them hop by hop, which we did not time. The search goes on after a timeout, and the next try joins it.

**Its limit.** The liar is still believed if it is the only member that a newcomer knows. That has no fix: a founder that nobody has joined says just the same.

**When all three servers lie,** as one person's keys can in an open run, `lookup` finds nobody. It then asks the part's council who owns it, and that member for its own record (`client/src/inquiry.rs`).
`one_persons_three_keys_hide_no_host_in_an_open_run` was an expected failure. It still failed while `lookup` answered at its deadline, since a newcomer needs longer to reach the leader and the owner. So a lookup times out unless its inquiry has ended. At first that held only for a client's first inquiry, and later ones could miss a host on slow links, as could any beyond eight at once.
Now the only exception is a council that didn't answer its last inquiry within 8 s. A call that finds no host begins an inquiry too, at most one a second, so that a later call finds it.
`no_lookup_on_slow_links_leaves_out_a_host_that_all_three_servers_hide` and `calls_reach_a_host_that_all_three_servers_hide` both failed before.
The cost is that a lookup of a part with no host takes a few round trips more, and its whole deadline if the council is silent. Of hundreds of such lookups at once, most time out.

The exception has no fix. If a part's council has stopped and its servers list nobody, a host that has died looks just like one that they hide. The dead one must be gone from lookups, which must therefore be answered.

**While the other two are silent.** The next nearest servers answered in their place, with none of their records, and so the liar was believed. Now a read without two witnesses gives no answer if two of the key's servers have fallen silent
within 12 s, which is the time that writers need to find others, unless a successor calls its listing complete. `a_lying_server_hides_no_host_while_the_keys_other_servers_are_overdue` failed before, and its twin, which asks through one newcomer after another, passed before too.
The twin failed on seed 10 while successors didn't count: a newcomer that noticed the silence late was left without an answer long after the writers had moved.
The cost is that `lookup` can time out for those 12 s when nobody lies. That rule missed [two honest cases](lookups-past-silent-servers.md).

**Tried against it.** The tests of the lying server and of first lookups pass on 12 other seeds, with their first limits. On real processes, among 10 to 16 nodes on home links and behind routers, with moves and kills, 750 joins took 3.1 s at the median and 6.8 s at most. Two more missed, to an owner that had been killed.

## An impostor's record outlived the owner's

`an_impostor_that_says_it_is_busy_hides_no_expert` began to fail when other changes shifted the times at which records are written. A client that watches nothing reads a part's
records again only when none is left in its cache. The owner's expired 3 s before the impostor's, so every 24 s three calls went to a host that had already failed: 11 of 100, where the test allows 10.
The client now reads again first, for up to 1.2 s, if the only claimant has failed and the proven owner is still heard. The test is unchanged.
