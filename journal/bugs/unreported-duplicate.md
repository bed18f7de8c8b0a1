# One key in two places went unreported if both had just started

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** One invite was used in two folders, 4 s apart. One node stopped, but neither the other nor `members` said why.

**Cause.** For its first 10 s a node took any newer contact under its key for that of an ended process whose clock was ahead.

**Fix.** It reports one whose date falls within its own time.

**Test.** `a_key_in_two_places_is_reported_though_both_have_just_started`.

A second node whose clock is ahead is reported [by another rule](a-restart-taken-for-a-stolen-key.md#told-of-late-by-a-member-that-had-slept).
