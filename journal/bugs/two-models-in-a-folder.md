# `generate` and `transformers` read different models from one folder

Found by the tester who followed the others' leads, at the start of the round. After `save_pretrained` into an export's
folder, they read different weights, or `generate` read none.

**Cause.** `save_pretrained` leaves an only file beside several, and a stale index beside one. `transformers` prefers
the only file, and we preferred the index.

**Fix.** The only file wins over an index whose files have gone. A folder with both is refused.

**Test.** `test_one_file_that_was_saved_over_several_comes_back` and
`test_several_files_that_were_saved_beside_one_are_refused`.

**Cost.** None known.
