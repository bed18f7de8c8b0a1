# First weights that can copy

**Decision.** A new `nemotron_h` of words starts with induction heads that are wired from the seed. In a toy with the nodes' own
optimizer, codecs and delays, the loss after 20 steps was 4.84 nats a token with them and 5.56 without.
