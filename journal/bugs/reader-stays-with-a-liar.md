# A reader stayed with a deposed liar

**How it showed.** The simulator's new export at the end of seed 4100040 failed for three minutes, until the seed gave up: "no
other voter bears out what its council's leader says". The liar had been deposed before that, and the council was saving.

**Cause.** A reader looked for another leader only if its own didn't answer. A deposed liar goes on answering, and no leader polls
a pure client. So it refused every answer, rightly, and asked the same node again.

**Fix.** When a leader's answer is disputed, or below a save that the reader has seen, or makes it wait, the reader also asks the
DHT and another replica who leads.

**Test.** `a_reader_that_has_met_a_lying_leader_finds_its_successor` failed with `Outdated` before. The seed now passes.

**Cost.** A lookup and two small calls for each such answer. A reader that waits for a part's next save asks again only when that
search has ended, which takes up to 5 s if a member is silent.

**Tried against it.** Seed 5000373 had the same failure with no liar. A council was recovered on the node that the reader knew as its
leader. The reader refused saves of a generation that it had not heard of, and that refusal alone made it look for nobody. It now
does. The test is `a_reader_follows_a_council_that_is_recovered_on_its_old_leader`.
