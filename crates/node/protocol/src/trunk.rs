//! What the trunk may take of a link, and how trainers lend each other its shards.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, Version};
pub use hivemesh_model::is_sent_whole;
use hivemesh_model::{ModelSpec, Quantized};
use hivemesh_net::{Class, Purpose, Rpc};
use serde::{Deserialize, Serialize};

use crate::calls::MESSAGE_BYTES_MAX;
use crate::provenance::ShardProof;

/// The deltas of all shards together. Every trainer takes in all of them and the average owner sends as
/// much, so this must suit the slowest link: it is about a third of 10 Mbps (`journal/trees-for-the-trunk.md`).
pub fn delta_bytes_per_s() -> f64 {
    scaled(450_000.0)
}

/// What the trunk takes of the downlink of a trainer whose steps are so far apart. A small one is fetched whole for each.
pub fn trunk_bytes_per_s(spec: &ModelSpec, spacing: Duration) -> f64 {
    delta_bytes_per_s().min(spec.trunk_params() as f64 / spacing.as_secs_f64())
}

/// Asks another trainer for its copy of a shard, when the owner is away or has too many to serve.
/// Nothing vouches for the answer until the owner has confirmed its hash, or an [`AskProof`] has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Borrow {
    pub part: PartId,
    pub at_least: Version,
}

impl Rpc for Borrow {
    type Reply = Option<(Version, Arc<Quantized>)>;
    const METHOD: u8 = 68;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const BYTES_MAX: usize = 64;
    const REPLY_BYTES_MAX: usize = MESSAGE_BYTES_MAX;
}

/// Asks a peer what the owner has signed of the copy that it would lend.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskProof(pub PartId);

impl Rpc for AskProof {
    type Reply = Option<ShardProof>;
    const METHOD: u8 = 78;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const BYTES_MAX: usize = 64;
    const REPLY_BYTES_MAX: usize = MESSAGE_BYTES_MAX;
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<AskProof>();
    hivemesh_testbed::golden::call::<Borrow>();
}
