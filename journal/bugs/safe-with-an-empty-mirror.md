# It was safe to leave with no text on the mirror

**Found by** a reading of the journal, the documents, the tests and their history, and shown on real processes by its tester, at
the start of the round.

**How it showed.** The mirror had the small files, and none of 23 chunks. `status` said that it was safe to leave.

**Cause.** The organiser's node fetched one volume's index, and never a chunk.

**Fix.** It reads every mirrored chunk back once, and checks its hash. A file lists the volumes that are done, so a restart goes
on from there. At each start and every five minutes it fetches one more chunk, and reads that volume again if it fails.

**Test.** `it_is_safe_to_leave_only_once_the_mirror_has_given_every_chunk_and_a_restart_does_not_repeat_that` cuts one chunk of 96
short, and failed before.

**Cost.** The organiser downloads the mirrored text once, and then up to 300 MB a day. A few files that a mirror loses after their
check may go unnoticed for long.

**The option that lost.** Asking only for each file's length would cost far less, but an upload that reserves its files' space
first would pass it.
