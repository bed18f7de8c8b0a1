//! An owner signs the hashes of the shards that it serves, so that one trainer can prove its copy to another.

use hivemesh_ids::{Fingerprint, PartId, PeerId, Version};
use hivemesh_net::{Class, Identity, Purpose, Rpc, Signature, at_most, verify};
use hivemesh_trust::OwnershipCertificate;
use serde::{Deserialize, Serialize};

use crate::calls::{Forward, ForwardReply, ITEMS_MAX, MESSAGE_BYTES_MAX};

const DOMAIN: &str = "hivemesh served";

/// A forward call to shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull(pub Forward);

impl Rpc for Pull {
    /// With the signature of a [`Served`].
    type Reply = (ForwardReply, Signature);
    const METHOD: u8 = 66;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const BYTES_MAX: usize = MESSAGE_BYTES_MAX;
    const REPLY_BYTES_MAX: usize = MESSAGE_BYTES_MAX;
}

impl Pull {
    pub fn parts(&self) -> Vec<PartId> {
        self.0.items.iter().map(|item| item.part).collect()
    }
}

/// A host's signed word for the answers in one reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Served {
    pub host: PeerId,
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")]
    pub shards: Vec<(PartId, Version, Fingerprint)>,
    signature: Signature,
}

fn shards_in(parts: &[PartId], reply: &ForwardReply) -> Vec<(PartId, Version, Fingerprint)> {
    let results = parts.iter().zip(&reply.results);
    results
        .filter_map(|(&part, result)| result.as_ref().ok().map(|one| (part, one.version, one.weights)))
        .collect()
}

fn statement(shards: &[(PartId, Version, Fingerprint)]) -> Vec<u8> {
    postcard::to_stdvec(shards).expect("it is plain data")
}

impl Served {
    pub fn sign(host: &Identity, parts: &[PartId], reply: &ForwardReply) -> Signature {
        host.sign(DOMAIN, &statement(&shards_in(parts, reply)))
    }

    pub fn new(host: PeerId, parts: &[PartId], reply: &ForwardReply, signature: Signature) -> Self {
        Self { host, shards: shards_in(parts, reply), signature }
    }

    /// An owner signs each version that it publishes once, for all its followers.
    pub fn sign_one(host: &Identity, part: PartId, version: Version, weights: Fingerprint) -> Signature {
        host.sign(DOMAIN, &statement(&[(part, version, weights)]))
    }

    pub fn of_one(
        host: PeerId,
        part: PartId,
        version: Version,
        weights: Fingerprint,
        signature: Signature,
    ) -> Self {
        Self { host, shards: vec![(part, version, weights)], signature }
    }

    pub fn is_genuine(&self) -> bool {
        verify(self.host, DOMAIN, &statement(&self.shards), &self.signature)
    }

    pub fn of(&self, part: PartId) -> Option<(Version, Fingerprint)> {
        self.shards.iter().find(|one| one.0 == part).map(|&(_, version, weights)| (version, weights))
    }
}

/// Shows anybody which weights a shard's owner has served as one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardProof {
    pub served: Served,
    pub certificate: OwnershipCertificate,
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<Pull>();
}
