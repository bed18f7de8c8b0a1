# `leave` lost steps if nobody had room for its parts

The tester of councils and saves found it at the start of the round. The leaver took gradients for a minute, and went without saving them.

**The cause.** A part with no heir was released only by a host that was over its memory, and a leaver is not among the hosts.

**The fix.** A node that leaves the run reports that it may have no parts, and its leader has it save and release them. They wait on disk.
One that only leaves a council keeps them.

**The test.** `a_leaver_saves_and_releases_the_parts_that_nobody_has_room_for`, which failed before the fix.

**The cost.** None.
