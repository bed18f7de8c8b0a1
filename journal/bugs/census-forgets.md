# What `order recover` forgot, or waited for in vain

These showed in the guides' own list of limits and in the check from outside, and have separate causes. The cost of the first
fix is that a part now waits, for its holders or for `order give-up`, where it used to go on from an older copy. The others only
add to what members tell a census.

**An older copy.** A holder keeps an old copy just when the later save's holders are away, and a census took it for the
last if no replica remembered better. The holder had been told of the later save in every audit. It now tells the census,
and the part waits. Test: `a_census_waits_for_a_save_of_which_the_holder_of_an_older_copy_has_heard`.

If that holder has just started from an old disk, nothing that runs has heard of the later save. That looks exactly like
the last save's only surviving holder, whom `a_census_believes_the_only_surviving_holder_whether_or_not_it_was_the_owner`
requires a census to believe. We tried waiting for a second holder wherever no voter remembers the save, and undid it. The part then waited in both stories, and in the expected
failure it still did when one true holder had returned. Two holders with old disks would defeat that rule as well, and nothing that runs knows whom else to wait for. So it stays, as a known issue: the later save is kept and reported when it turns up.

**Saves across a partition.** A council that is only cut off goes on confirming saves after the order. It has a majority
and three holders, and no message can reach it, so it could be stopped only by making every save wait for the organiser.
Those saves are kept and reported as lost when the two meet, as before. Nor can the new council wait until the old one has stopped, since
the order is for voters that will never answer. `known_bug_a_council_that_is_cut_off_confirms_no_save_after_it_is_recovered` shows it.

We tried a rule for the old council: that it confirms nothing while most of the holders on its record are away. That test then passed. But with ten more members on the old side, saves went on as before
(`known_bug_a_council_that_is_cut_off_with_most_members_confirms_no_save_after_it_is_recovered`). And five voters that outlive most of their members saved nothing, and repaired no part that was down to one copy
(`saving_goes_on_when_most_members_die_at_once_but_five_voters_do_not` failed). Those five hear just what the five that are cut off do, so no rule passes both tests, and we undid it. The order can't check more either: its side hears
the same whether the others are dead or cut off. What can be mended is the likeliest case, in which [the organiser is cut off alone](recovered-alone.md).

**Earlier losses.** The new council forgot the warnings. Members now tell the census of them, and it takes two members'
word. Test: `a_council_that_is_founded_anew_goes_on_warning_of_earlier_losses`.

**A founder lost as the only voter.** After the order, every part waited for a copy that had never been made. If the
first council never had another voter, the run has no import, and every member that its last certificate names has
answered, a part of which nobody knows anything now begins from its initial weights. Test:
`one_order_revives_a_run_whose_founder_was_lost_as_the_only_voter_before_anything_was_saved`. The order itself is still
needed, since the others can't tell a dead founder from one that is cut off.

**Four voters destroyed, and a fifth restarted.** A review doesn't make it safe for these five to elect. They can't tell
this from a partition in which the fifth has one old disk, and has forgotten that it helped the other four to promote
new voters. That council would be saving on its side, with its own holders, so a review would find nothing, both would
confirm saves, and one side's would be lost. That is a loss within the bound of two forgetful voters, where now there is
only a wait, which `status` explains and `order recover` ends. Four restarted voters of five, as in seed 984030, are the
same case. `known_bug_saving_goes_on_when_four_voters_are_destroyed_and_a_fifth_restarts` shows the wait.

Seeds 983129 and 984030 now pass, though perhaps only by taking another course.

**Tried against it.** In seed 992355 a lying leader's audits tell every holder of a save that it has made up, just before
the council is lost. The holders told the census, and most parts then waited for good. A holder now believes in a later
save only when a second replica has one too, which costs a call in some audits. Test:
`a_census_waits_for_no_save_that_the_last_leader_made_up`.

The seed then showed another bug. An heir had the liar's signature for a start from nothing, and was still asking for a
second when the council was founded anew on the liar. It took the new chain, in which that signer counts alone, and began the
epoch, though with no lease to serve it. A chain must now be of the epoch's own generation. The test
`an_heir_completes_no_certificate_with_the_chain_of_a_council_that_is_founded_anew_on_its_leader` fails without that rule.

Its last failure was [a save that only the liar remembered](one-members-memory.md).
