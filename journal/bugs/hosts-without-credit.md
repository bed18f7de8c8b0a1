# With two trainers, hosts got no credit

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** Five of seven members only hosted, and `contributors.json` listed none of them.

**Cause.** Only trainers see who hosts. A node that has seen under three asks any peers, so that two liars can't be its only
voters, and most of those had seen nothing.

**Fix.** It still does, and then lets the trainers that it has seen place the rows that the swarm's count has, and its table
lacks. They can take no credit away, and give none to themselves.

**Test.** `hosts_get_the_credit_for_all_rows_however_few_train` credited 0% before.
`a_few_witnesses_place_only_the_rows_that_nobody_has_been_given` has the bound.

**Cost.** Up to two more calls in each comparison. A run's only trainer could misplace the new credit for hosting, and gets none
for its own experts.
