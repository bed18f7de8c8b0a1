# A council kept its one voter after a crowd had come while it waited for the organiser's folder

**How it showed.** We tried [the wait for the note](bug-sole-voters.md#a-later-growth) with 60 members that came one a second. With syncs of 5 or 15 s on the organiser's drive, a council that had shrunk to its founder never grew again.
Nor did a new run's, whose folder had been full meanwhile and had room again. `status` showed no trouble in the first case, and we didn't look in the second. With syncs of up to 3 s it always grew, within 29 s, and so it did when all 60 came at once.

**Cause.** The planner takes its promotions for granted, so it removes no spare learner, and it goes on adding those of better rank. Each addition is a new configuration, which a later growth must note again.
Near 48 replicas every change that it plans has too many, and is not proposed.

**No fix yet, and its cost.** The run depends on its founder as if nobody had come.

**Test.** `known_bug_a_council_grows_after_a_crowd_has_come_while_the_organisers_folder_was_full` fails so on six seeds of six.
