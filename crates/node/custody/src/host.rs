//! What custody asks of the host, which runs the parts on this node.

use std::time::Instant;
use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_copies::checkpoint::Verifier;
pub use hivemesh_copies::{allowance::Training, checkpoint::PartState};
use hivemesh_ids::{Fingerprint, PartId, Version};
use hivemesh_trust::OwnershipCertificate;

/// Why a host would not take a part. The council then offers it to another node.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct InstallError(pub String);

#[async_trait]
pub trait PartHost: Send + Sync + 'static {
    /// Takes the part as `version`: a new epoch, at the step of `from`, or at step 0 of the initial
    /// weights. It serves nothing until it is given a lease.
    async fn install(
        &self,
        part: PartId,
        version: Version,
        from: Option<PartState>,
    ) -> Result<(), InstallError>;

    /// The council has confirmed, since `install`, that the part is this node's, and this is the proof for
    /// callers. It comes before any lease. The host records `Event::Own`.
    fn entitle(&self, part: PartId, ownership_certificate: OwnershipCertificate);

    /// The last rollback that the part has been through in this epoch. It may come before `install`, and again later.
    fn note_rollback(&self, _: PartId, _epoch: Version, _number: u64) {}

    /// Whether any caller has said, since the last `entitle`, that it refuses that certificate. It may be lying.
    fn is_certificate_refused(&self, _: PartId) -> bool {
        false
    }

    /// What people call the part.
    fn name(&self, part: PartId) -> String {
        part.0.to_string()
    }

    /// It must be cheap, because custody asks often, to see whether there is anything to save.
    fn version(&self, part: PartId) -> Option<Version>;

    /// The part's present checkpoint. One version always gives the same weights.
    async fn checkpoint(&self, part: PartId) -> Option<PartState>;

    /// Earlier checkpoints of this epoch, oldest first, by way of which one that has moved too far can be saved.
    fn waypoints(&self, _: PartId) -> Vec<PartState> {
        Vec::new()
    }

    /// Whether `state` has learned for less time than its `base`, so that no wait can make holders believe it.
    fn is_younger(&self, _: PartId, _base: Option<&[u8]>, _state: &[u8]) -> bool {
        false
    }

    /// The council has recorded this version, so no waypoint up to it is needed.
    fn note_saved(&self, _: PartId, _: Version) {}

    /// Whether `install` would take this state. Only such a state may replace a saved one. It reads
    /// every byte, so call it away from the network's thread.
    fn verify(&self, part: PartId, state: &PartState) -> bool;

    /// The delta from `base` to `state`. No base means the part's initial state.
    /// Like `verify`, this and `patch` read every byte.
    fn diff(&self, part: PartId, base: Option<&[u8]>, state: &[u8]) -> Option<Vec<u8>>;

    /// Undoes `diff`. The delta may be a stranger's, and custody checks the result against its digest.
    fn patch(&self, part: PartId, base: Option<&[u8]>, delta: &[u8]) -> Option<Vec<u8>>;

    /// How far `state` lies from `base`, as a share of the furthest that such training could have taken it.
    /// Holders refuse more than 1. It reads every byte.
    fn movement(&self, part: PartId, base: Option<&[u8]>, state: &[u8], training: Training) -> f32;

    /// What a hostile owner saves in place of `state`. A patient one stays within the bound from its base.
    #[cfg(feature = "hostile")]
    fn wreck(
        &self,
        _: PartId,
        _state: &PartState,
        _patiently: Option<(&[u8], Training)>,
    ) -> Option<PartState> {
        None
    }

    /// Applies pending gradients and takes no more, for a handover. Only `install` undoes it.
    async fn freeze(&self, part: PartId) -> Option<PartState>;

    fn evict(&self, part: PartId);

    /// The same for a part that is to go back to a snapshot on this node. It may answer forward calls until it has.
    fn evict_for_rollback(&self, part: PartId) {
        self.evict(part);
    }

    /// The part may be served until `until`. A later call replaces an earlier one.
    fn lease(&self, part: PartId, until: Instant);

    /// No leader renews these parts' lease, so they may have heirs. It stops serving any whose heir it finds.
    fn seek_heirs(&self, _: Vec<PartId>) {}

    /// The share of this node's capacity that the part uses.
    fn load(&self, part: PartId) -> f32;

    fn throughput(&self) -> Throughput;

    /// A shard's traffic, relative to the other shards'.
    fn weight(&self, _shard: PartId) -> u32 {
        1
    }
}

impl Verifier for dyn PartHost {
    fn accepts(&self, part: PartId, state: &PartState) -> bool {
        self.verify(part, state)
    }
}

/// How well a host keeps up with its experts' calls.
#[derive(Clone, Copy, Debug)]
pub struct Throughput {
    /// What a trainer needs of each direction of its link, to follow the trunk and keep one step going.
    pub training_bytes_per_s: u64,
    /// The calls that its processor could just keep up with, by what they take of each direction.
    pub processor_bytes_per_s: u64,
    /// From 0 (idle) to 1 (refusing work).
    pub pressure: f32,
    /// The share of its rows that training goes without. `None` while no trainer reports any.
    pub dropped_share: Option<f32>,
}

/// Where a founder reads the weights that its run starts from.
#[async_trait]
pub trait Import: fmt::Debug + Send + Sync + 'static {
    /// A checkpoint that the host can install, and the hash of its weights.
    async fn read(&self, part: PartId) -> io::Result<(Fingerprint, Bytes)>;
}
