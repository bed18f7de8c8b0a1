# A member that had just started scored a model that was half rolled back

**Found by** a reading of the journal, the documents, the tests and their history, at the start of the round.

**How it showed.** It had a test as a known bug.

**The cause.** The end of a rollback was guessed from the parts' epochs before it, which such a member never saw.

**The fix.** A scorer asks the councils how many parts have gone back, as `order rollback` does.

**Tests.** `a_member_that_has_just_started_waits_for_the_end_of_a_rollback`.

**The cost.** In a run that has had a rollback, a member that starts while a council is stopped gives no loss for up to ten minutes.
