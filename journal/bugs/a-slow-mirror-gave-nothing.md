# The organiser's node never got a chunk from a slow mirror

**Found by** the fourth tester of clients.

**How it showed.** A mirror of 120 kB/s sent 19 MB in three minutes, and no chunk arrived.

**Cause.** Four requests shared it, and each timed out after 30 s.

**Fix.** Requests that have failed take turns.

**Test.** `a_mirror_that_is_too_slow_for_four_chunks_at_once_is_still_read_back`.

**Cost.** After an outage, up to four retries go one by one.
