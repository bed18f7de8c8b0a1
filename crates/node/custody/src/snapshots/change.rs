//! The changes that a council makes to its catalog of snapshots.

use bytes::Bytes;
use hivemesh_ids::PartId;
use serde::{Deserialize, Serialize};

use super::{Header, Item, Manifest, ManifestId, Retention, SnapshotId};
use crate::checkpoint::Copies;
use crate::codec::encode;

/// Twice what an order takes in a run of the most councils.
const ORDER_BYTES_MAX: usize = 1 << 10;

/// A rollback as one council has to obey it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptOrder {
    pub number: u64,
    pub snapshot: SnapshotId,
    /// That of this council's manifest. An earlier release's order names none.
    pub hash: Option<u64>,
    /// The order as the organiser signed it, for nodes that have lost it. They verify it, and custody never reads it.
    pub signed: Bytes,
}

/// Logs hold these by their places. Only earlier releases proposed those whose names end in `V2`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    OpenV2 {
        now_s: u64,
    },
    Begin {
        header: Header,
        ordered: bool,
    },
    /// A member has synced the copy.
    Enter(Item),
    Expire(SnapshotId),
    RollBack {
        number: u64,
        snapshot: SnapshotId,
        part: PartId,
        to: Target,
    },
    InheritV2 {
        header: Header,
        ordered: bool,
    },
    ReopenV2 {
        now_s: u64,
    },
    CloseV2(SnapshotId),
    /// It brings only the date.
    Tick,
    /// Nothing more is entered in the manifest, if this is what it has.
    Close(ManifestId),
    /// Lists a sealed manifest that a member holds.
    Inherit(Manifest),
    /// It comes before the first part goes back.
    Order(KeptOrder),
    /// In its place, for an order that was given to another generation. No part goes back, but for those in a census.
    Pass(KeptOrder),
}

/// What a rollback makes of one part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Checkpoint(Copies),
    Initial,
    /// The snapshot lacks it, and the organiser has said to go on without.
    Unchanged,
}

impl Change {
    /// The date from which a leader may propose it on its own word. `None` if there is no such date.
    pub fn due_s(&self, retention: &Retention) -> Option<u64> {
        match self {
            Self::OpenV2 { now_s } => Some(*now_s),
            Self::Begin { header, .. } => Some(header.id.0),
            Self::Expire(id) => Some(retention.expiry_s(*id)),
            Self::Enter(_) | Self::RollBack { .. } => Some(0),
            Self::Order(order) | Self::Pass(order) => (order.signed.len() <= ORDER_BYTES_MAX).then_some(0),
            _ => None,
        }
    }

    /// Such a change needs the organiser's order, which each follower checks, and no second signature.
    pub fn is_of_a_rollback(&self) -> bool {
        matches!(self, Self::RollBack { .. } | Self::Order(_) | Self::Pass(_))
    }
}

/// What two replicas sign to change the catalog. No command begins like it.
pub fn statement(now_s: u64, changes: &[Change]) -> Vec<u8> {
    encode(&(u32::MAX, now_s, changes))
}
