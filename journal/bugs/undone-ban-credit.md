# A ban that was undone erased the member's credit

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** A member with 100k tokens had none after a ban of 25 s.

**Cause.** The banned were removed from the table that members compare and store.

**Fix.** They stay in the table, and a list beside it says whom not to show, and by which ban. Members pass the list on, since a
newcomer can't tell whose issuer is banned.

**Test.** `a_ban_hides_a_members_credit_only_until_it_is_undone` showed 0 of 908,116 before.

**Cost.** One small file, and 64 bytes in a reply for each banned member.
