# Latecomers from a forgotten era outranked the council that worked

**Found by** the second tester of the record, on real processes.

**How it showed.** Seven of nine returned with backups from three blackouts ago, restarted their council and saved. When the other two returned within
seconds, the new saves were undone. When they returned later, they stayed outside, and their saves could be neither listed nor reclaimed.

**Cause.** An era was numbered one above the last that its witnesses remembered, and everything compares marks by era first. So the forgotten era 3 passed
for the successor of the working era 1, at once or at any later restart. The two also knew more certificates of signers, so they followed no leader, and none polled them.

**Fix.**

- A restart that can't be sure that it passes over nothing numbers its era by the date that most members have (`witness/eras.rs`). No rule without a clock
  can do that: the seven must leap further than any number of forgotten restarts, of which the first saw just what they see.
- The calendars may be wrong, so a candidate also compares histories. It offers no state that has a majority only with witnesses whose confirmed marks it passes over.
  If those are a quorum by themselves, it goes on from theirs, in an era above both.
- A member with no leader enrols with one that its signers follow, even if it knows a later certificate. That leader learns of the certificate, and outnumbers it.

**Tests.** `latecomers_from_a_forgotten_higher_era_join_the_council_that_works`, and `latecomers_from_a_forgotten_higher_era_undo_no_save_and_report_their_own`, which
also sets every calendar back by a day.

**Cost.** Eras are large numbers, which adds a few bytes to each term on the wire. A lying candidate can use up the dated half of them at once, and so leave only the second rule.
With wrong calendars the latecomers may stop the council until it has restarted, which then needs a quorum without them, and a log of theirs.

## What stays open

Both were found by reading, and need more old disks than we assume. Nothing more is lost in either.

- **The calendars are behind, and a restart needs a latecomer that has not joined yet.** Six of the present history and two of the forgotten one then wait for the ninth:
  `known_bug_latecomers_from_a_higher_era_stop_no_restart_though_the_calendars_were_behind`. A liar that uses up the dated eras leaves the same state.
  We let the forgotten history give way to a mere majority. That only changed the words in `status`: a seventh promise is still needed, and a latecomer gives none that passes over its own mark.
  Once they have joined, all is well: `latecomers_from_a_higher_era_that_have_joined_stop_no_restart_though_the_calendars_were_behind`.
- **The two histories share no signer.** The latecomer stays outside: `known_bug_a_latecomer_joins_though_its_forgotten_history_shares_no_signer_with_the_present_one`.
  We had it ask any member for the leader, and let a leader outnumber a certificate that doesn't name it. That was worse. The members learned its later certificate, took their own
  signers for removed, and the council stopped.
