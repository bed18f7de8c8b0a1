# A node that went to rest answered nothing while a mirror was silent

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** `status` hung for 53 s after `pause`.

**Cause.** The supervisor's thread joined the node's, which waited for every blocking job.

**Fix.** A life frees its port at once. Its last jobs are awaited only before the next life or a removal, and without blocking.

**Test.** `a_life_frees_its_port_without_waiting_for_a_job_that_hangs`. In the first case the slowest `status` now takes under 0.1
s.
