//! A part that was handed over answers forward calls until its heir can be found, since the heir may die first.

use std::sync::Arc;

use hivemesh_protocol::listing::{self, Listing};

use crate::Host;
use crate::limits::{HEIR_SOUGHT_EVERY, PARTING};
use crate::part::Part;

impl Host {
    pub(crate) async fn await_heir(self: Arc<Self>, part: Arc<Part>) {
        let is_parting = || self.parting.lock().get(&part.id).is_some_and(|other| Arc::ptr_eq(other, &part));
        let mut due = self.world.now() + HEIR_SOUGHT_EVERY;
        loop {
            self.world.sleep_until(due).await;
            if !is_parting() || self.heir_is_listed(&part).await {
                return;
            }
            if let Some(until) = &mut part.summary.lock().lease {
                *until = due + PARTING;
            }
            due += HEIR_SOUGHT_EVERY;
        }
    }

    async fn heir_is_listed(&self, part: &Part) -> bool {
        let Some((leaf, index)) = Listing::above(&self.spec, part.id).pop() else { return false };
        let (version, deadline) = (part.summary.lock().version, self.world.now() + HEIR_SOUGHT_EVERY);
        let records = self.dht.refetch(leaf.key(), deadline).await.unwrap_or_default();
        let mut entries = records.iter().flat_map(|record| listing::entries(&record.value));
        entries.any(|entry| {
            entry.index == index && (entry.generation, entry.epoch) > (version.generation, version.epoch)
        })
    }
}
