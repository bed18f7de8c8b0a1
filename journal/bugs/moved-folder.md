# A node whose folder had moved saved elsewhere, and said that it had handed over

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** A paused node's folder was renamed. Once resumed it made a new store at the old path, and `leave` later said
`handed_over: true`, wrongly.

**Cause.** Nothing checked that the path still led to the locked folder. And `leave` read its verdict from files, not from the
node.

**Fix.** The node compares its lock with the file at that path before each life, record and removal, and four times a second. If
they differ it rests, and says why. `leave` takes the verdict from the node's answer, and fails without one.

**Test.** `a_node_whose_folder_was_moved_writes_nothing_at_the_old_path_and_does_not_say_that_it_has_handed_over`.

**Cost.** Such a node must be restarted, or have its folder put back.
