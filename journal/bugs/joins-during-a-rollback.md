# Joins were late during a rollback

**Found by** [a check on real processes](../outside-check-of-witnesses.md), and listed by a reading of the project's records.

**How it showed.** On far links, a newcomer took 11 to 12 s to reach an expert that was going back to a snapshot.

**The cause.** An owner dropped the old weights as soon as it was told, and answered nobody until the new epoch was confirmed.

**The fix.** They answer forward calls until then, as after a handover, and take no gradients. The host tells trainers meanwhile that it has not gone back yet.

**The test.** `newcomers_reach_every_expert_during_a_rollback`.

**The cost.** Both sets of weights are in memory for a few seconds, unless that runs short.

## A program's calls still failed

A tester of that fix saw 166 forward passes raise `Moved` or `Unavailable` in three rollbacks. The owners did answer, but in a new epoch, for which the client had no certificate. It refused the answer, and left
the part out for 2 s. It also left a part out while the listing and the certificate were of different epochs.

A program's client now asks for the certificate within the call, and keeps to an owner that is still the newest claimant. A node's trainer drops such answers as before, since its gradients are held back then anyway.
The test on home links failed before. The cost is a second round trip in the first call of each new epoch.

**What stays open.** On far links that round trip can outlast the call, which then ends as `Moved`. In 3 seeds of 40, a call failed or an expert was left out once or twice in three rollbacks. Sending the question every 300 ms
didn't help: 8 seeds of 80 failed. Not tried: the call could name the epochs that the client has proven, so that the host sends any newer certificate with its answer.
`known_bug_a_programs_forward_calls_are_answered_all_through_a_rollback` shows it. `few_of_a_programs_forward_calls_fail_in_a_rollback_on_home_links` bounds it, and on steady links none may fail.
