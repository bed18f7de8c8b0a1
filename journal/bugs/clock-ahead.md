# A clock that jumped ahead cleared the month's count

**How it showed.** In a test, 190 GB were forgotten when the clock went from May to December and back.

**Cause.** A jump past a billing day can't be told from a computer that was off, so a new period began and the old count was gone.

**Fix.** The ledger keeps the counts of the last three periods. A clock that comes back to one goes on from its count, plus what
was moved meanwhile.

**Tests.** `a_clock_that_jumps_past_a_billing_day_and_is_set_right_keeps_the_count` failed before.
`a_clock_that_strays_into_last_month_or_runs_on_in_a_later_one_keeps_the_count` is new.

**Cost.** `ledger.json` has version 2, and version 1 is still read. While the clock was wrong, the node still spent a fresh month's daily shares.

**Tried against it.** That fix took a clock that strayed into last month for one that had been set right, and forgot what was moved until it
came back: 100 bytes were counted of 150. A clock that went back and then leaps to the period that it left now takes those bytes along.
`what_is_moved_while_the_clock_is_in_last_month_counts_for_this_one` has both cases. A leap can't be told from a computer that was off, so
one of over three days counts. If the later month was the wrong one and the computer is off for so long as it begins, it starts with too much.

**Two attempts at the fresh month.** Both were run on the ledger's code alone, and neither was kept.

- A leap of over three days into a new period took the count along. The expected failure then passed. But a computer that was really off from 27 May to 2 June could move only 20 GB of June's 200, and three other tests failed.
  Its own clock shows a node the same in both cases, so no rule on that clock can serve both.
- We fed the ledger the true date, as peers would give it, from just after each start. The clock was a month ahead from the eleventh day, and the cap was 200 GB. A node that ran on moved 190 GB, where it had moved 257. But one that started each day
  went back and forth between the two periods, counted 563 GB for the 90 that it had moved, and rested for the rest of the month. A node must decide whether to rest before it has a peer to ask, so the difference would have to be kept on disk. That was not built.

## The swarm's date decides

Both attempts believed a leap first, and tried to undo it afterwards. Undoing is what counted bytes twice. So now a leap is not
believed until it has been checked (`volunteer/date.rs`).

- After each start, and whenever the calendar gains or loses a minute on the monotonic clock, the ledger stays in its day. What is
  moved meanwhile is added to the old period, and taken along if a new one turns out to have begun.
- The node asks for the median of its peers' dates, which snapshots already use. The difference from its own calendar is kept in
  `ledger.json`, which so has version 3.
- If too few answer, the calendar is believed, less that difference. Otherwise a lone founder would rest for ever, and so would a
  swarm whose members had all spent their caps. The first answer then undoes a wrong date, by the older fix.

**Who asks for a resting node.** We considered letting it join to ask. It would be given parts within seconds and have to hand them
back, at every start, with a cap that is already spent. It visits as a guest instead, and that traffic is counted.

**Results,** on the ledger's code, for a node that starts each day with a cap of 200 GB. With a clock that is 3, 31 or 400 days
ahead or 31 behind from the eleventh day, it moves between 190 and 191 GB in the month, and counts exactly that. The second attempt
moved 90 and counted 563. A computer that is off from 27 May to 2 June has all of June's cap.

On a real process with a spent cap, `libfaketime` set the calendar 31 days ahead at the start, then 70, and then right. Before, the
node trained on a fresh month's cap until the clock was set right. Now it rests throughout, and each visit costs 32 KB.

**The expected failure was replaced.** It gave the counter two dates and nothing else, and no rule can pass both it and the tests
of a computer that was off. `a_clock_that_is_a_month_ahead_gives_no_fresh_cap` has the same dates, bytes and assertion one layer up,
with and without a restart, before and after the swarm answers. `a_node_that_rests_for_its_cap_asks_the_swarm_whether_a_new_month_has_begun`
has both cases on real processes.

**Still open.** A median needs three calendars, so a run of two goes by each node's own. Most of a node's peers, if they lie
alike, can begin one month early for each time that it asks.
`known_bug_most_of_a_nodes_peers_cannot_move_the_date_that_it_has_read` shows three peers of four moving a date that was read seconds before. No fix was tried, and one would have to let peers whose calendars were all wrong set them right.

## Tried against that

Three faults, each with a test in `date.rs` that failed first.

- **An old error was applied to a clock that had been set right.** If nobody answered, as when the network is not yet up, a clock that
  was once 20 days ahead was refused its new month. One that was once behind would get a month early. With no answer the node now has two
  dates, with the error and without. It takes the earlier, unless that is before the ledger's day, since time doesn't go back.
  That still errs towards resting: a clock that was 20 days ahead, and is set right during a longer absence, stays corrected until somebody answers.
- **A resting node never saved the error,** nor the traffic of its visit. The test on real processes hid that by giving the limit again, which saves.
  An answer now saves the ledger, and that line of the test is gone.
- **A node that was killed within 10 s of each start counted nothing,** so a service that kept restarting it could pass any cap. The
  ledger is now also saved once the count is 1 MB beyond what a crash would leave. That adds a few writes while the rate is rising.

A real `ledger.json` of version 2, with 49 GB put in it, kept its count, and the node rested.
