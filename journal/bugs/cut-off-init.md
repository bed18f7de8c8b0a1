# An `init` that was killed at its very end couldn't be repeated

**How it showed.** Of 12 kills in `check/drill.py cut_off_init`, two came after the corpus had been moved into place. `init`
then refused the folder as not empty.

**Cause.** Such a folder looked like that of a run that has lost its key, which must not be overwritten.

**Fix.** The key is written first under another name, and renamed last. With that draft in the folder, `init` moves the
corpus back and goes on. The test is `an_init_that_was_killed_at_its_very_end_can_be_repeated_...`.

**Cost.** A kill between the corpus's move and the key's rename still has the corpus built again.
