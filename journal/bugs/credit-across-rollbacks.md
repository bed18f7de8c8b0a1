# Undoing a rollback credited work twice

**Found by** the second tester of the operator's tools.

**How it showed.** After a rollback to an early snapshot and then to a later one, the credit was 1.33 times the members' own counts.

**Cause.** Credit shares out the growth of the swarm's count of tokens, and took its leap for work.

**Fix.** Two counts are compared only if no rollback came between them.

**Test.** `undoing_a_rollback_credits_no_work_twice`.

**Cost.** The interval in which a rollback falls earns nobody credit. That is 10 s in a small swarm, and half an hour among 4,000.
