# An owner that saved nothing more kept its parts

**How it showed.** Seed 4100044: an owner saved the last step that a version can have, so that no save could follow, and kept its
parts until it was banned. Any owner can stop saving without such a lie.

**Cause.** A leader took a part only from an owner that had died, had not started it or answered no pulls.

**Fix.** `scheduler/stagnation.rs`. A part that is saved in its present epoch at a step which no training reaches is taken at once. An owner that
has saved nothing for an hour, in which most parts were being saved, and that says it has nothing to save, is asked to hand its parts over.
Either is given no parts for six hours while others have room. Nobody is accused.

**Tests.** `an_owner_that_saves_nothing_more_loses_its_parts` was an expected failure, and
`an_owner_that_alone_saves_nothing_for_an_hour_loses_its_parts_and_a_pause_does_not_count` is new. Seeds 4100044 and 5000044 passed with the first form of the fix, and the
simulator no longer bans such an owner.

**Tried first.** Taking parts after two minutes from an owner that says it has nothing to save. The liar says that it has, and so does an
honest owner on a slow link, whose work would be lost.

**Tried next, and undone.** Taking by force any part that had gone unsaved for that hour. That dropped the work of an honest owner whose holders had
refused it for so long, which is worse than the bug. `honest_work_that_is_held_back_for_over_an_hour_is_saved_in_the_end` failed with that rule.
`an_owner_that_can_save_none_of_its_work_for_over_an_hour_keeps_it` has an owner that saves nothing at all, and fails with it too.

**Still open.** An owner that says it has work, and never saves it, sends just what that honest one does. So whatever takes its part drops honest work too, and it keeps the part until it is banned:
`known_bug_an_owner_that_pretends_its_work_is_held_back_loses_its_part`. One that saves a trifle every hour could always do that, as [a patient one](needs-recomputing.md) does.

**Cost.** An honest owner whose experts nobody has called for an hour hands them over. A new leader counts afresh.
