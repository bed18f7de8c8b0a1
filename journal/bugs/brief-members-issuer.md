# The issuer of a member that stayed only a moment was forgotten

**How it showed.** `a_backup_asks_before_it_voids_the_invites_of_members_that_are_off` failed in one full run of the tests, and in
32 of 48 runs on four crowded cores. `replace-key` from a backup voided an invite with no question.

**The cause.** Every 2 s a node [notes who invited its peers](replace-key.md), and it looked only at those that still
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
`a_backup_that_lifts_a_thiefs_bans_asks_about_the_issuers_that_were_banned` failed before.

## A thief's issuers pushed absent ones out

A member kept the last 256 issuers that it had met, so a thief could push an absent one out with 256 of its own. Now it also keeps the first 128, which a thief comes too late to be among.
`a_thiefs_issuers_push_no_absent_issuer_out` had been expected to fail, and `the_newest_issuers_are_remembered_however_many_came_before` guards the other side. The list and its reply can be 4 KB longer.

**That was not enough** once a member had met over 128 issuers, true or false: `a_thiefs_issuers_push_out_none_that_came_after_many_others`. No bounded list can be. The thief's issuers are signed by the same key,
and it can show any number before and after a true one, so a member has nothing to choose by. Another `replace-key --keep-issuer ID` makes the invites good again.

**Tried against it,** by reading. The last 256 are still kept beside the first 128, so no member remembers less than before, and a list from an older folder is simply shorter.

**The rest of the fix.** A member now keeps its first 8,192 issuers for good. A new key takes over no more, so a thief pushes out none that `replace-key` could have kept, unless it came after the thief's own 8,192.
That costs up to 540 KB of disk, and 270 KB in a reply to `replace-key`. The test was an expected failure, and now has 8,192 issuers where it had 129.
