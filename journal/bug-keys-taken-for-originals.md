# A node with only the keys is taken for the holder of the originals

**Found by** a tester of the fixes to orders and keys. **It is open.**

**How it shows.** A member runs `join --key` with a backup that has no `corpus/`. Its copies don't count towards the founder's
"safe to leave", and its own `leave` reports no handover, though three others have all the text.

**Cause.** Since [an earlier fix](bug-recovered-folder.md), `join --key` makes an empty `corpus/`. The store asks only whether
there is such a folder, and not whether it holds anything.

**The option that lost.** If the folder weren't made, text that is added from it while the node runs wouldn't go out, and `leave`
would report a full handover. Today's error is on the safe side. The fix belongs in the store.

**Test.** `known_bug_a_node_with_only_the_keys_leaves_once_three_others_have_the_text`.
