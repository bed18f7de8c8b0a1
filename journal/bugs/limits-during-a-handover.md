# A limit that was changed during a handover was ignored

Found by the third tester of the operator's tools. A leaving organiser's node showed 0.5 Mbit/s, and sent 1.94.

**Cause.** Limits were passed to the node only while it worked.

**Fix.** They are passed whenever it is in the swarm.

**Test.** `a_limit_that_is_lowered_during_a_handover_holds`.

**Cost.** A lower limit, or a game that begins, slows the handover, which may then run out of time.
