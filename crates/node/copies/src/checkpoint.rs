//! A checkpoint, and the label by which a council knows it.

use bytes::Bytes;
use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{Fingerprint, PartId, PeerId, Version};
use hivemesh_world::World;
use serde::{Deserialize, Serialize};

use crate::codec::encode;

/// The version of every imported part. No owner has epoch 0, and step 0 would mean the seed's weights.
pub const IMPORTED: Version = Version { generation: 0, epoch: 0, step: 1 };
/// Hashing this much takes about 0.2 ms, which the network's thread can spare.
const HASH_INLINE_BYTES_MAX: usize = 256 << 10;

/// Everything needed to carry on from one version of a part. Custody never looks inside `bytes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartState {
    pub version: Version,
    pub weights: Fingerprint,
    pub bytes: Bytes,
}

/// Whoever can look inside a [`PartState`].
pub trait Verifier {
    fn accepts(&self, part: PartId, state: &PartState) -> bool;
}

/// A hash of a checkpoint's part, version, fingerprint, rollback and bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

/// All that a council knows of a checkpoint.
///
/// One version may have several checkpoints, since they hold more than weights. The digest tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    pub version: Version,
    pub weights: Fingerprint,
    /// The number of the last rollback that these weights have been through, or zero. It travels with
    /// them, so that even a council that is founded anew applies each rollback once.
    pub rollback: u64,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub part: PartId,
    pub label: Label,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    pub label: Label,
    /// The peers that synced it and have not reported it lost. They may be away.
    pub holders: Vec<PeerId>,
}

impl Label {
    /// The name by which a receipt refers to the checkpoint.
    pub fn hash(self, part: PartId) -> Digest {
        digest(part, self, &self.digest.0)
    }
}

impl Checkpoint {
    pub fn new(part: PartId, state: PartState, rollback: u64) -> Self {
        let PartState { version, weights, bytes } = state;
        let label = Label { version, weights, rollback, digest: Digest::default() };
        Self { part, label: Label { digest: digest(part, label, &bytes), ..label }, bytes }
    }

    pub fn is_intact(&self) -> bool {
        digest(self.part, self.label, &self.bytes) == self.label.digest
    }

    /// Whether it matches its digest, and was not already damaged when it was hashed.
    pub fn is_sound(&self, verifier: &(impl Verifier + ?Sized)) -> bool {
        self.is_intact() && verifier.accepts(self.part, &self.clone().into_state())
    }

    pub fn into_state(self) -> PartState {
        PartState { version: self.label.version, weights: self.label.weights, bytes: self.bytes }
    }
}

fn digest(part: PartId, Label { version, weights, rollback, .. }: Label, bytes: &[u8]) -> Digest {
    let mut digest = Digest::default();
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(&encode(&(part, version, weights, rollback)))
        .update(bytes)
        .finalize_xof()
        .fill(&mut digest.0);
    digest
}

/// Runs a job that reads this many bytes. A large one goes to another thread, so that it doesn't hold up the network.
pub async fn hashing<T: Send + 'static>(
    world: &World,
    bytes: usize,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= scaled(HASH_INLINE_BYTES_MAX) { job() } else { world.compute(job).await }
}
