# After a change of leader, `status` said that more members must join

**How it showed.** On real processes, in a swarm of seven, a new leader said for a second or two that nothing could be saved until three nodes had joined.

**Cause.** An owner counted the partners in its assignment, and a new leader names only the members that have already answered it.

**Fix.** In a council of three voters or more, that warning waits until the leader has been heard for 9.5 s, which is as long as it awaits its members.

**Test.** `a_new_leader_that_has_yet_to_hear_its_members_does_not_say_that_more_must_join` fails without that. We didn't repeat the run on real processes.

**Cost.** A true shortage goes unmentioned for those seconds.

**A sibling.** When four of five voters died, the leader found them dead a moment before it stepped down, and named no partners. Its `status` then said for good that two more must come, though no newcomer could have helped.
The warning now needs a leader that is polling, and that has most of its voters. `the_last_of_five_voters_says_who_must_return_and_not_that_more_must_join` has the case, in which the warning stood for 54 s of 60 before.
