# `init` resumed without its pieces

Found by the second tester of the operator's tools, at the start of the round. After a kill during the clearing up of a
failed build, the next `init` succeeded, and lacked 3 of 26 files.

**Cause.** The record of progress was removed in no particular order with the pieces.

**Fix.** It goes first, and that is synced.

**Test.** `a_builds_record_goes_before_any_of_its_pieces`.

**Cost.** None known.
