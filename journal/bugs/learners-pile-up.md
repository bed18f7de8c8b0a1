# A council kept its one voter after a crowd had come while it waited for the organiser's folder

**How it showed.** We tried [the wait for the note](sole-voters.md#a-later-growth) with 60 members that came one a second. With syncs of 5 or 15 s on the organiser's drive, a council that had shrunk to its founder never grew again.
Nor did a new run's, whose folder had been full meanwhile and had room again. `status` showed no trouble in the first case, and we didn't look in the second. With syncs of up to 3 s it always grew, within 29 s, and so it did when all 60 came at once.

**Cause.** The planner takes its promotions for granted, so it removes no spare learner, and it goes on adding those of better rank. Each addition is a new configuration, which a later growth must note again.
Near 48 replicas every change that it plans has too many, and is not proposed.

**Fix** (`replica/reconfiguration.rs`). While promotions wait for the note, a council of 24 replicas or more adds no learner. With syncs of 5 and 15 s it now grew after 43 and 52 s.

**Test.** `a_council_grows_after_a_crowd_has_come_while_the_organisers_folder_was_full` failed on six seeds of six, and passes on them.

**Cost.** None that we saw. With fewer replicas nothing has changed, so a slow drive can still hold a growth up for a minute or two while members keep coming.
