# A shard's owner could stall training or frame trainers, and newcomers believed any lender

The cause of each was that nothing checked what a trainer got for a shard, or that it got anything.

| how it showed | fix | test |
| --- | --- | --- |
| An owner that answered no pulls kept its shards for good. | Trainers complain to the shard's leader after a minute, which [moves its shards](../../docs/internals/suspects.md#a-shards-owner-must-answer). | `a_shards_owner_that_answers_no_pulls_is_relieved_of_its_shards` |
| Trainers that were sent false weights were named. On three seeds of five, the owner was not named within 2 minutes. | A trainer doesn't train on an answer that has jumped, follows the shard's saves instead, and checks it at once. Checks that were drawn and checks on a doubt charged different offences, so two victims didn't add up. | `trainers_that_a_shards_owner_has_framed_find_it_out` |
| A newcomer trained on a borrowed shard while its owner was away, and lent it on. | It trains on the shard's last save, and lends only what an owner has confirmed. | two of the `a_newcomer_` stories in the `train` crate |

Each fails without its fix. The second no longer has the attacker make accusations, and fails if an honest member is named.
On its own seed and on 3, 4, 10 and 12 the owner is found out in under a minute. Seed 10 has only one victim, and nobody is named on one
member's word, so there the test asks for that victim's accusation.

We accuse nobody of answering no pulls, since an overloaded link looks the same and a name lasts a week.

