# Orders that were reported as given were lost

**How it showed.** An order was "handed to 1 member", a node that was cut off. Another was confirmed and then displaced
by one whose clock had been ahead. A replacement of the key through a stale node lifted a ban, and so did one with over
4,096 issuers.

**Cause.** A guest believed the peers that it knew in its first moment, and counted a push as a confirmation. The orders
that a new key takes over were cut at the bound.

**Fix.** [`ordering.rs`](../../crates/node/node/src/ordering.rs) asks members whether the order stands with them, and wants
three. Each says whether it has ever known others, so only a founder that nobody has joined can confirm alone; two will do
after 15 s. A displaced order is stamped again. Commands that build on earlier orders first catch up in the same way. The
bound is 8,192, and past it the replacement is refused. One issuer for all the organiser's invites would have been
shorter, but its key would be stolen with the organiser's.

**Tests.** `an_order_that_members_confirm_is_obeyed_though_the_clock_has_gone_back`,
`a_ban_outlasts_a_replacement_of_the_key_through_a_node_that_missed_it`,
`an_order_that_only_a_node_out_of_touch_has_taken_is_no_success` and `a_new_key_takes_over_every_ban_and_issuer_or_none`.
The two reproductions on real processes pass now.

**A second fix.** Two or more members that were cut off together still confirmed an order. Now the command also wants an answer from
most of the members that they have known, counted up to 64, or else from a council's log. The second is for a swarm that
has shrunk. Without either it fails, and says that those in touch obey. `an_order_that_only_two_members_out_of_touch_have_taken_is_no_success`
failed before, and `an_order_is_a_success_in_a_swarm_that_has_shrunk_but_not_among_four_that_have_lost_eight` has both sides.
A side of over 32 members, or one with a council's majority, counts as the run. It costs up to 64 small calls, and 15 s when it fails.

**Cost.** One more round trip, and 15 s in a swarm that has shrunk to two. The last member of a swarm obeys an order, but
the command reports failure, and `extend`, `add-data` and `replace-key` wait for a second member.

**Tried against it,** on five real nodes of which three were killed. `status` warned after 30 s, which is a lease. `order ban` then failed after 30 s and said
that those in touch obey, `order recover` succeeded, and so did the next ban. Recoveries, snapshots, rollbacks and give-ups don't make this check.
A large side that is cut off is no wrong success, since over 32 members then have the order. An invite that was printed after the founder had left led
nowhere with c864952, and now leads to the remaining member.
