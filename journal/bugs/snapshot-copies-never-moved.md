# A snapshot's copies stayed where they were first made

**Found by** a reading of the project's records, and by the testers of custody and of the volunteer's tools.

**How it showed.** Three of five copies lay with the save's holders, so one departure could take both. A holder stayed over a lowered
disk limit, and could stop all saving. Disks with room for two snapshots completed no more beside an old best one.

**The cause.** A copy could go only if five others came before its holder in a fixed order, and nobody made a sixth.

**The fix.** A holder stops vouching for a copy, and then has the others read theirs, as a leaver does. So two never rely on each
other, and the fixed order is gone. [The guide](../../docs/internals/snapshots.md#thinning) says how many must remain.

**Tests.** `a_snapshot_has_three_copies_that_are_not_with_the_saves_holders`, `a_holder_of_snapshots_comes_down_to_a_lowered_disk_limit`,
`a_snapshot_gives_way_to_saves_when_a_disk_limit_is_lowered` and `snapshots_go_on_beside_an_old_best_on_disks_with_room_for_two`.

**The cost.** A snapshot sends three copies of each part, where it sent two. Full disks may have three copies, or two if nothing could be saved otherwise.
