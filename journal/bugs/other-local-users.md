# Another user of the computer could stop a node, or read from it

**Found by** the tester of the volunteer's commands and the network, and by a reading of the journal, the documents, the tests and
their history, at the start of the round.

**How it showed.** 1,100 idle connections to the page used up the node's file descriptors. A lock on its `lock` kept it from
starting. Its store and `/metrics` were open to all.

**Cause.** Connections had no bound, the files had the default mode, and `/metrics` had no guard.

**Fix.** The page keeps 64 connections, and a new one displaces the oldest that has never shown the token. The lock, the log and
the store are their owner's alone. `/metrics` is for the page's user, or for the bearer of `HIVEMESH_METRICS_KEY`.

**Test.** `idle_connections_to_the_page_make_way_for_new_ones`, `other_users_can_open_neither_the_lock_nor_the_store` and
`a_caller_who_is_not_known_to_be_the_nodes_user_reads_the_metrics_only_with_their_key`.

**Cost.** A Prometheus that runs as another user, or on Windows or macOS, needs that key.
