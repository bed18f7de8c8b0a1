# Stale voters forgot a snapshot

**How it showed.** All nine voters came back with disks from before a snapshot. The review found the later saves, but the
snapshot was missing from the list, while its order still stood and the leader was free to take it again.

**Cause.** The catalog goes back with the record. A leader does enter what its members hold, but it listed and began
snapshots before it had asked them. And with an empty catalog in the first generation it never asked.

**Fix.** A leader that sees a review begins no snapshot, fills none and skips no part of a rollback until the review is
over, its members have said what they hold, and that has been entered (`snapshots/planner/doubt.rs`). A leader also no
longer reports a save as committed while it is in review, since a rollback may have thrown it away.

**Tests.** `stories/stale_snapshots.rs`. The first failed without the fix. The second has a forgotten rollback, which was
neither undone nor made again, and failed only on that report.

A reshuffled seed of the first test later gave one part other weights. The old disks had the snapshot's beginning, so it counted as being
taken, and nobody asked a lone holder of such a snapshot for its voucher. A leader in doubt now does, and that seed passes.
`a_half_forgotten_snapshot_keeps_the_weights_of_a_part_that_only_one_member_still_has` forces the case, and fails without that.

**Cost.** After a blackout, snapshots wait for the review, and 75 s at most. Their list waits 35 s at most.

**What is left.** If no member that runs within those 75 s holds a part of a forgotten snapshot, and the snapshot is still
due, that part is taken again from a later save. A leader that takes over just after the review doesn't wait.
The first is `known_bug_a_half_forgotten_snapshot_keeps_the_weights_of_a_part_whose_only_holder_is_away`. A fix that has not been tried is to take
nothing more after a review for any id that was due before it, which would leave a hole in each snapshot that a blackout interrupts.
