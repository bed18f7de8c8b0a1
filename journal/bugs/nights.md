# A swarm that is off at night lost its daily snapshots

**How it showed.** [A review closes every id that was due before it](forgotten-snapshot.md#when-the-holders-are-away-too), and the next full snapshot stands in for one that is
skipped. A swarm that is off at midnight UTC has only stand-ins for its daily and weekly snapshots. We found three ways in which it had none.

- With no faster tier there is no next snapshot, so a run with a daily tier alone never took any.
- A stand-in's own date has passed. So it was dropped for room as soon as an ordered snapshot had a hole and any member's disk was full.
- If only one council skipped a snapshot, the others kept their shares of that one and dropped the stand-in, so neither was complete.

**Cause.** A stand-in was only a rule of thinning, and each council applied it to its own share.

**Fix.** In a run whose tiers are all slower than an hour, the full hours are ids for stand-ins, and one is taken only if a review has left it wanting. A stand-in
keeps its room for as long as the snapshot that it replaces would have. A council also keeps the first that *every* council has filled (`snapshot_planner/rules.rs`).

**Tests.** Each failed without its fix: `a_swarm_that_is_off_every_night_has_a_snapshot_of_each_day`, `a_stand_in_is_not_dropped_to_make_room_for_an_ordered_snapshot` and
`every_council_keeps_the_same_stand_in_when_only_one_has_skipped_a_snapshot`.

**Cost.** A council may keep two snapshots for one that was due. A swarm must run across a full hour, or a faster tier's date, to get an automatic snapshot at all.
`snapshots` shows a stand-in with its own expiry, which it outlasts. That is no bug: the date is the earliest at which a snapshot may go, for all that are [kept past their time](../../docs/internals/snapshots.md#thinning).
