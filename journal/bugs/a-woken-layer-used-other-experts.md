# A layer that had slept gave its tokens to other experts

**Found by** the fourth tester of clients.

**How it showed.** On home links, after a sleep of 40 s, the first batch that raised nothing had other outputs for 44 to 64 of its
64 tokens, though every host ran.

**Cause.** The list of live experts lapses in a sleep and fills host by host. Only an empty list raised.

**Fix.** For ten seconds after a sleep or an outage, a layer raises `Unavailable` unless it has heard of all its experts.

**Test.** `test_a_layer_that_wakes_gives_no_token_to_another_expert`.

**Cost.** Those ten seconds, if an expert really is down. A host that takes longer to answer is taken for dead, as at any other time.
