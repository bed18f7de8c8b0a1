//! An owner that can't hear its leader doesn't know that it has been deposed, and nothing that it learns is saved. So an
//! heir shows it the new certificate before it takes any gradient itself.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::PeerId;
use hivemesh_net::OrganiserKeys;
use hivemesh_protocol::calls::Succeeded;
use hivemesh_protocol::listing::{self, Listing};
use hivemesh_trust::{OwnershipCertificate, TrustStore};
use parking_lot::Mutex;

use crate::Host;
use crate::part::Part;

/// For the lookup, and again for the call. An earlier owner that takes longer is most likely dead.
const PREDECESSOR_AWAITED: Duration = Duration::from_millis(1500);
/// Callers have found the heir by then. It isn't for good, since a council that restarts may go on with this owner.
const SILENT_FOR: Duration = Duration::from_secs(60);

impl Host {
    /// From now on it stops serving a part whose heir shows a certificate that goes back to this organiser.
    pub fn heed_heirs(self: &Arc<Self>, organiser: PeerId) {
        let (host, trust) =
            (self.clone(), Mutex::new(TrustStore::new(OrganiserKeys::new(organiser, &self.net))));
        self.net.serve(move |heir, Succeeded { part: id, version, certificate }| {
            let is_earlier = |part: &Arc<Part>| {
                let own = part.summary.lock().version;
                own < version && !own.same_epoch(version)
            };
            if let Some(part) = host.held(id).filter(is_earlier)
                && certificate.grants(&mut trust.lock(), id, heir, version)
            {
                part.summary.lock().silent_until = Some(host.world.now() + SILENT_FOR);
            }
            std::future::ready(())
        });
    }

    pub(crate) fn tell_predecessors(self: Arc<Self>, part: Arc<Part>, certificate: OwnershipCertificate) {
        let version = part.summary.lock().version;
        // Untrained parts move by the thousand while a swarm forms, and nobody is calling them.
        let Some((leaf, index)) = Listing::above(&self.spec, part.id).pop().filter(|_| version.step > 0)
        else {
            return;
        };
        part.summary.lock().is_succeeding = true;
        self.world.clone().spawn(async move {
            let deadline = || self.world.now() + PREDECESSOR_AWAITED;
            let mut records = self.dht.get(leaf.key(), deadline()).await.unwrap_or_default();
            records.retain(|record| {
                record.writer != self.net.id()
                    && listing::entries(&record.value).iter().any(|entry| {
                        entry.index == index
                            && (entry.generation, entry.epoch) < (version.generation, version.epoch)
                    })
            });
            let news = Succeeded { part: part.id, version, certificate };
            let calls =
                Vec::from_iter(records.iter().map(|record| self.net.call(record.writer, &news, deadline())));
            join_all(calls).await;
            part.summary.lock().is_succeeding = false;
        });
    }
}
