# Text from a folder that `replace-key` made never went out

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** `add-data` succeeded, and no node got the text. In a run of personal invites, `join --key` with that folder was
refused.

**Cause.** The folder had neither `corpus/` nor `run.toml`, and `join` looks for both once.

**Fix.** `replace-key` writes the run file, and `join --key` makes `corpus/`.

**Test.** `a_folder_that_a_replacement_made_gets_its_node_in_and_its_text_out`.

**Cost.** None.
