# An export just after a blackout credited nobody

**Found by** the tester who followed the others' leads, at the start of the round.

**How it showed.** For 30 s after all members had restarted, an export listed none of them.

**Cause.** A restarted member answered nobody until it had caught up, or had waited that long.

**Fix.** It answers at once, and says that its table comes from its disk. Members ignore such a table. A reader that gets no other
treats them as it does folders.

**Test.** `a_reader_is_given_the_credit_just_after_a_blackout` failed before.

**Cost.** A node that is catching up is sent a few tables that it doesn't use.
