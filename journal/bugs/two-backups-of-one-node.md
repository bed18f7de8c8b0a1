# A backup of one node made `export --from-folders` sure of an old save

The tester who followed the others' leads found it at the start of the round. With one folder given twice, an old save was called the last.

**The cause.** A witness's record doesn't name its node, and each record was counted.

**The fix.** Only a node's latest record counts. The node is known by its folder's key, or else by its log.

**The test.** `two_folders_of_one_node_count_as_one_witness`, which failed before the fix.

**The cost.** None. Two bare stores of a node that has no log still can't be told apart.
