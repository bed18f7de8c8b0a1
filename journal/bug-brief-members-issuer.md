# The issuer of a member that stayed only a moment was forgotten

**How it showed.** `a_backup_asks_before_it_voids_the_invites_of_members_that_are_off` failed in one full run of the tests, and in
32 of 48 runs on four crowded cores. `replace-key` from a backup voided an invite with no question.

**The cause.** Every 2 s a node [notes who invited its peers](bug-replace-key.md), and it looked only at those that still
answered. On a short link a member that has died is found silent within a second, so one that came and went between two
notes was never noted.

**The fix.** It looks at every member of its routing table that it has heard, silent or not. Those stay there for minutes.
That alone failed: a silent member whose invite had just been voided was noted again under the new key, so the next
`replace-key` asked about it. Each issuer is now noted with the key that really certified it.

**The test.** `the_issuer_of_a_member_that_stayed_for_a_moment_is_remembered` forgot seven issuers of ten without the fix.
The first test then passed 48 of 48 runs on those cores.

**The cost.** None that we know of.

**Tried against it.** Members left banned issuers out of their answer. So if a thief had banned an issuer that the backup lacked, and its members
were off, `replace-key --lift-bans` voided it unasked. The command now leaves those out only if it keeps the bans.
`a_backup_that_lifts_a_thiefs_bans_asks_about_the_issuers_that_were_banned` failed before. By reading, a thief can also push
absent issuers out of a member's list with 256 of its own, at each member that it meets
(`known_bug_a_thiefs_issuers_push_no_absent_issuer_out`). No list of bounded length can keep them all: if old entries stayed, the thief would fill it first, and a backup lacks just the
newest issuers. Another `replace-key --keep-issuer ID` makes the invites good again.
