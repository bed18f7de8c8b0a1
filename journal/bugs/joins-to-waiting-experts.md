# The judge of joins didn't know that an expert waited for room

**How it showed.** Simulator seed 8000188 broke the promise of joins four times. Two experts gave newcomers no answer for 50 s.

**The cause.** The nodes were short of room, so their council had left both experts with no owner, as it should. The contract excuses a join to an
expert that has no running owner, but the record had no line for this case: the last owners were well, and had not been deposed. It seldom
shows, because an owner goes on answering for a trained expert until it has an heir, unless its memory is really short. These two were untrained.

**The fix.** A leader records `vacated` when its council leaves a part with no owner, and the judge counts that as it does a deposing: from
then until the next owner is confirmed. A handover to an heir still excuses nothing. The swarm does the same as before.

**Tests.** `the_record_names_the_experts_that_wait_for_room`, and four more cases in `a_join_takes_ten_seconds_unless_a_fault_stood_in_its_way`, of
which two must still break the promise.

**Cost.** A run's record has one more kind of line.
