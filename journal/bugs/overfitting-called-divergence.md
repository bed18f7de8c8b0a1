# A run that overfits was stopped as diverged

**Found by** a reading of the project's records.

**How it showed.** Five readings of a held-out loss a quarter above its best stopped a run whose training loss still fell.

**The cause.** Only the held-out loss counted.

**The fix.** Scores already carry the scorers' training loss. A reading doesn't count as ruined if that has risen from its lowest by under half as much as the held-out loss has.
A stopped run has no training loss, and then the held-out loss decides alone, so it stays stopped.

**Tests.** `a_run_whose_training_loss_still_falls_is_not_called_diverged`, `a_run_whose_training_loss_rises_too_is_stopped_and_stays_so_without_one`.

**The cost.** Nothing stops a run that overfits. `status` still says that its loss has turned up, and the best snapshot stays. A slow trainer's training loss lags by a few steps, which can delay a stop.
