# No order went back to a save that had turned up

**Found by** a reading of the project's records, and shown on real processes, at the start of the round.

**How it showed.** After a blackout three of nine had old disks, four had missed the last saves, and the two that knew better were 100 s late. The run went on from the old state.
The later saves were kept and reported, but could only be discarded.

**Cause.** The seven saw just what they would have seen had nothing been saved. To wait for every witness would stop any run that has lost one, so no rule can prevent this. What was missing was the way back.

**Fix.** `hivemesh order reclaim` has each part go on from its newest abandoned copy. The leader finds that by a search, on two members' word. The order names where each part's branch begins, so it takes effect once.
What the part has saved since is abandoned in turn, and kept.

**Test.** `the_organiser_goes_back_to_saves_that_turn_up_and_can_undo_that`.

**Cost.** One more kind of entry in a council's log.

**What is left.** The saves are undone until the order is given: `known_bug_seven_old_disks_of_nine_undo_no_save_however_late_the_other_two_are`.
The order can't name a version, and sees only the members that answer it.

## A member that was no witness could not veto

**Cause.** A poll gave it only a mark's place, which is no proof. And a canvass asked only 32 peers besides the witnesses.

**Fix.** A poll has the mark with two replicas' signatures. Every member checks and stores it, and it vetoes a restart from any earlier state. Before an offer the candidate asks every member that it is connected to.
That alone failed the test, so such a member now connects to the signers when no leader polls it.

**Test.** `a_member_that_is_no_witness_vetoes_a_restart_from_old_disks`.

**Cost.** About 240 bytes on each poll, by the mark's size, which is 1 kbit/s of a leader's uplink for each member. A restart among many takes one more call.

## No rule helps if nobody who runs knows

In one world, two of nine are destroyed and seven restart from sound disks. In the other, the nine save on, the seven go back to those same disks, and the two are late.
The seven have the same bytes and hear the same in both. They must go on in the first, since any two may be lost, and so they do in the second, after whatever wait.
Two that return just after the election are no different: heirs have begun by then. That covers both expected failures in `stories/stale.rs`.
