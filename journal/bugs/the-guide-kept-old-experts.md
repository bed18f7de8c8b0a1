# A model that was kept as the Python guide said had old experts

**Found by** the fourth tester of clients.

**How it showed.** On one node every expert had its initial weights: 4.7 bits a byte, for 2.5 in the swarm. On four, half lacked their last 30 steps.

**Cause.** A download is of the last save, and the guide never said to wait for it.

**Fix.** The guide's recipe waits until each save has the step that is served, and raises if it never does.

**Test.** `test_a_kept_expert_is_the_one_that_is_served_or_none` runs the guide's code.

**Cost.** A program that follows the old recipe still gets the last saves. `expert_weights` can't wait by itself, since callers use it while they train.
