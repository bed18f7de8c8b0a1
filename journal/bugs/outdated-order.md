# An order of a snapshot didn't know what had happened since it was given

**How it showed.** In two ways.

- A snapshot was ordered 2 s before five of nine voters died, and `order recover` followed. The command waited for three minutes, and would then have said that the swarm goes on with it
  ([run 48](../strict-check-runs.md)).
- The voters forgot a snapshot and its order, and came back with calendars that were behind. They heard of the order just before its date, and took the id again, with other weights.

**Cause.** A new generation takes no id from before its founding, but the list told only of reviews. And an order bore nothing but its id, so one that was heard of at its date looked just like one that was given then.

**Fix.** The list counts a recovery as it does a review, and names an order that a council has closed. The command then orders a second. The order names the date of each council's last review or recovery, which a second
replica has confirmed. A council whose own is another closes it, whatever the calendars say. An order of an earlier release names none.

**Tests.** `a_snapshot_is_ordered_again_when_a_recovery_interrupts_it` and `a_forgotten_order_that_is_heard_of_just_before_its_date_is_not_taken_again` failed before. The stories' helpers now name the dates as the command does.
`a_snapshot_is_ordered_again_after_a_blackout_that_sets_the_calendars_back` has the command meet a closed order.

**On real processes.** Five of nine were killed a second after the order, and `order recover` followed. The command ordered a second, and ended 32 s after the recovery with that one complete. The first stayed incomplete.

**Cost.** A new kind of order, 32 to 160 bytes longer, and a field each in the list and in its check. Two reviews of one council that are dated to the same second still look alike.

**Tried against it.** The command was given 0 to 80 s after a blackout, in runs of one council and of three, with all members back or one away. Eight of nine cases gave a complete snapshot, within 75 s. In the ninth, given at once
with a member away, no council listed its snapshots within a reader's 40 s, and the command said so. Two are kept in `a_snapshot_can_be_ordered_while_three_councils_review_their_records`.
No second replica confirms that an order is closed, so a lying leader can make the command fail, as it can by not listing.
