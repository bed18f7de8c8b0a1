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

## When the holders are away too

**How it showed.** If no member that ran within those 75 s held a part, it was taken again from a later save. And a leader that took over just
after the review didn't wait at all.

**Cause.** No wait can show that nobody took an id, since the only copies may be away, or gone with the old disks.

**Fix.** A review closes the catalog. Two replicas then sign the date, and nothing more is begun or taken for any id up to that
(`Fence` in `snapshots/catalog.rs`). Copies that turn up are still entered. A leader that takes over within ten minutes of that date waits as the first did.
A catalog from an older folder counts as just reviewed, and its log is applied by the old rules up to that signature.

So that this skips no day's or week's snapshot, the first full one after a skipped one is kept for as long as that would have been. And
`order snapshot` orders a second if a review interrupts the first.

**Tests.** These failed before: `a_half_forgotten_snapshot_keeps_the_weights_of_a_part_whose_only_holder_is_away`, which first showed it,
`an_id_that_every_disk_has_forgotten_is_not_taken_again` and `a_leader_that_takes_over_just_after_a_review_lists_a_forgotten_snapshot_with_the_same_weights`.
`a_snapshot_is_kept_for_as_long_as_one_that_fell_due_in_a_blackout_would_have_been` has the stand-in, and `a_snapshot_is_ordered_again_when_a_blackout_interrupts_it` the order.

**Cost.** A snapshot that a blackout interrupts keeps its holes, and one that falls due in a blackout is skipped. The council's state, its commands and the list of snapshots have new variants and fields.

**Tried against it.** Six real processes of 1.0.0-rc.1, and six of 7fe0a998, took automatic and ordered snapshots, were killed, and came back as this release.
Each snapshot exported to the same weights and versions, then and after a rollback and a second blackout, and new ones were taken.

The stand-ins had [three faults](nights.md), and [a stray copy](stray-copies.md) could be inherited. These two failed too:

- After the leader's 75 s, a snapshot took the recorded save of a part that was still waiting for a later one, and was called complete. No part in review is taken
  now, and the run's last snapshot waits for such a part as it does for unsaved steps: `no_snapshot_takes_the_recorded_save_of_a_part_that_waits_for_a_later_one`.
- If most calendars were behind in the review, the fence was too early, and a forgotten id was taken again once they were put right. The council now closes a standing
  order whose date has yet to come (`Change::Close`), and one that has had a review takes no snapshot more than ten minutes late:
  `a_forgotten_id_is_not_taken_again_when_calendars_that_were_behind_in_the_review_are_put_right`.

So a part that waits in a review leaves a hole, or puts the last snapshot off by up to a day. And a snapshot that is missed in a long partition gets a stand-in.

`Change::Close` removes no snapshot, and a closed id is still inherited. But it counted as ended, so copies of it that turned up only after it had expired were dropped
even if no later snapshot was full. The catalog now tells closed ids from expired ones: `the_only_snapshot_is_kept_although_it_was_closed_and_its_holders_return_after_its_time` failed before.

## What is left

**The run's last snapshot is exempt.** Every member works its id out from the curve, so a council can't move it. Nothing is learned after it is due, and one that is
inherited takes no new saves. So it gets other weights only if no member runs that has any of it, and the last saves are passed over too:
`known_bug_the_last_snapshot_keeps_its_weights_when_the_last_saves_are_forgotten_with_it`.

We tried the fence on it. That test then passed, and `the_last_snapshot_is_taken_although_it_fell_due_in_a_blackout` failed: the run had none. Every disk and calendar
says the same in the two, so no rule that keeps the id passes both. Another id would have to be agreed by all councils, after `status` had named the first. We undid it, since a
swarm is often switched off when its run ends.

**A date that comes twice.** If the calendars stay behind, or are put right within ten minutes of a forgotten automatic snapshot, and none of its holders runs, nothing
shows that it was ever due: `known_bug_a_forgotten_id_is_not_taken_again_when_its_date_comes_a_second_time`.

Every disk and calendar that runs then says just what it would if the date were coming for the first time, when the snapshot must be taken. So no rule can tell the two apart while an id is a date, and councils
that don't talk to each other have no other name to agree on.

An order that was heard of just before its date was taken again too. [That is mended](outdated-order.md).
