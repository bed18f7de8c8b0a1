//! The calls of a researcher's own program, as from Python. Unlike a node's trainer, it follows no orders and has no
//! model in common with others, so its hosts must see to both.

use hivemesh_ids::{PartId, Version};
use hivemesh_net::{Class, Purpose, Rpc, at_most};
use serde::{Deserialize, Serialize};

use crate::calls::{Forward, ForwardReply, Refusal};

/// A [`Forward`] from such a program.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProgramForward(pub Forward);

impl Rpc for ProgramForward {
    type Reply = ForwardReply;
    const METHOD: u8 = 76;
    const CLASS: Class = Forward::CLASS;
    const PURPOSE: Purpose = Forward::PURPOSE;
    const BYTES_MAX: usize = Forward::BYTES_MAX;
    const REPLY_BYTES_MAX: usize = Forward::REPLY_BYTES_MAX;
}

/// Stands for the initial values from which a program's shared parameters are offsets. It is a point on a circle, from 1
/// up to 2, and no hash, since two machines may round the same seed's values differently.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StartMark(pub f32);

impl StartMark {
    /// Unrelated values are this near once in 500 times.
    const TOLERANCE: f32 = 1e-3;

    pub fn is_valid(self) -> bool {
        (1.0..=2.0).contains(&self.0)
    }

    pub fn matches(self, other: Self) -> bool {
        let distance = (self.0 - other.0).abs();
        distance.min((1.0 - distance).abs()) <= Self::TOLERANCE
    }
}

/// Asks the first shard's owner which start the swarm learns from, and proposes one in case it has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgreeOnStart {
    pub shard: PartId,
    pub mark: StartMark,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AgreedStart {
    pub mark: StartMark,
    /// The shard has learned from it, and has it in its checkpoint.
    pub is_settled: bool,
}

impl Rpc for AgreeOnStart {
    type Reply = Result<AgreedStart, Refusal>;
    const METHOD: u8 = 77;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const BYTES_MAX: usize = 16;
    const REPLY_BYTES_MAX: usize = 16;
}

/// Asks a host which rollbacks these weights, which it has just served, have been through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRollbacks(#[serde(deserialize_with = "at_most::<ASKED_MAX, _, _>")] pub Vec<(PartId, Version)>);

pub const ASKED_MAX: usize = 256;

impl Rpc for AskRollbacks {
    /// The number of each one's last. `Moved` if the host no longer has that epoch.
    type Reply = Vec<Result<u64, Refusal>>;
    const METHOD: u8 = 75;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Trunk;
    const BYTES_MAX: usize = 32 * ASKED_MAX;
    const REPLY_BYTES_MAX: usize = 16 * ASKED_MAX;
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<ProgramForward>();
    hivemesh_testbed::golden::call::<AgreeOnStart>();
    hivemesh_testbed::golden::call::<AskRollbacks>();
}
