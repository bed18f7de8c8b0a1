# Transfers that began together overflowed a busy downlink

**Who found it.** [A reading of the tests' history](weakened-checks.md).

**How it showed.** Calls took three fifths of a downlink of 10 Mbps, and three saves began to arrive at once. The router dropped 1.8 MB, and 25 calls failed.

**Cause.** Each sender sent 40 KB at its own full rate, and then 1.25 Mbps until the receiver's grant came. Together that was more than the calls left. Resends keep to no grant, so the link then stayed full for five seconds.

**Fix.** A sender that is busy with calls sends a transfer's first packets, and then only 16 KB/s until the grant comes.

**Test.** `transfers_do_not_overflow_a_downlink_of_which_calls_take_three_fifths` was an expected failure.

**Cost.** Among calls, a transfer of over 40 KB takes up to a round trip longer. A sender that has no calls of its own begins as fast as before.

**Attempts that failed.** With a quarter of the old rate and the 40 KB kept, 250 KB were dropped. With a quarter and no 40 KB, 2 KB were.
