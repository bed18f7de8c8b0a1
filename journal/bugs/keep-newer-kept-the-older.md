# `order recover --keep-newer` kept the older half

**Found by** the tester of the fixes to councils.

**How it showed.** After a split, the order was given beside a node of the older half. It succeeded, and the council went on from the older half's saves.

**Cause.** It first tries a plain recovery, which only the newer half refuses.

**Fix.** It is refused unless the local node says that it is in the newer half.

**Test.** `the_newer_half_is_kept_only_through_a_node_that_is_in_it`, which has no split.

**Cost.** Only those nodes of the newer half that have met the older one take the order.
