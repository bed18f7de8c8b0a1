# A ruined snapshot was marked as the best

**Found by** the second tester of the operator's tools.

**How it showed.** A snapshot of 4.33 bits from the middle of a spike was marked, and not an earlier one of 2.76, once the loss had recovered with no rollback. So was one that
1.0.0-rc.3 had rolled back, after an upgrade. The sound one was then free to expire.

**Cause.** The best snapshot is the newest ancestor of the last good score, whatever its own loss. And an earlier release noted no rollback's origin, so all its snapshots counted as ancestors.

**Fix.** An ancestry leaves out stretches of time. One is each spike: from the last sound reading before the loss was 15% above its best, until it is back within 3%. Another lies between an earlier release's standing rollback and its snapshot.

**Tests.** `a_snapshot_from_a_spike_is_not_the_best_once_the_loss_has_recovered` and `what_an_earlier_release_rolled_back_did_not_lead_to_a_later_model`.

**Cost.** A sound snapshot from within one interval of a spike is passed over. Only the last 16 stretches are kept, and only spikes that two members have scored. Of an earlier release's rollbacks only the last is on record.
