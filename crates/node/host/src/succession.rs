//! An owner that can't hear its leader doesn't know that it has been deposed, and nothing that it learns is saved. So an
//! heir shows it the new certificate before it takes any gradient itself. One that was asleep or cut off then looks for
//! heirs, for as long as no leader renews its lease.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::OrganiserKeys;
use hivemesh_protocol::calls::{AskSuccession, Succeeded};
use hivemesh_protocol::listing::{self, Listing};
use hivemesh_trust::{OwnershipCertificate, TrustStore};
use parking_lot::Mutex;

use crate::Host;
use crate::part::Part;

/// For the lookup, and again for the call. An earlier owner that takes longer is most likely dead.
const PREDECESSOR_AWAITED: Duration = Duration::from_millis(1500);
/// The same for an heir.
const HEIR_AWAITED: Duration = Duration::from_secs(3);
const SEARCHES_AT_ONCE: usize = 8;
/// Callers have found the heir by then. It isn't for good, since a council that restarts may go on with this owner.
const SILENT_FOR: Duration = Duration::from_secs(60);

impl Host {
    /// From now on it stops serving a part whose heir shows a certificate that goes back to this organiser.
    pub fn heed_heirs(self: &Arc<Self>, organiser: PeerId) {
        self.trust.get_or_init(|| Mutex::new(TrustStore::new(OrganiserKeys::new(organiser, &self.net))));
        let host = self.clone();
        self.net.serve(move |heir, news| {
            host.heed(heir, &news);
            std::future::ready(())
        });
        let host = self.clone();
        self.net.serve(move |_, AskSuccession(part)| {
            let news = host.held(part).and_then(|held| {
                let summary = held.summary.lock();
                Some(Succeeded { part, version: summary.version, certificate: summary.certificate.clone()? })
            });
            std::future::ready(news)
        });
    }

    fn heed(&self, heir: PeerId, Succeeded { part: id, version, certificate }: &Succeeded) {
        let is_earlier = |part: &Arc<Part>| {
            let own = part.summary.lock().version;
            own < *version && !own.same_epoch(*version)
        };
        if let Some((part, trust)) = self.held(*id).filter(is_earlier).zip(self.trust.get())
            && certificate.grants(&mut trust.lock(), *id, heir, *version)
        {
            part.summary.lock().silent_until = Some(self.world.now() + SILENT_FOR);
        }
    }

    /// Asks those who claim later epochs of these parts for their certificates.
    pub(crate) async fn ask_claimants(self: Arc<Self>, parts: Vec<PartId>) {
        let mut by_leaf = BTreeMap::<_, Vec<_>>::new();
        for part in parts.into_iter().filter_map(|id| self.held(id)) {
            if let Some((leaf, index)) = Listing::above(&self.spec, part.id).pop() {
                by_leaf.entry(leaf).or_default().push((index, part.id, part.summary.lock().version));
            }
        }
        let (host, deadline) = (&*self, || self.world.now() + HEIR_AWAITED);
        let ask = async |(claimant, part)| {
            let news = host.net.call(claimant, &AskSuccession(part), deadline()).await;
            news.into_iter().flatten().for_each(|news| host.heed(claimant, &news));
        };
        let search = async |(leaf, parts): (Listing, Vec<(u16, PartId, Version)>)| {
            let mut claims = Vec::new();
            for record in host.dht.refetch(leaf.key(), deadline()).await.unwrap_or_default() {
                let entries = listing::entries(&record.value);
                let is_claimed = |&&(index, _, own): &&(u16, PartId, Version)| {
                    let mut listed = entries.iter().filter(|entry| entry.index == index);
                    listed.any(|entry| (entry.generation, entry.epoch) > (own.generation, own.epoch))
                };
                claims.extend(parts.iter().filter(is_claimed).map(|&(_, part, _)| (record.writer, part)));
            }
            join_all(claims.into_iter().map(ask)).await;
        };
        futures::stream::iter(by_leaf).for_each_concurrent(SEARCHES_AT_ONCE, search).await;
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
