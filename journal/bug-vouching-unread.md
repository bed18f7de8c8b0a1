# A holder vouched to a leaver for copies that it hadn't read

**How it showed.** A running holder's files were deleted, and it went on telling a leaver that it had them all. So `leave` could count three copies where there were fewer.

**Cause.** The answer came from the holder's index. Its scrubbing finds a bad file only in time, at 200 KB/s.

**Fix.** The holder first reads and checks its copies of the leaver's parts, in random order, for up to a second.

**Test.** `a_holder_vouches_to_a_leaver_for_no_copy_that_it_has_lost` failed before.

**Cost.** Up to a second of reading for each holder and question. A leaver asks once a second until it is satisfied, for 12 s at most.

**What is left.** What the holder can't read in that second is still taken from the index: `known_bug_a_holder_with_a_slow_disk_vouches_to_a_leaver_for_no_copy_that_it_has_lost`. In a large swarm a holder shares few parts with a leaver, but
in a small one it can be gigabytes. Reading all of that would outlast the leaver's minute, and tell honest members to keep their folders. We didn't build a longer wait. A holder that lies is still believed, and leaves two copies.

**Tried against it.** With every read taking 0.3 or 1.5 s, one or five of twelve members left at once. Each was told within 21 s that its folder could go.
