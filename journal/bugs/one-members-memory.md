# A save that one member remembers

One member's word can't make a checkpoint a part's save, and can't be ruled out either. A review erred one way, and a census the other.

## A review didn't wait for it

**How it showed.** Every replica but a learner went back, and the other holders of a part's last save were away. After a minute the
part went on from an older save. A voter that came back just after the election was ignored in the same way.

**Cause.** A review dropped whatever had only one signature.

**Fix.** The part waits until the holders that the member names have answered, `status` names them, and `order give-up` ends the wait.
A holder also tells a review of the later saves that it has heard of in audits. To keep most liars from using this, the member must be
a replica, or the part's owner or holder.

**Tests.** `a_part_waits_for_a_save_that_only_a_learner_or_a_late_voter_remembers` and
`the_organiser_can_give_up_a_save_that_only_a_learner_remembers_and_it_is_kept_when_it_turns_up` failed before.

**Cost.** A replica that lies, and names a member that really is away, makes parts wait for that member or for `order give-up`. They then
go on from their true saves. That is `known_bug_a_replicas_false_memory_of_a_save_on_an_absent_member_holds_up_no_review`, and is the
lesser harm.

**Tried against it.** The wait for a liar stays, since [no evidence that a replica keeps](#what-is-left) tells it from an honest one. But nobody
could tell whom to blame, and a ban changed nothing. `status` now names the witness, and a review forgets what only banned members have said:
`a_replica_whose_false_memory_holds_up_a_review_is_named_and_its_ban_ends_the_wait_with_nothing_given_up` failed before.

At first the absent holder had to be on record. Then we waited for newer ones too, if a second member knew of any later copy on a newcomer:
`a_part_waits_for_a_remembered_save_on_members_that_are_newer_than_the_record` failed before. A leader that takes a review over heeds any member, since the
other parts have gone on by then, and a liar can use that for the parts that are still open.

That still passed over a true save if the witness alone knew of newcomers. So a review now waits for any holder, and also heeds a witness that a later chain names
as a replica, or that knows a later checkpoint of the part for which two have signed: `a_review_waits_for_a_remembered_save_whose_holders_are_newer_than_the_record`.
**That has a price.** A lying replica no longer needs a member that is really away, so a test that passed is now
`known_bug_a_review_waits_for_no_holder_that_a_learner_makes_up`. The two cases send the same bytes, so no rule passes both. We chose the wait, which names the liar
and which its ban ends, over a save that is passed over with honest members only. The test of that ban now has both kinds of holder.

A save with fewer steps than the recorded one, after a leap and on newcomers alone, was taken for a second council's. It is now adopted if two old members bear out
another part's later save after the same leap: `a_save_with_fewer_steps_is_taken_from_newcomers_if_old_members_have_saved_after_the_same_leap` fails without that.
It is also adopted from two members that have followed only the present chain, since they were in no second council:
`a_review_passes_over_no_save_after_a_give_up_and_a_leap_of_which_only_newcomers_know` fails without that. It costs a byte for each checkpoint that a member tells of.
Newcomers that have left a second council, or seen a sole voter restart, can't say so. A wait could end only in `give-up`, with the same result:
`known_bug_a_review_passes_over_no_save_after_a_leap_of_which_only_newcomers_know`.

**A wait, tried.** A part waited for any such save that two had signed for, or in a second version only if the founder was not among them. The second passes that test, which asks only that the part
not go on. But the holders have already answered, so nothing that could come would end the wait, except `give-up`, after which the part goes on from the same save as now. And two tests failed, in which just such copies
are a second council's and the part must go on: `a_save_with_fewer_steps_is_taken_from_two_newcomers_that_have_been_in_no_second_council` and the one of the same leap. In stories of a blackout during a merge, neither version
ever waited. We undid it, since it saves nothing. It would take a new order, by which the organiser chooses the other save.

The order that ends such a wait had [two bugs of its own](give-up-in-a-review.md).

## A review adopted a save that no disk had

**How it showed.** With two of eight other seeds, `voters_that_return_with_the_forgotten_entries_catch_up_and_vote` ended with parts that waited.

**Cause.** Two replicas remembered a save, and all its holders had gone back. Such a part may fall back only to the recorded save, but the search found a newer checkpoint.

**Fix.** If every holder has answered without it, the review reports the loss, and goes on from the newest that exists. Test:
`a_part_whose_last_save_is_only_remembered_reports_the_loss_and_goes_on_from_the_newest_that_exists`, which fails without that. The eight seeds pass.

## A census waited for a false one, and then believed it

**How it showed.** In the simulator's seed 992355, a lying leader forged a save of a part that it owned, in its own log alone. After `order recover` it
remembered that, and the part waited for good.

**Fix.** A census passes over a save that only one member remembers, if every holder that it names has answered without it, and two of those still have
older copies. They can't have dropped it for a later save, or those would have gone too. The seed passes now. Test:
`a_census_waits_for_no_save_that_one_member_remembers_and_all_its_holders_lack`.

The trace showed a worse bug. While a part waits, the false save is on record, so the true holders hear of it in their audits, and told the next search.
That made three witnesses, so the false save was believed, with the liar as its holder. A memory that names no holder now makes a part wait,
but bears nothing out. Test: `a_false_memory_gains_no_witnesses_by_being_waited_for`. Both tests fail without their fixes.

## What is left

A liar that names absent holders says just what an honest voter would that alone had the last commit. Only a second member's signature could tell
them apart, and neither a Raft snapshot nor an audit carries one. To ignore memories that lack it would lose saves with honest members only.
So the part waits: `known_bug_a_false_memory_of_a_save_on_absent_holders_holds_up_no_census`.

We tried wanting a second witness, in both. The census then ignored the liar, but in `a_census_waits_for_a_save_that_only_one_voter_remembers` a part went on from an older copy. So
did one in the review of `a_part_waits_for_a_save_that_only_a_learner_or_a_late_voter_remembers`. We undid it. To keep each owner's signature in the council's state would tell
most lies apart, but not an owner's own, nor a memory from an audit or from an older folder, which a liar could always claim to have.

**Tried against it.** We looked for evidence that a true witness already has, and found none that it has always. The owner signs each save with its holders, but a replica drops that
entry when it compacts its log, and one that was sent a whole state never had it. The chain shows only a change of replicas. A holder's own signature is nothing in an open run, where the liar
makes the holder's key. And whatever an honest witness may lack, a liar may leave out. So each save would need a signature of its own, kept in the council's state with its owner's
certificate. That changes the formats of both. To wait only for voters' memories would pass the liar's test, by passing over a learner's true save again.

## Signed memories: an attempt that failed

Each node kept the owners' signed commands from its log. A census, a review and an audit then heeded a memory only if its witness showed such a command, signed by another member.
All four liars' tests passed, and so did seven stories of an honest witness. But `a_loss_is_reported_after_a_recovery_although_only_one_member_remembers_the_save` failed: with honest members only, confirmed
saves were lost in silence. We undid it. Keeping the signatures in the council's state, or the holders' too, would not mend the rule, for two reasons.

- **The witness can be the owner.** Holders sign before the commit, so an owner has every signature of a save whether or not it asks for one: `an_owner_can_have_all_the_signatures_of_a_save_that_never_was`.
  A rule that heeds those heeds a lying owner. One that doesn't passes over an honest owner that alone remembers its save.
- **An older release's folder has no signatures,** once its log has been compacted. Any member can write such a folder with any save in it, so there the liar and the honest voter show the same bytes, and no rule at all tells them apart.

Signatures of the commit itself could tell them apart in a run that no older release has touched. That means signing Raft's entries and its answers, which we didn't reach.
