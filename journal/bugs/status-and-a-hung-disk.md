# `status` hung with the node's disk

**Found by** the tester of councils and saves, at the start of the round.

**How it showed.** With its file system frozen, a node answered no command.

**Cause.** The supervisor synced the ledger on its own thread, with its state locked.

**Fix.** Other threads write the records, as [after Ctrl-S](blocked-terminal.md). A node with a cap rests once its count has
waited for a minute.

**Test.** It has none in the suite, since freezing a file system takes root. On a frozen ext4, `status` now answers.
