# TensorBoard kept what a rollback had undone

**Found by** the tester of mirrors, routers and other things outside, at the start of the round.

**How it showed.** Its Python loader showed all of the rows of `undone.csv`, and its fast loader one.

**The cause.** The first ignores the first restart that it reads. The second forgets a point only for another at or below its step.

**The fix.** When rows are undone, the monitor writes the whole curve to a new event file, and removes its earlier ones. It writes each restart twice.

**Tests.** `rows_follow_the_models_ancestry_whatever_their_counts`.

**The cost.** None.
