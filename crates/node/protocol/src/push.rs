//! A trainer's gradients for shards. No pull comes before them, so they have no tickets.

use hivemesh_ids::{ClientId, PartId, Version};
use hivemesh_model::ShardGradient;
use hivemesh_net::{Class, Purpose, Rpc, at_most};
use serde::{Deserialize, Serialize};

use crate::calls::{ITEMS_MAX, MESSAGE_BYTES_MAX, Refusal};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pushes {
    pub client: ClientId,
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")]
    pub items: Vec<ShardPush>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardPush {
    pub part: PartId,
    /// From its client's counter. The owner takes each number at most once.
    pub number: u64,
    /// That of the weights which it was computed from.
    pub version: Version,
    /// The time since those were last known to be the newest, which paces the shard's steps.
    pub age_ms: u32,
    pub gradient: ShardGradient,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushesReply {
    /// For each push that was taken, how many versions its shard had moved on.
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")]
    pub results: Vec<Result<u8, Refusal>>,
    /// What this owner can take from each trainer. It is for the whole trunk, so a shard has its share of it.
    pub trunk_bytes_per_s: f32,
}

impl Rpc for Pushes {
    type Reply = PushesReply;
    const METHOD: u8 = 170;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const IS_TRAINING: bool = true;
    const BYTES_MAX: usize = MESSAGE_BYTES_MAX;
    const REPLY_BYTES_MAX: usize = 8 + 4 * ITEMS_MAX;
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<Pushes>();
}
