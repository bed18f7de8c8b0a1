# Joins were late during a rollback

**Found by** [a check on real processes](outside-check-of-witnesses.md), and listed by a reading of the project's records.

**How it showed.** On far links, a newcomer took 11 to 12 s to reach an expert that was going back to a snapshot.

**The cause.** An owner dropped the old weights as soon as it was told, and answered nobody until the new epoch was confirmed.

**The fix.** They answer forward calls until then, as after a handover, and take no gradients. The host tells trainers meanwhile that it has not gone back yet.

**The test.** `newcomers_reach_every_expert_during_a_rollback`.

**The cost.** Both sets of weights are in memory for a few seconds, unless that runs short.
