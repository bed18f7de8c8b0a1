# A ban of half the witnesses stops all saving

Found by the third tester of the operator's tools. A delegate had let in five of ten members, and was banned. Saving stopped, and
`status` waited for the banned to "return", and offered `give-up --all`, which may pass over saves. **The stop is open.**

**Cause.** The banned are cut off at once, so they can't sign their own removal. To the rest that is a partition in which the
others may still save.

**Partly fixed.** `status` names the ban, and `order unban`, which loses nothing:
`status_names_the_ban_that_has_stopped_a_council_and_saving_resumes_without_it`.

**Not tried.** Councils could drop the banned as witnesses and holders before they are cut off. That leaves an attacker its
connections for longer. The test is `known_bug_saving_goes_on_after_a_ban_of_half_the_members`.
