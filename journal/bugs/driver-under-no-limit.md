# The graphics driver was under no limit

**Found by** a reading of the project's records.

**How it showed.** The driver runs in child processes, and a node counted only its own memory and processor time.

**Fix.** While the card is open, the node reads its children's use ten times a second. Their time is charged to the same budget as its own. Their memory is in `status`, and if it brings the node within 5% of its
limit, the card is let go until the limit is changed.

**Tests.** `the_time_of_a_driver_counts_as_the_nodes_own` and `the_drivers_memory_counts_and_the_card_is_let_go_when_the_limit_has_no_room_for_it`, which uses Mesa's software driver. No real card was tried.

**Cost.** A node with a tight limit trains on its processor. A driver's size shows only once it has started, so such a node can be over its limit for a second or two, once.
