# A complete snapshot mixed the two sides of a rollback

**Found by** the tester who checked clients' records against the promises, and by the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** A snapshot waited for an expert whose holders were away, and the organiser rolled back. The snapshot was then called complete. It had that expert as the
rollback had restored it, and 43 parts that the rollback had thrown away.

**The cause.** A manifest didn't say on which side of a rollback it was opened, and took whatever save each part had. So there were three mixtures: that one, a later snapshot that
took a part which had yet to go back, and a council that opened its share only after the rollback.

**The fix.** The manifest's header names the last rollback. A later rollback closes the manifest as it stands, no part is taken before it has gone back, and a reader leaves out
the shares of a later side. A header without that number keeps its old bytes, since names and seals are hashes of them.

At first a rollback to a snapshot that a council didn't have kept it from ever completing another, which `a_reader_sees_which_parts_a_rollback_has_yet_to_reach` showed. Such a council
now stays on its side.

We didn't read the side from the checkpoints' labels. A restored checkpoint has its old number until it is saved again, and so has a part that `--partial` leaves alone.

**Tests.** `a_snapshot_that_waits_for_a_part_takes_nothing_that_a_rollback_restores`, `a_snapshot_takes_no_part_that_has_yet_to_go_back` and
`a_council_that_begins_its_share_after_a_rollback_does_not_complete_the_snapshot`.

**The cost.** While a rollback waits for a part's copies, no snapshot is completed. A mixture that an earlier release has closed is not detected.

**A false alarm.** After a rollback that no part had obeyed, `order snapshot` could say that a sound snapshot was cut short, since one that has just closed looks incomplete for a moment.
It now says so only once parts have gone back. `a_reader_sees_which_parts_a_rollback_has_yet_to_reach` found it, and failed without that.
