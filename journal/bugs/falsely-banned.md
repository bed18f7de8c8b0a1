# A member was told that it was banned, and a banned one that the run had stopped

**Found by** the tester of the page, in a browser, at the start of the round.

**How it showed.** A member whose only running peer was banned said "The organiser has banned this node". A banned node advised
`give-up --all` while the others trained.

**Cause.** A dial fails with `Banned` when the dialling node refuses the other, and that was read the wrong way round. A node that
hears from nobody took that for the run's state.

**Fix.** Only the peer's own answer counts as a ban. A node that is turned away reports that alone, and its page hides the run.

**Test.** `only_the_banned_node_says_that_it_is_banned_and_it_says_nothing_of_the_run`.
