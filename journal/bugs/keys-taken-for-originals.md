# A node with only the keys was taken for the holder of the originals

Found by a tester of the fixes to orders and keys. A member ran `join --key` with a backup that had no `corpus/`. Its
copies didn't count, and its `leave` reported no handover.

**Cause.** Since [an earlier fix](recovered-folder.md), `join --key` makes an empty `corpus/`. The store asked only
whether there was such a folder.

**Fix.** The node is a volunteer until a look finds a piece there, or fails. It looks at each survey, at each new
manifest and as it leaves.

**Test.** `a_node_with_only_the_keys_leaves_once_three_others_have_the_text`.

**Cost.** A listing of an empty folder at each survey.

**The option that lost.** If the folder weren't made, text that is added from it while the node runs wouldn't go out.
