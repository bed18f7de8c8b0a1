# A member that missed `replace-key` couldn't return

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** All members in its reach had been invited by the new key. It had no peers after 100 s.

**Cause.** It refused certificates of a key that it hadn't heard of, and could hear of the key only from those peers.

**Fix.** A node that has no peers, and finds that invites are the reason, visits those addresses as a guest, as a newcomer does.
It takes the orders that it is given, which are checked as any are.

**Test.** `a_member_that_missed_a_replacement_returns_through_members_whom_the_new_key_invited` sees the refusal before the visit,
and two peers after it.

**Cost.** A short-lived socket, while the node is shut out.
