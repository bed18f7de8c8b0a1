# A swarm that came back from backups wrote over a later export

**Found by** the fourth tester of the operator's tools.

**How it showed.** After the nodes were started from early backups, `export model` took the folder from 2.73 to 8.31 bits a byte, and said nothing.

**Cause.** A running swarm was believed never to be behind its own export, and an export didn't name its run.

**Fix.** An export notes its founding. Only a snapshot or another run replaces later saves. A part that a rollback has taken back to its initial weights is not behind. The tester of this fix found that restored nodes which train soon save their old weights in later epochs, so steps are compared too, unless a rollback has come since the export.

**Test.** `an_early_backup_replaces_no_later_export`, and `fewer_steps_in_a_later_epoch_replace_an_export_only_after_a_later_rollback`.

**Cost.** An earlier release's export names no run, so another run needs another folder until it has passed those versions. So does a run with a part that was given up or reclaimed, until that has as many steps again. A restored swarm that has made up every part's steps replaces the export.

**What a second tester found.** A `--partial` export during a rollback noted that rollback, and so blocked the next export. It now notes none that is unfinished. That has no test in the suite.

**What was left.** A snapshot's export noted no rollback, so any earlier one let a restored swarm replace it. Any earlier rollback also excused parts
that the restored swarm had never saved, and its snapshots replaced anything. There is now one rule: the folder's saves may go only if the run's last
saves have as many steps, or if they were the last saves and a later rollback threw them away. `--force` overrides it. Refusing after every rollback too would have been
simpler, but a scheduled export would then keep the ruined model. An export of an earlier release doesn't say whether it is a snapshot's, so it is taken for one.
The test is `a_restored_swarm_replaces_no_export_that_is_ahead_of_it_whatever_it_was_rolled_back_to`.
