# The census of a large council never ended

**Found by** the tester of councils and saves, at the start of the round.

**How it showed.** After `order give-up --all`, none of 4,096 experts in one council went on, though every save was there.

**Cause.** A search put all of its commands in one entry, and an entry that is too large is dropped. The next search did the same.

**Fix.** It resumes 640 parts in an entry, and waits for each entry before the next.

**Test.** `the_census_of_a_council_of_4096_parts_ends`, which failed before.

**Cost.** None for a council of the usual size.
