# A ban of half the witnesses stops all saving

Found by the third tester of the operator's tools. A delegate had let in five of ten members, and was banned. Saving stopped, and
`status` waited for the banned to "return", and offered `give-up --all`, which may pass over saves. **The stop is open.**

**Cause.** The banned are cut off at once, so they can't sign their own removal. To the rest that is a partition in which the
others may still save.

**Partly fixed.** `status` names the ban, and `order unban`, which loses nothing:
`status_names_the_ban_that_has_stopped_a_council_and_saving_resumes_without_it`.

**Tried.** We let a mark count if all who aren't banned had signed it, and were half of the list. Any majority still has one of them. With five of ten banned, saving went on in four seeds of six.
In the other two the banned were five of the nine voters, and a restart needs seven promises. With six banned, those six went on saving by themselves in every seed, since
the story's banned members don't stop. So the rest may not go on without them, and no rule of quorums can mend that. It would also leave a restart one witness fewer in common with such a mark. We didn't keep it.

**Not tried.** Councils could drop the banned as witnesses and holders before they are cut off. That leaves an attacker its
connections for longer, and needs its help. The test is `known_bug_saving_goes_on_after_a_ban_of_half_the_members`.
