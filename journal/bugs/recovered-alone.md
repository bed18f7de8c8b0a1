# An organiser that was cut off lost saves by `order recover`

**How it showed.** When the organiser's own link is down, `status` says that no voter can be heard from, and the order is accepted. In a story of 12 nodes the census then went on
from the copies on that one disk, while the true council kept saving. When the link came back, 40 losses were reported.

**Cause.** A census decided 25 s after the order, however few it had heard.

**Fix.** With under three members it could save nothing anyway. So it waits, if three or more of the old signers are missing or it no longer knows who they were, and its 25 s begin when
the third member has come. By then the old council has heard of it and stopped, and its last saves are found.

**Tests.** `an_organiser_that_is_cut_off_and_recovers_the_council_loses_no_save` failed before, and passes on six seeds. `the_last_of_three_members_hosts_again_after_the_order` has the exception.
`a_census_takes_no_import_from_a_member_that_shows_the_founders_chain` could leave just two members, so its liar was no longer asked. It is now checked as it was, and again after a third has joined.

**Cost.** One or two survivors of a larger council host nothing after the order, until a third member joins. `status` says so. A cut that leaves three on each side is [still a known issue](census-forgets.md).

**Tried against it.** On real processes one or two survivors of five waited as `status` said, and went on when a third joined. But the order had said that all was done, and `export` advised to recover the council.
Given again, the order ended the wait, since the only signer of the generation before was the organiser's own node. In the story that lost the same 40 saves. A recovery that never grew now hands on its own list of
the missing, or none. `an_organiser_that_is_cut_off_and_gives_the_order_twice_loses_no_save` failed before. The order now says that it may wait, and `status` names `export --from-folders`, which needs no council.
On real processes the survivor of five now still waits after a second order. `export` from its swarm still gives its general advice.
