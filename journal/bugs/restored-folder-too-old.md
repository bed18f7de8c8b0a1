# `snapshots` made a restored folder unusable

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** After `snapshots` in a folder with only a key and settings, `join` said that an older version had written it.

**Cause.** The command left an empty `store/`, and any store without a mark counted as an old format.

**Fix.** An empty one doesn't.

**Test.** `a_restored_key_and_settings_join_though_another_command_was_run_there_first`.
