# Work that waited for a council whose clocks stood still was dropped

**How it showed.** In seed 4100251, three parts went unsaved for 80 s after their council came back from 2.5 hours away, and were then given back without their unsaved steps. Seeds have been
reshuffled since, so we can't be sure of that one's cause. But a story gives the same: the voters are suspended for 1,000 s, and the same leader goes on when they wake.

**Cause.** An owner claims as much [time for a save](claims-of-time.md) as it has known the leader, and gives a part back after a minute of refusals that it can't explain. It counted the time
in which the leader's clock had stood still. So it claimed more than the leader could believe, and took the refusals for final.

**Fix.** It counts only the time in which that leader has been polling it.

**Test.** `work_that_waited_for_a_council_whose_clocks_stood_still_is_saved_in_the_end` dropped six steps before.

**Cost.** If a leader comes back in the same term with its clock running, work that has moved further than 2 minutes of training explain is held back for longer than it need be.

**Tried against it.** Killing the leader 4 s after the voters wake, whether or not its own clock had run, and 30 suspensions of 30 s, dropped nothing. But voters whose clocks stood still for 4 or 6 s at a time, and ran for
a second or less, broke it. Each poll vouched for 5 s, so the owner counted several times what the leader had seen. It dropped 11 steps, and once accused the leader.
A poll now vouches only for the 2 s until the next is due. `work_that_waited_for_a_council_whose_clocks_keep_stopping_is_saved_in_the_end` has both cases.
That costs a longer wait for held-back work under a leader that polls slowly. Nobody else has yet tried to break this second fix.
