# A member who was unbanned could invite others

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** After `order ban` and `order unban`, a member made five invites with itself as their issuer. All got in, and
were five of a council's nine voters in 40 s.

**Cause.** `Order::Admit` meant both "undo this ban" and "this issuer's invites stay good under the new key", and both had one
subject. So unbanning a replaced key also let it invite again, and a ban erased an issuer's admission.

**Fix.** They are two subjects. The second kind has always been signed with a stamp of zero, and the first never, so orders that
are already stored are told apart too. We read every other signed statement for a second meaning. Each has a domain of its own.
`Ban` names a member or an issuer, but both only shut out. `give-up` and `discard` don't sign their council's number, but each
part has one council. The recovery key can sign invites, which it needs to get in, and it could replace the key anyway.

**Test.** `a_member_that_was_banned_and_unbanned_invites_nobody_even_with_a_replaced_key` and
`an_unban_gives_an_issuer_back_what_it_had_and_a_replaced_key_nothing`. Both failed before.

**Cost.** If an earlier release banned and unbanned an *issuer* from before a replacement, its admission is gone, and its members
are shut out after the upgrade. `order unban ID` signs it again, for an issuer that the folder has on record.

**The option that lost.** Counting an old unban only with a replaced key's signature would have spared that step, but would have
let a thief invite through any unbanned member.
