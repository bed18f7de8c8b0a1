//! What owners have signed of the shards that this client has pulled. A signature is checked only by a trainer that borrows the copy.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use hivemesh_ids::{Fingerprint, PartId, PeerId, Version};
use hivemesh_protocol::calls::{Forward, ForwardReply};
use hivemesh_protocol::feed::body_bytes;
use hivemesh_protocol::provenance::{Pull, Served, ShardProof};
use hivemesh_trust::OwnershipCertificate;

use crate::Client;

/// A trainer asks for one as it takes the answer, and has few pulls of a shard under way.
const SERVED_KEPT: usize = 8;
/// An heir may prove itself and vanish before it has sent anything.
const EPOCHS_KEPT: usize = 4;

/// For one shard, the newest first.
#[derive(Default)]
pub(crate) struct Provenance {
    served: VecDeque<Arc<Served>>,
    certificates: VecDeque<(Version, OwnershipCertificate)>,
    /// The size of the last answer to a pull.
    bytes_pulled: usize,
}

pub(crate) type Provenances = BTreeMap<PartId, Provenance>;

impl Client {
    pub(crate) async fn call_pull(
        &self,
        host: PeerId,
        request: Forward,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<ForwardReply, hivemesh_net::CallError> {
        let pull = Pull(request);
        let (reply, signature) = self.net().call_expecting(host, &pull, reply_bytes, deadline).await?;
        let served = Arc::new(Served::new(host, &pull.parts(), &reply, signature));
        let mut all = self.shared.provenances.lock();
        for &(part, ..) in &served.shards {
            let kept = &mut all.entry(part).or_default().served;
            kept.truncate(SERVED_KEPT - 1);
            kept.push_front(served.clone());
        }
        for (part, output) in pull.parts().into_iter().zip(&reply.results) {
            if let Ok(output) = output {
                all.entry(part).or_default().bytes_pulled = body_bytes(&output.body);
            }
        }
        Ok(reply)
    }

    /// How many bytes the owner last sent for the shard, whether deltas or the whole.
    pub fn bytes_pulled(&self, part: PartId) -> usize {
        self.shared.provenances.lock().get(&part).map_or(0, |provenance| provenance.bytes_pulled)
    }

    pub(crate) fn keep_certificate(&self, part: PartId, epoch: Version, certificate: &OwnershipCertificate) {
        if part.0 < self.spec().parts() && !self.spec().is_expert(part) {
            let mut all = self.shared.provenances.lock();
            let kept = &mut all.entry(part).or_default().certificates;
            kept.retain(|(other, _)| !other.same_epoch(epoch));
            kept.truncate(EPOCHS_KEPT - 1);
            kept.push_front((epoch, certificate.clone()));
        }
    }

    /// The owner's word for an answer that has just come.
    pub fn served(&self, part: PartId, version: Version, weights: Fingerprint) -> Option<Arc<Served>> {
        let all = self.shared.provenances.lock();
        all.get(&part)?.served.iter().find(|one| one.of(part) == Some((version, weights))).cloned()
    }

    pub fn prove_shard(&self, part: PartId, served: &Served) -> Option<ShardProof> {
        let (version, _) = served.of(part)?;
        let is_its = |(epoch, _): &&(Version, _)| epoch.same_epoch(version);
        let (_, mut certificate) =
            self.shared.provenances.lock().get(&part)?.certificates.iter().find(is_its)?.clone();
        // It came abridged.
        let (mut trust, chain) = (self.shared.trust.lock(), &certificate.chain);
        certificate.chain = trust.learn(chain).or_else(|| trust.newest(chain.scope.council).cloned())?;
        Some(ShardProof { served: served.clone(), certificate })
    }

    /// The version and hash that the proof shows. Any past owner could sign anything, so its epoch must be no older than one that
    /// this client has seen answer or save.
    pub fn check_shard(&self, part: PartId, proof: &ShardProof) -> Option<(Version, Fingerprint)> {
        let (ShardProof { served, certificate }, seen) =
            (proof, self.shared.owners.lock().highest_seen(part));
        served.of(part).filter(|&(version, _)| {
            version >= Version { step: 0, ..seen }
                && served.is_genuine()
                && certificate.grants(&mut self.shared.trust.lock(), part, served.host, version)
        })
    }
}
