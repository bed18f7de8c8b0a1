//! What the run's progress and its orders mean for each other.

use hivemesh_custody::{SnapshotId, SnapshotInfo, SnapshotList, SnapshotOrders};
use hivemesh_run::{OrderSet, RunFile};

use super::ScoreGossip;
use super::sides::ancestry_of;
use crate::{Guest, Node};

impl Node {
    /// Takes in the orders, and adds the best model to them. Returns whether this node knows how far the run has come.
    pub(crate) fn steer(&self, curve: Option<&ScoreGossip>, orders: &mut SnapshotOrders) -> bool {
        self.follow_rollback(orders.rollback_number());
        curve.inspect(|curve| self.orders(|set| add_best(orders, curve, self.run(), set)));
        true
    }

    /// From now on the node has no count of tokens from before this rollback.
    pub(super) fn follow_rollback(&self, number: u64) {
        self.client().set_rollback(number);
        self.host().set_rollback(number);
    }
}

impl Guest {
    /// The newest complete snapshot from which the best model came, by one member's scores.
    pub async fn best_snapshot(&self, list: &SnapshotList) -> Option<SnapshotId> {
        let (curve, mut orders) = (self.curve.as_ref()?, SnapshotOrders::default());
        curve.pull(true).await;
        self.orders(|set| add_best(&mut orders, curve, &self.run, set));
        let led_to_best = |one: &&SnapshotInfo| orders.led_to_best(one.id, one.stamps);
        list.snapshots.iter().filter(|one| one.is_complete()).filter(led_to_best).map(|one| one.id).max()
    }
}

fn add_best(orders: &mut SnapshotOrders, curve: &ScoreGossip, run: &RunFile, set: &OrderSet) {
    let Some((until_s, rollback)) = curve.best(set.schedule(run.schedule)) else { return };
    orders.best_until_s = Some(until_s);
    orders.best_ancestry = rollback.map(|rollback| ancestry_of(rollback, set.origins())).unwrap_or_default();
}
