# No order could be given beside a banned node

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** With the organiser's own node banned, `unban` failed with "too few members".

**Cause.** The command knew only the local node, took the ban from it, and then refused it.

**Fix.** Beside a banned node it also has the members that the node remembers, and a guest whose first member is banned dials the
others.

**Test.** `orders_are_given_beside_a_node_that_is_banned`.

**Cost.** One more request to the local node.
