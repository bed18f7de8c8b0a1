# A clock that jumped ahead cleared the month's count

**How it showed.** In a test, 190 GB were forgotten when the clock went from May to December and back.

**Cause.** A jump past a billing day can't be told from a computer that was off, so a new period began and the old count was gone.

**Fix.** The ledger keeps the counts of the last three periods. A clock that comes back to one goes on from its count, plus what
was moved meanwhile.

**Tests.** `a_clock_that_jumps_past_a_billing_day_and_is_set_right_keeps_the_count` failed before.
`a_clock_that_strays_into_last_month_or_runs_on_in_a_later_one_keeps_the_count` is new.

**Cost.** `ledger.json` has version 2, and version 1 is still read. While the clock is wrong, the node spends a fresh month's daily shares.
