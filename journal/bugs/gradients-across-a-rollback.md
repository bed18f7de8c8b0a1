# Restored parts learned from ruined ones

**Found by** a reading of the journal, the documents, the tests and their history, at the start of the round.

**How it showed.** Parts go back some seconds apart. A step in that time met both kinds, and sent the restored ones gradients that the ruined ones had computed.

**The cause.** A trainer knew nothing of rollbacks.

**The fix.** Each host says which rollback all of its parts have been through. A trainer that hears of a rollback drops its steps after their forward pass, until no host is behind
and it has pulled every shard since. Pausing instead would have left it to hear from hosts only every 20 s.

**Test.** `a_restored_part_learns_nothing_until_the_others_have_gone_back`.

**The cost.** No training while parts go back, for two minutes at most.

**What is left.** After those two minutes a trainer goes on, or one absent part or lying host would stop the run. Hosts [hold Python back](python-during-a-rollback.md).

## Restored biases

**Found by** a simulated story, in which the loss after a rollback was 1.76 bits a byte, and the snapshot's 1.73. We have not repeated that run, but found this cause of such a difference.

The forward calls of dropped steps still counted toward the routing biases, so each restored expert took a step by a ruined gate's choices. A host now counts no demand while it holds programs back
(`steps_that_are_dropped_in_a_rollback_move_no_restored_bias`). So biases stand still until 10 s after the last host has gone back, and for as long when a node starts in a run that has had a rollback.
