# Python trained on during a rollback

Found by a reading of the project's records. Restored parts learned from what ruined ones had computed.

**Cause.** Only [nodes' trainers](gradients-across-a-rollback.md) waited.

**Fix.** From when a host hears of the order, it calls programs' gradients `Busy`. Ten seconds after no host is behind,
or two minutes after the order, it voids their tickets and goes on.

**Test.** `a_restored_part_learns_nothing_from_a_programs_step_that_met_a_ruined_one`.

**Cost.** Once a run has been rolled back, each node refuses programs' gradients for its first ten seconds. A program
that pulls less often than every ten seconds may still run the experts on shared parameters from before, until its next
`step`.