**Cost.** A newcomer waits while a shard has neither an owner nor a save within reach, [unless a member lends it with its owner's signature](#a-copy-that-its-owner-has-signed). An honest shard that jumps gets no
gradients from a trainer until that has been saved. An honest owner that is too slow for most trainers gets no shards for an hour.

**Tried against it.** An honest swarm at ten times the rate, then paused, then at the usual rate, doubted no answer and kept its shards'
owners on four seeds, and learned about as much as one that never doubts. A leader that answers no pulls loses its shards like any owner. A run's only
trainer was never heard. Now the owner is asked to hand over after 2 minutes, but is not forced on one member's word
(`the_only_trainer_can_have_a_shard_moved_from_an_owner_that_answers_no_pulls`, which failed before). So in a resting swarm one liar can have shards moved.

**A leader that ignores complaints** is [replaced by its followers](neglected-parts.md).

## Framing without a jump

**How it showed.** Victims that were restarted while the owner lied were named on three seeds of five. In seed 5100048, two trainers were named that had *not* been lied to.

**The cause.** An answer was compared only with the one before it, so a first answer, a slow drift, a new epoch and a gap in the versions all passed. In that seed a crowd
joined, and four of its members were sent negated weights from their first pull. The others' gradients then opposed theirs, and the model went to 5.01 bits.

**The fix.** Every answer is compared with a secret sample of a *reference*, which the owner can't vary from trainer to trainer: the shard's save, or for a first answer another member's
copy. One that is further from it than 0.9 of its size is not trained on. That is 1.5 while the save has under 16 steps. The reference is renewed once answers have moved by 0.5.
A trainer whose shard has been rolled back far waits for its save, and one in doubt takes the save whatever version the owner had claimed.

**Tests.** `trainers_that_are_sent_false_weights_from_their_first_pull_are_not_accused`, in which three were named without the fix,
`a_newcomer_doubts_a_first_answer_that_is_unlike_the_shards_save` and `an_owner_cannot_turn_a_shard_round_slowly_or_by_skipping_versions`. Seed 5100048 now names the owner and
nobody else, and ends at 1.55 bits. The simulator no longer excuses the naming of a victim. Ten rollbacks in six minutes got nobody accused (`rollback_after_rollback_gets_nobody_accused`).

**Cost.** A newcomer fetches the save of each shard that has moved and that it didn't borrow, so up to twice the trunk. Renewals take up to 10 KB/s, and a question to a council every 5 s.
An honest shard that outruns them gets no gradient from that trainer until its save has come. If a save doesn't come in 20 s, as without a council, first answers are believed and compared later.
In the simulator, a calm `home` of 12 nodes and 64 experts ended after 150 s at 2.13 bits and 17,146 useful tokens/s, against 2.12 and 17,143. None of this was run at `loom`'s size.

**Still open: lies that stay near the save.** We tried weights scaled by 0.2 and 0.5, shifted, with noise added, and with every sixth or seventh negated. In twelve runs of four minutes each, one victim was accused,
and the liar's own word would have named it. A tighter bound only moves the line: honest shards have been seen 0.5 from their saves, and an owner can serve each trainer other versions, so comparing hashes doesn't help.
Nor can hosts spare the victims, since a trainer that lies can send just what a victim would. `known_bug_a_newcomer_doubts_a_shard_of_which_a_seventh_is_false` shows it.
For the same reason one version can still name two sets of weights: a caller could know that only by asking all the others before each answer.
For an expert even that can't tell, since callers send different inputs, and only the owner has the weights of a version that is not saved.

We tried a bound of 0.6. It caught the seventh, and three stories of honest swarms passed. But a twelfth that is negated is 0.58 away, and honest shards reach 0.5, so we didn't keep it.

## While nothing is saved

**Tried against it.** The comparison took for granted that saves keep coming. We left two members of three, at ten times the rate. Within two minutes the trainers doubted honest shards, and went back to their old saves.
Their loss rose from 1.2 bits to 3.0. They also complained, so the shards were handed over without their unsaved steps, again and again. Without a council's majority, a shard stopped learning for as long as that lasted.
At the usual rate neither happened in ten minutes, but nothing keeps a shard near its save for ever.

Now, when no save can be had, or the leaders say that the members are too few to save, a trainer's reference follows its own copy, twice a minute at most. An answer that jumps is doubted for up to a minute, and then believed as a newcomer's first would be.
At first it stayed doubted, and on story seed 4 a small honest shard stood still.
`honest_shards_are_trained_while_the_members_are_too_few_to_save` and `honest_shards_are_trained_while_their_council_has_no_majority` fail without that. In the first story the loss now stays near 1.3.
The price is that an owner can then turn a shard round within a minute, since an honest shard moves in the same way (`known_bug_an_owner_cannot_turn_a_shard_round_slowly_while_no_save_can_be_had`).
An owner that merely stops saving gains nothing by it: its last save can still be had.

An owner that kept sending a trainer the same old weights was never compared with a newer save. While no shard has moved, a trainer now fetches one save a minute, in turn
(`a_trainer_doubts_a_shard_that_stands_still_while_its_saves_move_away`, which fails without it). That costs a council one more question a minute for each trainer, and with hundreds of shards a round takes hours.

With 39 shards on links of 10 Mbps, at ten times the rate, renewals fell behind, and each trainer doubted about one answer in each step. Every shard still learned, through a trainer's restart and a rollback, and nobody was accused.
Those shards were small enough to travel whole. Nothing was run at `loom`'s size.

Of 30 new seeds with a liar, 9 of them with `frame`, none named an honest member. Seed 7310012 failed, before these changes too: a patient wrecker took its own expert past the largest number that a checkpoint holds,
and so could save no more. Such a part [is now given back](damaged-for-good.md).

## When it is the save that lies

A patient wrecker serves true weights and saves false ones. Trainers doubted the answers and trained on the saves, so that an honest one was accused of false gradients:
`an_owner_that_creeps_away_from_what_it_serves_is_named_and_a_ban_and_a_rollback_undo_it` failed in two runs of eight. A trainer in doubt now keeps its own copy if the saves have gone far from that too,
and believes the owner again once it serves what it saves (`a_trainer_keeps_its_copy_if_it_is_the_saves_that_turn_round`). The story then passed on seeds 1 to 7.
A newcomer has no copy, and can't tell which of the two is false. It takes the save, as the owner's heir will (`known_bug_a_newcomer_does_not_train_on_a_false_save`).
To take the answer would let an owner frame it, and to take neither would let any owner keep all newcomers from training.

We built the rule that takes neither. Ten stories with whole nodes passed, since there the liar is named and its shard moves. But `a_newcomer_doubts_a_first_answer_that_is_unlike_the_shards_save` failed: with 18 shards of 19, the newcomer had not
begun after two minutes. By reading, an honest shard that has outrun its save would keep newcomers out in the same way, while they complain of its owner, who can lose unsaved work by that. So we left it out.
A newcomer sees the same two sets of weights whichever of them is false, so a rule that ever takes one takes the false one in one of the two cases.

## A copy on which two members agree

**How it showed.** While all of a shard's holders were away, a trainer that was new or had restarted could not train, though the others went on with their copies. The outside check's story `absent_shard` failed for that.

**Decision.** Once the save has been asked for in vain, a newcomer trains on a borrowed copy if the previous loan came from another member and is like it. It lends that copy to nobody, and gives it up when the owner answers.
`absent_shard` then held, and its test failed without the rule. [Signatures](#a-copy-that-its-owner-has-signed) have since replaced it.

| option | result |
| --- | --- |
| Wait for a holder | No step in the test's 90 s. |
| Believe one lender | That is the bug at the top of this page. |
| Require two equal hashes | Not built. Honest trainers last pulled at different versions. |
| Compare a secret sample of about 2,000 weights ("Train on a shard's copy on which two members agree") | One lender made 8 weights of a true copy 1,000 times as large, and the two copies still counted as alike. Each loan draws a new sample, so a liar can try until one misses. |
| **Compare all the weights, 1,024 at a time** | That copy is refused (`a_lender_cannot_hide_a_few_enormous_weights_in_a_true_copy`). The newcomer keeps one more copy of the shard meanwhile. |

## A copy that its owner has signed

**How it showed.** A reading of the project's records found four faults in that rule. Two lenders could give a newcomer any weights, and one could move each stretch by half its size. A newcomer waited for good if only one trainer
had the shard, and for minutes if three of forty members had it.

**Cause.** Nothing tied a copy to its owner, so a newcomer could only compare loans, which it sought from one peer at a time.

**Fix.** An owner signs the versions and hashes in each reply to a pull. A newcomer that can't get the save asks 32 peers at once for that signature and the owner's certificate, and borrows a copy with that very hash.
Any past owner can sign anything for its own epoch. So it takes only the latest epoch that a peer can prove, and none before that of the council's last save. The comparison of two loans is deleted.

**Tests.** These were expected failures: `two_lenders_together_cannot_give_a_newcomer_a_false_shard`, `a_newcomer_trains_though_only_one_trainer_has_an_absent_shard`,
`a_loan_whose_weights_are_all_a_third_too_large_does_not_pass_for_the_true_one` and `a_restarted_trainer_soon_finds_two_of_the_few_members_that_have_an_absent_shard`. Where one true and one false loan used to mean waiting, the
newcomer now trains, so those cases have only liars, who show true signatures.

**Cost.** A signature and 64 bytes for each reply to a pull. A newcomer waits if an heir has saved and vanished before any trainer pulled from it.

**A past owner as the lender.** If no council answered and none of the 32 had a later copy, an earlier owner could sign any weights for its own epoch and lend them. The lender must now be another member than the signer.
In `a_shards_earlier_owner_cannot_lend_a_newcomer_false_weights` the newcomer made 101 steps on them before. The cost is that a newcomer waits for the save if only the past owner has a copy.

**What is left.** A past owner with an accomplice sends just what an honest owner and trainer would if that epoch were the last. The hash has 64 bits.

## What no signature can do

A signature shows who said something, and not that it is true. Take one run in which a liar serves weights A to one trainer and B to another as one version, and two runs with an honest owner, whose gradients led to A in one and to B in the other.
Until the trainers hear from each other, each gets the very packets of one honest run, where it must use the answer. So only a quorum's signature on each version could keep a version from naming two sets of weights, and training would then stop with its council.
Even so the liar could give each trainer versions of its own, since only it knows which gradients it has had. For that reason we did not build a comparison of signed hashes between trainers. Only replaying an owner's steps would tell.
## Framing through an expert

One of very few trainers can make an expert's outputs unrelated to its save in 20 steps, so that an honest trainer accused the owner. Excusing what so many steps could have done
would excuse any answer. So a trainer now keeps its answers during the 45 s before its second look, and compares the one whose version is nearest to the save. If that is
over two steps away it looks again, up to six times in all. An owner that never serves a version near one that it saves is then accused as before, so a swing that went on for all those looks, with no near answer, still framed it.
It did so on four seeds of four, at ten times the rate, to trainers that call an expert about once a minute and never just after a save. At the usual rate, with one trainer, it got no further than the third look.

So from the third look on, a trainer calls the expert itself, about once in three of its steps and at most five times a second. One of those answers is then near the save.
`a_swing_through_all_six_looks_gets_no_owner_accused` was an expected failure, fails without those calls, and passes with them. They cost up to 225 calls of eight rows in a look.
An owner can tell them from training's, and answer them truly. So they never bear out a large expert, and a liar that does so escapes only the accusation, as it could before by saving no more.

`a_member_that_swings_experts_about_gets_none_of_their_owners_accused` failed without it. `the_steps_that_count_as_near_cannot_swing_an_expert` holds the two steps.
It costs up to three more minutes before such an owner is accused.

**A swing with no liar.** Before the second look took the answer nearest to the save, `an_honest_swarm_keeps_its_shards_owners_through_the_highest_rate_and_a_pause` failed on one seed. At ten times the rate,
two honest trainers named an honest owner for false saves, and its shard moved. Its saves were 18 s apart, and its expert moved fast. With that look the story passes on six seeds, though they are not the same draws. Someone else ran it on twelve more, and it passed on all.

## Four more rules, of which one was kept

| rule | result |
| --- | --- |
| **Doubt an answer that has a save's version and another hash.** | Kept, since it can't wrong an honest owner (`a_newcomer_doubts_a_shard_of_which_a_seventh_is_false_under_the_version_of_its_save`). A liar escapes it by naming a later version, as in the expected failure. |
| While no save can be had, doubt an answer that has turned against the last one. | It stopped the slow turn. But at ten times the rate an honest shard's cosine with its save fell to -0.03, and it learned no more: `honest_shards_are_trained_while_the_members_are_too_few_to_save` failed. |
| A newcomer takes no save that the owner's answer is far from. | It no longer trained on a false save, and never began beside false answers. |
| Every client refuses a shard that has jumped from its copy, so that no caller computes with a version's second set of weights. | In `known_bug_a_lying_owner_cannot_serve_other_weights_than_its_version_names` six forks were still seen, and 25 when the liar only scaled the weights by 0.8. Trainers no longer saw the lie, so `trainers_that_a_shards_owner_has_framed_find_it_out` failed. |
