# Weekly snapshots piled up in a swarm that never stopped

**How it showed.** Four months of the default tiers, played on a catalog. The second weekly snapshot was not let go on day 21, when
its time was up. By arithmetic one went every ten or eleven days, so they would have piled up to 21. No release had this bug.

**Cause.** It came with [the fix for wrong dates](wrong-dates-together.md). A catalog remembers the last 256 snapshots in the order in which
they expired, and the rule read them as if in the order of their ids. While an older weekly one was among them, the days whose hourly
snapshots had been forgotten were taken for an outage.

**Fix.** Gaps count only from the first remembered snapshot of the shortest lifetime, after which none can have been forgotten.

**Test.** `a_swarm_that_never_stops_keeps_no_snapshot_past_its_time` failed before.

**Cost.** None.
