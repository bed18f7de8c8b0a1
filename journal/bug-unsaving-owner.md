# An owner that saved nothing more kept its parts

**How it showed.** Seed 4100044: an owner saved the last step that a version can have, so that no save could follow, and kept its
parts until it was banned. Any owner can stop saving without such a lie.

**Cause.** A leader took a part only from an owner that had died, had not started it or answered no pulls.

**Fix.** `scheduler/stagnation.rs`. A part that is saved in its present epoch at a step which no training reaches is taken at once. So is any
part that has gone unsaved for an hour in which most others of its kind were being saved. If its owner told that lie, or saved nothing
at all, it is given no parts for six hours while others have room. Nobody is accused.

**Tests.** `an_owner_that_saves_nothing_more_loses_its_parts` was an expected failure, and
`an_owner_that_alone_saves_nothing_for_an_hour_loses_its_parts_and_a_pause_does_not_count` is new. Seeds 4100044 and 5000044 pass, and the
simulator no longer bans such an owner.

**Tried first.** Taking parts after two minutes from an owner that says it has nothing to save. The liar says that it has, and so does an
honest owner on a slow link, whose work would be lost.

**Cost.** Work that can't be saved for an hour, while the other parts' can, is dropped, even an honest owner's. That breaks "whatever honest
training produces is saved in the end", and is open: `known_bug_honest_work_that_is_held_back_for_over_an_hour_is_saved_in_the_end`. An expert that nobody calls moves once in such an hour.
A new leader counts afresh. An owner that saves a trifle every hour keeps its parts, as [a patient one](bug-needs-recomputing.md) does.
