# The curve kept points that a rollback had undone, and lost those that one had restored

**Found by** the tester of hosts, trainers and progress, and by the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** After a rollback of a run that was not paused, the first undone point stayed in `status` and `progress.csv`. After a rollback was undone, at most one of the model's ten points was left.

**The cause.** A point counted as undone if a later one had fewer tokens.

**The fix.** The curve is [the path to the present side](ruined-snapshot-marked-best.md). The monitor notes where each side begins in `rollbacks.json`, since its rows outlast the swarm's scores.

**Tests.** `the_curve_and_the_best_snapshot_follow_a_rollback_and_its_undoing`, `rows_follow_the_models_ancestry_whatever_their_counts`.

**The cost.** One more file in the monitor's folder.
