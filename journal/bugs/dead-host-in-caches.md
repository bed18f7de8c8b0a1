# One member kept a dead host in the caches by which calls are routed

**Found by** a reading of the project's records.

**How it showed.** Two minutes after a host's crash, trainers still had its record, because one member went on listing it.

**Cause.** A lease is the word of whoever lists the record, and a reader only ever lengthens it.

**Fix.** A node doubts a writer once a dial or a connection to it has timed out. If others renew the lease after that, it asks the writer itself, every 10 s. One that doesn't answer is left out of the
cache that routes calls, until it is heard again. An honest swarm renews no dead host's lease, so it draws no such questions. `lookup` still reads every record, and asks for itself.

**Test.** `one_member_keeps_no_dead_host_in_the_caches_by_which_calls_are_routed` had been expected to fail.

**An attempt that we dropped.** Ignoring all hearsay of a writer for the minute after a failed dial passed the test. But by our reading the record would return each minute, and `lookup` would leave out a live host just after a partition.

**Cost.** A pass over the cached writers each second. Beside a liar, a dead host stays in a cache for the 10 to 20 s of a timeout, and then up to about 15 s more.
