# One lying voter could fork a council of any size

**Found by** a reading of the witnesses' rules. The lying leader's part was found by a reading of the project's records.

**How it showed.** A voter that votes on both sides of a partition gives an era two leaders, and a leader can send its followers different entries. Each line then has
marks that two replicas have signed. In a test with such a mark, the witnesses signed it, and promised to restart from it, though it lacked every save.

**Cause.** A witness signed any mark with a higher place than its last. That it descended from the last was left to Raft, which assumes that nobody lies.

**Fix.** A witness signs or promises only what goes on from its own mark (`witness/descent.rs`). Usually its own is no later than the confirmed one that the new mark names,
and the second replica now checks that against its own log. After an election it may lie in between, so a term's first mark comes with the hashes of those entries.
The second replica also refuses a mark that takes the list of witnesses two steps at once.

**Why that is enough.** Take the first confirmed mark that lacks an earlier confirmed one. A witness signed both. Each mark that it signed in between went on either from its last, or from a
later confirmed one, and by our choice all of those have the earlier mark. So this one has it too.

**Tests.** `witnesses_confirm_one_line_of_a_forked_log_and_restart_from_no_other` searches every order of signing, and finds the fork if only places are compared. On whole nodes:
`no_witness_signs_or_promises_a_later_mark_of_another_line` and `no_follower_signs_a_step_that_its_log_lacks_or_calls_an_unconfirmed_entry_confirmed`.

**Cost.** A replica signs only once it has the last confirmation. A witness's file has a new tail. A liar that gets both lines signed and then stalls leaves no quorum for either,
so the council needs `order give-up --all`. A mark that an earlier release signed is compared by its place, once.

## What no rule can prevent

**Followers may apply different entries.** One that is sent the second entry sees just what it would if its leader were honest and the first follower dead, and must then go on.
Nothing is answered from such a state before it is confirmed, and a replica on the line that loses begins again.

**The liar may be the only witness that two majorities share.** That takes an odd list, split into equal halves. Each half sees just what it would if the other had died, and we promise that five of
nine then go on.

## Two lines, and then a stall

In `known_bug_a_council_goes_on_though_its_leader_has_had_two_lines_signed`, six of thirteen witnesses have signed each line, and the leader goes. Neither line has a quorum.
`a_council_whose_leader_has_had_two_lines_signed_loses_no_save_by_being_given_up` shows the way out.

**An attempt that failed.** We let a witness cross to another line whose last confirmed mark is no earlier than its own. The council then went on, but the model check found both lines confirmed, and a restart that passed over a confirmed entry.

With the liar's signature either line has a majority, and it may have shown that to an owner who is now away. The witnesses hold the same records whichever it was, so no rule that goes by them can choose.

## A fork that a checker excused

`voters_that_return_with_the_forgotten_entries_catch_up_and_vote` once reported a fork, and was then told to excuse every save that was under way when its leader was paused.
It now excuses only those that the leader reports on waking in a second run, in which all of the other seven stand still. They had signed for those before their disks went back.
