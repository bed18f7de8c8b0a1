# A shard's owner could stall training or frame trainers, and newcomers believed any lender

The cause of each was that nothing checked what a trainer got for a shard, or that it got anything.

| how it showed | fix | test |
| --- | --- | --- |
| An owner that answered no pulls kept its shards for good. | Trainers complain to the shard's leader after a minute, which [moves its shards](../docs/suspects.md#a-shards-owner-must-answer). | `a_shards_owner_that_answers_no_pulls_is_relieved_of_its_shards` |
| Trainers that were sent false weights were named. On three seeds of five, the owner was not named within 2 minutes. | A trainer doesn't train on an answer that has jumped, follows the shard's saves instead, and checks it at once. Checks that were drawn and checks on a doubt charged different offences, so two victims didn't add up. | `trainers_that_a_shards_owner_has_framed_find_it_out` |
| A newcomer trained on a borrowed shard while its owner was away, and lent it on. | It trains on the shard's last save, and lends only what an owner has confirmed. | two of the `a_newcomer_` stories in the `train` crate |

Each fails without its fix. The second no longer has the attacker make accusations, and fails if an honest member is named.
On its own seed and on 3, 4, 10 and 12 the owner is found out in under a minute. Seed 10 has only one victim, and nobody is named on one
member's word, so there the test asks for that victim's accusation.

We accuse nobody of answering no pulls, since an overloaded link looks the same and a name lasts a week.

**Still open: framing through an expert.** One of very few trainers can make an expert's outputs unrelated to its save in 20
steps, so that an honest trainer accuses the owner. Shards are excused what their steps could have done. We worked that out for an
expert: ten steps can move it by its whole size, so the same rule would excuse nearly any answer, and hosts that serve other weights
than they save would go unnamed. `known_bug_a_trainer_that_swings_an_expert_cannot_make_its_owner_seem_to_lie` shows it.

**Cost.** A newcomer waits while a shard has neither an owner nor a save within reach. An honest shard that jumps gets no
gradients from a trainer until that has been saved. An honest owner that is too slow for most trainers gets no shards for an hour.

**Tried against it.** An honest swarm at ten times the rate, then paused, then at the usual rate, doubted no answer and kept its shards'
owners on four seeds, and learned about as much as one that never doubts. A leader that answers no pulls loses its shards like any owner. A run's only
trainer was never heard. Now the owner is asked to hand over after 2 minutes, but is not forced on one member's word
(`the_only_trainer_can_have_a_shard_moved_from_an_owner_that_answers_no_pulls`, which failed before). So in a resting swarm one liar can have shards moved.

**A leader that ignores complaints** is [replaced by its followers](bug-neglected-parts.md).

**Still open: framing without a jump.** Victims that were restarted while the owner lied were named on three seeds of five. They found the
owner out after 2 to 6 minutes. A slow drift makes no jump either. To compare every first answer with the save, a newcomer would have to fetch the
trunk's checkpoints, which takes longer than it takes to be named, so we didn't build that. Comparing samples with other trainers might work, and was not tried.
`known_bug_a_newcomer_doubts_a_first_answer_that_is_unlike_the_shards_save` shows it.
