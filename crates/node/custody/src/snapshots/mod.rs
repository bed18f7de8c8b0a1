//! Older states of the whole model, and going back to one. `docs/snapshots.md` has the protocol.
//!
//! A snapshot is one saved checkpoint of each part. A council's `catalog` says which, and is replicated.
//! Where the copies are is not replicated: the leader's `planner` asks the members, and has them make missing copies.
//! Each keeps its copies in a `store` until the run file's `retention` and its council both let them go.
//! No step rests on the leader's word: another replica checks it by the same `rules`.

pub mod calendar;
mod catalog;
pub mod contents;
mod planner;
mod retention;
mod rules;
mod store;
pub mod wire;

use std::fmt;

use hivemesh_ids::{PartId, PeerId};
use serde::{Deserialize, Serialize};

pub use catalog::{Catalog, Change, Target, statement};
pub use contents::Elsewhere;
pub use planner::{MemberStatus, Planner, View};
pub use retention::{Retention, RetentionError, Tier};
pub use rules::Rules;
pub use store::{SnapshotStore, is_snapshot_file, read_snapshot_file};

use crate::checkpoint::{Digest, Label};
use crate::codec::encode;
use crate::limits::COUNCILS_MAX;
use crate::receipt::ReceiptEntry;

/// With only three copies, nearly half of the week-old snapshots of a full-size run would have a hole.
pub const SNAPSHOT_COPIES: usize = 5;
/// The most snapshots of each kind, automatic and ordered. Both together then take 700 KB of a council's state.
pub const SNAPSHOTS_MAX: usize = 16;
/// A snapshot takes saves for this long after it has begun. It outlasts several elections and the slowest save.
const TAKING_S: u64 = 600;
/// Keeps a proposal to a quarter of what one entry of the log may hold. The rest follow in the next.
pub const CHANGES_MAX: usize = 512;

/// When the snapshot was due, in Unix seconds by the swarm's calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

impl fmt::Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// For each council, the date of the last review or recovery that the organiser knew of when it ordered a snapshot. Zero if
/// there had been none. The dates are only compared for equality, so their low bits are enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReviewDates(pub [u32; COUNCILS_MAX as usize]);

/// What custody needs of the organiser's standing orders.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SnapshotOrders {
    /// The last snapshot that the organiser asked for.
    pub snapshot: Option<SnapshotId>,
    /// A council that has had a review since these may have taken that snapshot, and forgotten it.
    pub follows: ReviewDates,
    /// The snapshot that follows the run's end. It waits for the last steps to be saved, and has a place of its own.
    pub last: Option<SnapshotId>,
    pub rollback: Option<Rollback>,
    /// The factor on the learning rate, which a snapshot records.
    pub rate_scale: f32,
}

impl Default for SnapshotOrders {
    fn default() -> Self {
        Self { snapshot: None, follows: ReviewDates::default(), last: None, rollback: None, rate_scale: 1.0 }
    }
}

impl SnapshotOrders {
    /// Zero if there has been none.
    pub fn rollback_number(&self) -> u64 {
        self.rollback.map_or(0, |rollback| rollback.number)
    }

    /// The last rollback's snapshot outlives its time, since a council may have yet to hear of the order.
    pub(crate) fn needs(&self, id: SnapshotId) -> bool {
        self.rollback.is_some_and(|rollback| rollback.snapshot == id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rollback {
    /// Higher than that of any earlier rollback, and than zero.
    pub number: u64,
    pub snapshot: SnapshotId,
    /// Whether a part that the snapshot lacks goes on as it is. Otherwise its copies are waited for.
    pub partial: bool,
}

/// What a council knows of a snapshot beside its checkpoints. Every copy carries it, so that a council
/// that is founded anew can rebuild its catalog from the members' disks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Header {
    pub id: SnapshotId,
    /// The `f32` as bits, so that headers can be compared for equality.
    pub rate_scale_bits: u32,
    /// The council's parts that had neither a save nor an owner, and so were at their initial weights.
    pub unsaved: Vec<PartId>,
}

/// One part of one snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    pub id: SnapshotId,
    pub part: PartId,
    pub label: Label,
}

impl Item {
    /// What a leader signs for a copy that its council has entered. The holder can then show that, after the council has
    /// lost its catalog. Earlier releases signed this for any copy.
    pub fn receipt_entry(&self, header: &Header) -> ReceiptEntry {
        let hash = blake3::hash(&encode(&(header, self)));
        let digest = Digest(std::array::from_fn(|byte| hash.as_bytes()[byte]));
        ReceiptEntry { digest, serial: 0, base: None, elapsed_s: None }
    }

    /// What a leader signs for a copy that is yet to be entered. It shows only that the copy is not its holder's invention.
    pub fn unentered_receipt_entry(&self, header: &Header) -> ReceiptEntry {
        ReceiptEntry { serial: 1, ..self.receipt_entry(header) }
    }

    /// An order of its holders. One gives up a spare copy only for holders that come before it, so the first never do.
    pub fn rank(&self, holder: PeerId) -> [u8; 32] {
        blake3::hash(&encode(&(self, holder))).into()
    }
}
