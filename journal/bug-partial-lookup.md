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

**What is left.** A server that lies can still call a partial listing complete. A client reads again when it finds no owner.
