# After a rollback, the ruined snapshot was marked as the best

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** The organiser took a snapshot of a ruined model, and rolled back to a sound one. Once the loss was back, `snapshots` called the ruined one the best, and the sound one could expire.

**The cause.** The best was the newest snapshot from before the last good score, by their dates alone.

**The fix.** Each snapshot and each score names the last rollback before it, which is its side. With each rollback the organiser signs a note of the snapshot and the side that it goes back to, and all such notes are kept.
So the sides form a tree, and the best snapshot is the newest on the path to the last good score.

We didn't put that origin in the scores, since a side may have none, and would then break the path.

**Tests.** `the_curve_and_the_best_snapshot_follow_a_rollback_and_its_undoing`.

**The cost.** About 100 bytes of orders for each rollback, and version 4 of the file of scores.

**What is left.** A path is followed through 16 rollbacks. What is older, or was scored by an earlier release, goes by its date.
