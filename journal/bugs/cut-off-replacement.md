# Finishing a replacement that was cut off undid later orders

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** `replace-key` was killed, and another copy of the key ordered a rollback and a rate. The next order from the
first folder undid the rate, and after a restart no part was served.

**Cause.** It sent the standing orders as they had been signed before the kill.

**Fix.** It catches up first, and the new key signs the later orders too. If those are bans or text, only the options of
`replace-key` can say whether they are a thief's, so it asks for that command again.

**Test.** `orders_from_another_copy_of_the_key_outlast_the_end_of_a_replacement_that_was_cut_off`.

**Cost.** None.

**What remains.** Once any member has the replacement, what the old key orders elsewhere is void when they meet. Members can't
tell that from a thief's orders, and voiding those is the replacement's purpose.
