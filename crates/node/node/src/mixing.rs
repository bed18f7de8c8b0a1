//! Ordering another mix of sources. Each change is dated as snapshots are, so that a rollback can undo it.

use std::time::Duration;

use hivemesh_corpus::Mix;
use hivemesh_custody::{DATE_SLACK_S, SnapshotId};
use hivemesh_run::{Order, OrderSet};

use crate::Guest;

/// If no council gives the date in this time, the members do, or else the organiser's own calendar.
const DATE_TIMEOUT: Duration = Duration::from_secs(15);

impl Guest {
    pub fn mix(&self) -> Mix {
        self.orders.read(OrderSet::mixes).current()
    }

    /// The order that changes the mix from now on. `first_added` is the place of the first source that comes with it.
    pub async fn mix_order(&self, mix: Mix, first_added: Option<u8>) -> Order {
        let since_s = match self.net.world().within(DATE_TIMEOUT, self.archive.snapshots()).await {
            // A snapshot that was ordered a moment ago may bear this very second, or the next.
            Some(Ok(list)) => {
                let after = list.snapshots.iter().map(|snapshot| snapshot.id.0.saturating_add(1));
                after
                    .filter(|&after_s| after_s <= list.now_s.saturating_add(DATE_SLACK_S))
                    .fold(list.now_s, u64::max)
            }
            _ => self.archive.date_s().await.unwrap_or_else(|| self.unix_ms() / 1000),
        };
        Order::Mix(self.orders.read(OrderSet::mixes).next(mix, since_s, first_added))
    }

    /// `None` if the mix is the snapshot's already, or if that is no longer known.
    pub(crate) async fn order_for_mix_of(&self, snapshot: SnapshotId) -> Option<Order> {
        let mix = self.orders.read(OrderSet::mixes).at(snapshot.0).filter(|&mix| mix != self.mix())?;
        Some(self.mix_order(mix, None).await)
    }
}
