# `passphrase` wrote the old key over the new one

**How it showed.** On real processes, `passphrase` was held up after it had read the key, as its prompt would hold it, and `replace-key` ran meanwhile. Both
reported success, and the folder had only the void key. `invite`, held up in the same way, printed an invite that was void.

**The cause.** Only orders took [the replacement's lock](half-spread-replacement.md). By reading, a passphrase that was set after a replacement was cut off was also dropped when that was finished.

**The fix.** `passphrase`, and whatever signs an invite, take the lock before they read the key, and refuse while a replacement is unfinished.

**The test** is `no_passphrase_is_set_and_no_invite_printed_while_the_key_is_being_replaced`. It was run only with the fix. On real processes `replace-key` is now refused in both races.

**The cost.** No invite is printed while `replace-key` runs.

**Tried against it,** by reading, for an organiser who is locked out. Orders finish a replacement that was cut off, and the organiser's node restarts with the invite that it has. Only a node in a new folder is refused, until `replace-key` has reached a member.
