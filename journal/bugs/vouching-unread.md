# A holder vouched to a leaver for copies that it hadn't read

**How it showed.** A running holder's files were deleted, and it went on telling a leaver that it had them all. So `leave` could count three copies where there were fewer.

**Cause.** The answer came from the holder's index. Its scrubbing finds a bad file only in time, at 200 KB/s.

**Fix.** The holder first reads and checks its copies of the leaver's parts, in random order, for up to a second.

**Test.** `a_holder_vouches_to_a_leaver_for_no_copy_that_it_has_lost` failed before.

## What it couldn't read in that second

That was still taken from the index, and in a small swarm it can be gigabytes.

**Fix.** A holder names only copies that it has read or written since the leaver began to ask (`holder/vouching.rs`). If a second isn't enough, it reads on between the leaver's
questions. The leaver keeps asking while holders confirm copies that they hadn't before. No message changed.

**Tests.** `a_holder_with_a_slow_disk_vouches_to_a_leaver_for_no_copy_that_it_has_lost` was an expected failure. `a_leaver_waits_for_holders_that_take_long_to_read_their_copies` and
`a_leaver_keeps_its_folder_and_goes_if_its_holders_would_read_for_many_minutes` guard the other side.

**Cost.** Holders read all that they share with a leaver. With six members, 96 parts and 0.7 s for each read, leaving took 43 s. A leaver stays for up to 90 s beyond its minute, and if its holders
need longer still, or 12 s for one copy, it says to keep its folder. We ran no real disk with gigabytes.

**Tried against that.** Someone else found by reading that a leaver's questions about two councils displaced each other, so a holder read for one at a time. It now reads for all.
`holders_read_for_all_of_a_leavers_councils_at_once` takes 34 s where it took 40, and allows 37. The needless "keep your folder" that the reading predicted was not seen. Nobody has tried to break that last change.

**What is left.** A copy that is lost after it was read for this leaver, at most five minutes before, is still counted. A holder that lies is still believed, and leaves two copies.
