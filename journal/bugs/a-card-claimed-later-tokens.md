# A model card claimed tokens that its weights never saw

**How it showed.** Just after a rollback, a card claimed 354.9k tokens and that point's loss. Two minutes later the same weights claimed 318.3k.

**Cause.** The card took the last point of the swarm's curve. That is of the model as it is served, which is ahead of the saves, and of any snapshot.

**Fix.** The writer adds up the rows in the experts' checkpoints, and keeps them in its journal for an export that is resumed. The card's
curve stops at that count. A snapshot's card now has its tokens too. The sum is not winsorised, so it believes an owner that has saved a false count.

**Test.** `a_card_claims_no_tokens_and_no_loss_from_beyond_its_weights`, and on a swarm `a_rollback_restores_a_snapshots_weights_and_rate`.
