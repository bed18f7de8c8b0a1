# A banned key could stop a relay's clients

**Cause.** A ban doesn't take the run's secret away, and a relay passes packets on before anyone knows whose they are. This was known from reading the code.

**How it showed.** A banned key that sent small packets through both of a host's relays left 0 of 20 calls to that host answered. By having 70 peers
introduced, it also took all 64 of a relay's places, so that a new host behind a router got no relay.

**Fix.** When a relay's share is used up, it still has room for senders that offer less than the average one, by IP address. Peers that were only introduced take none of the 64 places.

**Tests.** `node/tests/peers/relays.rs`. Both failed before.

**Cost.** A relay's bursts may last 375 ms of its share, where they lasted 250.

**Its limit.** The banned key's packets are still passed on with what others leave, one for one, and its handshakes refused at the far end. Someone with many IP addresses has as many shares, and could as well fill the link.
