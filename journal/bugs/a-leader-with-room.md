# Parts stayed unrun for which only the leader had room

The tester of councils and saves found it at the start of the round. 12 of 93 parts had no owner, while the leader's memory stood empty.

**The cause.** A leader may give itself only one signer's share. It passed the lead on only if it had no part at all.

**The fix.** It also does so when parts wait, its quota is used up and it has room. Its successor gives them to it.

**The test.** `parts_for_which_only_the_leader_has_room_are_run`, which failed before the fix.

**The cost.** One change of leader.
