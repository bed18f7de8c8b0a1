# A removal left the entry for starting at login

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** An entry that was made under `--dir node` was not found under `--dir node/`.

**Cause.** It was named by a hash of the path as typed.

**Fix.** It is named by the real path. Entries under the typed one, with a last slash or without, are found too, and replaced at
the next start.

**Test.** `a_removal_takes_the_entry_for_starting_at_login_however_the_folder_is_spelt`.
