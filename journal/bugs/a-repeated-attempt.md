# After an outage, old work waited 20 s longer for its save

**Found by** the simulator's seed 73000408, in which two parts stayed unsaved for 85 s after their council had enough members again.

**Cause.** Most of that was [the wait for latecomers](../ordinary-absences.md#what-stays-open). But holders keep few attempts, so an owner repeats its second until one
is taken. The first save after the outage was thus 80 s old, and it counted as a fresh one in two ways. The next was due a whole interval later.
And it claimed all the time until it was last sent, so the next claimed that again, and a new leader took 18 s to believe it.

**Fix.** The interval and the claim both go by when the checkpoint was taken. The first alone gained nothing in our story.

**Test.** `work_that_an_outage_has_held_up_is_saved_just_after_the_attempt_that_was_repeated` waited 22 and 23 s before, and allows 10.

**Cost.** One save after an outage comes sooner.
