# A census ignored the leader's own spare

The tester of councils and saves found it at the start of the round. The only copy left was a spare that the leader had kept itself. After
`order give-up` the part went on from step 0.

**The cause.** A lone copy is believed if another member has signed its voucher. The leader signs every spare's, and so had signed its own.

**The fix.** A leader that keeps a spare asks one of the save's holders for the voucher.

**The test.** `a_census_believes_the_spare_that_a_leader_kept_itself`, which failed before the fix.

**The cost.** One new call. A spare that an earlier release's leader kept still needs a second holder.
