# One member had honest members named for a week

**How it showed.** Trainers whom a shard's owner had sent false weights were still named half an hour after its ban. And a
trainer that pushed unused embeddings to zero had their honest owner named for false saves.

**Causes.** Every charge lasted a week, though one for false gradients is weak evidence. A spot check's measure is
relative, so near zero any step made weights look unrelated to their save.

**Fix.** A charge of false gradients lapses after 20 minutes. A spot check ignores a difference that is small beside the
initial weights, or that a shard's steps between the two versions could have made.

**Not covered.** For an expert only the first of those applies, so one of very few trainers could still swing it.

**Tests.** `trainers_that_a_shards_owner_has_framed_are_not_left_named_once_it_is_banned` and
`one_trainer_cannot_have_an_honest_owner_named_for_false_saves`.

**Cost.** A trainer that does lie is heard again every 20 minutes, until it is accused anew. An accuser whose calendar is 20
minutes out is not heard on that charge. An owner may serve what differs from its save by up to 128 steps unnoticed.
