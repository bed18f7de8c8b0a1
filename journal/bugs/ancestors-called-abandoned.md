# After 17 blackouts, old ancestors were called abandoned

The tester of councils and saves found it at the start of the round. Nothing had been lost, but `status` listed abandoned saves.

**The cause.** Every restart adds a range to the lineage, which keeps 16. Whatever lay in the dropped ones counted as passed over.

**The fix.** A copy from that forgotten stretch is [kept as unconfirmed](a-confirmed-save-taken-for-an-attempt.md), unless the part has
lost a save or its holder knows of a mark that was passed over. To keep more ranges would be simpler, but an earlier release's log must
replay to the hash that its witnesses signed.

**The test.** `a_member_that_has_missed_twenty_blackouts_reports_nothing_and_can_leave`, which failed before the fix.

**The cost.** While a part's loss is not discarded, such copies of it are still listed.
