# A clock that jumped ahead cleared the month's count

**How it showed.** In a test, 190 GB were forgotten when the clock went from May to December and back.

**Cause.** A jump past a billing day can't be told from a computer that was off, so a new period began and the old count was gone.

**Fix.** The ledger keeps the counts of the last three periods. A clock that comes back to one goes on from its count, plus what
was moved meanwhile.

**Tests.** `a_clock_that_jumps_past_a_billing_day_and_is_set_right_keeps_the_count` failed before.
`a_clock_that_strays_into_last_month_or_runs_on_in_a_later_one_keeps_the_count` is new.

**Cost.** `ledger.json` has version 2, and version 1 is still read. While the clock is wrong, the node spends a fresh month's daily shares: `known_bug_a_clock_that_is_a_month_ahead_gives_no_fresh_cap`.

**Tried against it.** That fix took a clock that strayed into last month for one that had been set right, and forgot what was moved until it
came back: 100 bytes were counted of 150. A clock that went back and then leaps to the period that it left now takes those bytes along.
`what_is_moved_while_the_clock_is_in_last_month_counts_for_this_one` has both cases. A leap can't be told from a computer that was off, so
one of over three days counts. If the later month was the wrong one and the computer is off for so long as it begins, it starts with too much.

**Two attempts at the fresh month.** Both were run on the ledger's code alone, and neither was kept.

- A leap of over three days into a new period took the count along. The expected failure then passed. But a computer that was really off from 27 May to 2 June could move only 20 GB of June's 200, and three other tests failed.
  Its own clock shows a node the same in both cases, so no rule on that clock can serve both.
- We fed the ledger the true date, as peers would give it, from just after each start. The clock was a month ahead from the eleventh day, and the cap was 200 GB. A node that ran on moved 190 GB, where it had moved 257. But one that started each day
  went back and forth between the two periods, counted 563 GB for the 90 that it had moved, and rested for the rest of the month. A node must decide whether to rest before it has a peer to ask, so the difference would have to be kept on disk. That was not built.
