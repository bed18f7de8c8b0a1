# Settings were reported as applied on a full disk, and then forgotten

**Found by** the tester of the volunteer's commands and the network, and by the tester of the page, in a browser, at the start of
the round.

**How it showed.** `pause` and `limits` exited with 0, and the page said "Applied.". Room was made, and after a restart the node
trained with no limits.

**Cause.** The failure was only logged, and the write never repeated.

**Fix.** The change is still in force at once, but the command fails and the page says "Not saved". `status` warns until a later
write has succeeded.

**Test.** `settings_that_cant_be_saved_are_not_reported_as_applied_and_are_saved_once_they_can_be`, and
`the_page_calls_nothing_applied_or_saved_that_a_restart_would_lose` in Chromium.

**The option that lost.** Writing in place, as the ledger does, could tear the file that holds a personal invite.
