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
A member that is no witness has only its leader's word for a mark, which is no proof, so it still can't veto a restart. A canvass still asks only 32 peers besides the witnesses.
