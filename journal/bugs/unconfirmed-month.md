# A wrong clock began a new month if too few members answered

**Found by** a reading of the journal, the documents, the tests and their history, at the start of the round.

**How it showed.** With fewer than two members answering, a calendar that was a month ahead gave a fresh cap.

**Cause.** Silence was taken for a confirmation, so that a lone founder would not rest for ever.

**Fix.** The count begins again only on the swarm's date, on the volunteer's word, or once the program has run until the period's
end. The ledger, now of version 4, keeps the swarm's last date plus the running time since. `status` asks the volunteer to give
the limit again, and a resting node repeats its visit after 1, 2, 4 and up to 256 minutes.

**Test.** `a_month_that_nobody_confirms_begins_only_once_the_program_has_run_until_then`. Three older tests in `date.rs` asserted
that an unchecked calendar is believed. They now have the volunteer confirm it first.

**Cost.** In a run of one or two, or one whose members all rest, a computer that was off for some days begins its month that much
later, unless its volunteer confirms the date.

The tester of this fix found that the day stood still too, so a node rested with most of its cap left. That is given out
(`what_is_left_of_the_old_cap_is_used_while_nobody_confirms_a_new_month`).
