# One waiting part made a working council seem dead

Found by the third tester of the record. After `give-up --all`, `reclaim` and `discard` of another part said that the council "does
not answer", and `export --partial` didn't end.

**Cause.** The leader answered no question about all parts while a census still looked for any.

**Fix.** It leaves those out. Only a reader that needs every part waits.

**Test.** `a_part_for_which_a_census_waits_holds_up_no_order_about_another`.

**Cost.** None known.
