# Over 4,500 trainers pushed each other out of a host

**Who found it.** A reading of the project's records.

**How it showed.** A host that 5,000 trainers called in turn kept closing the connection that was needed next.

**Cause.** It has a connection from every trainer, and kept 4,608, which left the planned 4,000 little room.

**Fix.** It keeps 8,000. That moves the bound and doesn't remove it, but [the design's other bounds](../four-thousand-members.md#what-binds-at-20000) come at about that size.

**Test.** `a_host_stays_connected_to_five_thousand_trainers` had been expected to fail.

**Cost.** By arithmetic, a full table takes about 240 MB where it took 140. Only open connections take memory, but a flood of keys can fill it.

## Beyond the bound

**Cause.** A full table closed its least recently used connection. Among trainers that call in turn that is the next to be needed, so a few too many cost every call a handshake.

**Fix.** It closes the newest of those that have been idle for at least half as long as any. Old connections stay while they are used, and one that is never used still goes.

**Test.** `trainers_that_outnumber_a_hosts_connections_do_not_all_push_each_other_out` has 220 trainers and 200 places. None was still connected at its next call before, and now 176 are.

**Its limit.** Memory bounds the table, so with any rule at least as many trainers as are too many need a handshake in each round. With this one it is about twice as many. Their calls succeed.
