# A download waited a minute during a recovery

**Found by** the third tester of the record. Eight downloads from Python waited up to 60 s around `order recover`, where 40 s are promised.

**Cause.** Each wait had its own 40 s: for a leader, again if a new one had appeared, for the part's next save, and for a second replica.

**Fix.** `expert_weights`, `routing_bias` and `shard_weights` fail after 40 s in all. Time that they spend on the link or on a holder doesn't count. `export` is as patient as before.

**Test.** `a_download_waits_no_more_than_40_s_during_a_recovery`, which failed before.

**Cost.** Some downloads that ended well after 50 s now raise `Unavailable`, and must be asked for again.
