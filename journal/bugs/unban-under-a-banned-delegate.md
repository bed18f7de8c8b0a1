# `unban` seemed to let in a member whose delegate was banned

**Found by** the second tester of the operator's tools.

**How it showed.** Both were banned. `order unban` of the member reported success, and the member stayed out.

**Cause.** It rightly stays out, but the command looked only at the id that it was given.

**Fix.** If other bans stand, the command says so, and that one of the delegate keeps the member out. It can't tell more: only the member's own certificate names its delegate, and a banned member is not in touch.

**Test.** `an_unban_says_that_another_ban_may_keep_the_member_out`.

**Cost.** None.
