# A kept model chose other experts

Found by a tester of the Python client, who trained the example on a grid of 16 by 16.

## The guide's formula

It sent 13 to 51% of tokens to other experts than the swarm did.

**Cause.** It ranked all experts, and the swarm keeps `4·top_k` prefixes at each axis. With learned biases the two are far apart.

**Fix.** The guide gives the beam search. An exact search in the swarm would have changed what every saved model computes.

**Test.** `test_the_formula_for_a_kept_model_is_the_beam_search` runs the guide's own lines.

## The trainer's connection

Under `no_grad` it sent 11 to 30% of tokens to other experts than a new connection did, for good.

**Cause.** It applied its [discount of a bias](export-routing.md), which is in no save and drains only by training.

**Fix.** A program's calls without gradients go by the published biases.

**Test.** `test_without_gradients_a_trainer_chooses_as_a_new_connection_does`.

**Cost.** A host that publishes a false bias draws those calls, as it already drew a new connection's. Training still
discounts, so its choices may differ from the kept model's.
