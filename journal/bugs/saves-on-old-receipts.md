# A save was recorded on the receipts of holders that had been wiped

The tester of councils and saves found it at the start of the round. A save waited 20 s for a council that slept. Two of its four holders
lost their stores meanwhile, and it was called saved on two disks.

**The cause.** The owner showed the same receipts however long it had waited.

**The fix.** Before it asks again, it has three holders confirm their copies, and sends the checkpoint anew if they don't. Until they do, it
asks without receipts, and so only learns whether an earlier request was recorded.

That alone didn't cure the case on real processes, since the first request lay in the sleeping leader's socket. So a leader also takes no
save in its first 2 s after a sleep.

**The test.** `a_save_that_has_waited_for_its_council_is_on_three_disks_although_two_holders_were_wiped` and
`a_leader_that_wakes_records_no_save_on_the_receipts_that_came_while_it_slept`, which failed before the fix.

**The cost.** A small call to each holder for every 3 s of waiting. A save that is already in the log can't be taken back. Its owner
replaces lost copies between its requests, which are up to 12 s apart.
