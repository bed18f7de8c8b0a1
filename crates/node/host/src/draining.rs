//! A part that was handed over answers forward calls until its heir can be found, since the heir may die first.
//! While others of its group are still here, it answers until every caller has had time to find the heir, since a visit that
//! named it would be refused for them too. It goes sooner if its memory is awaited, or the node stays over its limit.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_protocol::listing::{self, Listing};

use crate::Host;
use crate::part::Part;

/// How long a part that was handed over goes on answering forward calls. In the simulator its heir
/// took 3 to 5 s more to get a lease and be found.
const DRAINING_MIN: Duration = Duration::from_secs(6);
/// It goes on for as long as no heir is listed in the DHT, and looks for one this often.
const HEIR_SOUGHT_EVERY: Duration = Duration::from_millis(2800);
const _: () = assert!(HEIR_SOUGHT_EVERY.as_millis() <= DRAINING_MIN.as_millis());
/// A limit on memory that has just been lowered is passed for this much longer, so that a dead heir's successor can begin.
const OVER_LIMIT_MAX: Duration = Duration::from_secs(45);

impl Host {
    pub(crate) async fn await_heir(self: Arc<Self>, part: Arc<Part>) {
        let is_this = |other: &Arc<Part>| Arc::ptr_eq(other, &part);
        // Untrained parts move by the thousand while a swarm forms, and nobody is calling them.
        let is_trained = part.summary.lock().version.step > 0;
        let (memory, began) = (self.world.memory(), self.world.now());
        let may_stay = || {
            let is_draining = self.draining.lock().get(&part.id).is_some_and(is_this);
            let must_make_room = memory.is_awaited() || self.world.since(began) >= OVER_LIMIT_MAX;
            is_draining && is_trained && !(memory.is_short() && must_make_room)
        };
        let mut is_awaited = true;
        self.world.sleep(DRAINING_MIN - HEIR_SOUGHT_EVERY).await;
        while is_awaited {
            // The pause after the last search lets callers find the heir too.
            let pause = self.world.sleep(HEIR_SOUGHT_EVERY);
            is_awaited = may_stay() && !self.heir_is_listed(&part).await;
            pause.await;
        }
        let known_to_all = self.world.now() + hivemesh_dht::LEASE;
        while self.world.now() < known_to_all && self.has_neighbours(part.id) && may_stay() {
            self.world.sleep(HEIR_SOUGHT_EVERY).await;
        }
        if self.draining.lock().extract_if(part.id..=part.id, |_, other| is_this(other)).count() > 0 {
            self.changed.notify_one();
        }
    }

    fn has_neighbours(&self, part: PartId) -> bool {
        self.spec.is_expert(part)
            && self.spec.neighbours(part).any(|other| self.held(PartId(other)).is_some())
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
