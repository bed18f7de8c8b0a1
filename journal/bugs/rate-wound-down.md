# A trainer's rate could wind down for no reason

**Found by** a reading of the project's records.

**How it showed.** The whole `loom`'s rate [fell to a third in 22 minutes](forecast-too-high.md). We have not reproduced that in a swarm, so this may not be its cause.

**The cause.** A trainer slows down while it misses over 5% of its rows. But a round may cut off a tenth of them however idle the hosts are. Given that tenth, the controller went down to its floor and stayed there.

**The fix.** Below half of its load, a trainer doesn't count that tenth. Refusals, timeouts and further cut-offs count as before.

**Test.** `the_tenth_that_any_round_may_cut_off_halves_the_rate_and_only_more_winds_it_down`. Without the fix the load ends at 0.1.

**The cost.** A link that shows its fullness only by cut-offs halves the load, and no more. Steps still [wait for a host that is cut off too often](neglected-hosts.md).

**Tried first.** Counting that tenth at half its weight, at any load. Cut-offs are also the first sign of a full link, and the experts behind a narrow downlink learned from only 73% of their rows.
