//! What the run's progress and its orders mean for each other.

use hivemesh_custody::SnapshotOrders;

use super::ScoreGossip;
use crate::Node;

impl Node {
    /// Takes in the orders, and adds the best model to them. Returns whether this node knows how far the run has come.
    #[allow(dead_code)]
    pub(crate) fn steer(&self, curve: Option<&ScoreGossip>, orders: &mut SnapshotOrders) -> bool {
        let schedule = self.orders(|set| set.schedule(self.run().schedule));
        orders.best_until_s = curve.and_then(|curve| curve.best_until_s(schedule));
        true
    }
}
