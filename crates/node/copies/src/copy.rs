//! A holder's copy of a save, and the record by which it decides whether to take or drop one.

use hivemesh_ids::{PartId, PeerId, Version};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Checkpoint, Digest, Label};
use crate::lineage::Lineage;

/// A checkpoint as a holder is sent it and keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartCopy {
    pub checkpoint: Checkpoint,
    /// The number of this attempt to save, in its epoch.
    pub serial: u32,
    /// What the council has as saved, by the owner's word. A holder has a replica confirm it.
    pub last_save: Option<LastSave>,
    /// The part's [`Lineage::since`].
    pub since: Version,
}

impl PartCopy {
    /// The checkpoint from which its delta is made. `None` stands for the initial weights.
    pub fn base(&self) -> Option<Digest> {
        self.last_save.map(|save| save.digest)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastSave {
    pub digest: Digest,
    pub version: Version,
    /// Zero if it was made in an earlier epoch.
    pub serial: u32,
}

impl LastSave {
    pub fn of(saved: Option<Label>, serial: u32) -> Option<Self> {
        saved.map(|Label { digest, version, .. }| Self { digest, version, serial })
    }
}

/// What a council has on record for one part, as it tells a holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveStatus {
    pub part: PartId,
    /// The generation and epoch. A copy from a later one is of a history that the council has forgotten.
    pub current: (u32, u32),
    pub owner: Option<PeerId>,
    pub saved: Option<Label>,
    /// The number of the last save that was accepted in this epoch.
    pub serial: u32,
    pub lineage: Lineage,
    /// The earlier generations that the council has gone on from by `order recover`, which is a restart like any other.
    pub recovered: Vec<u32>,
    /// The part has gone on without a save, which is not yet discarded.
    pub has_lost: bool,
    /// The last restart that passed over one of the marks that the holder knows of. What was made from a save before this version may have been
    /// confirmed.
    pub doubtful_restart: Option<Version>,
    /// Whether the council lists the caller as a holder of the save.
    pub listed: bool,
    /// Whether enough peers have the save that copies of its ancestors may be dropped.
    pub safe: bool,
    /// Who has the save, if the caller is not listed.
    pub holders: Vec<PeerId>,
    /// The number of the last rollback that the part has been through.
    pub rollback: u64,
}

impl SaveStatus {
    /// Whether `sender` owns the part in the copy's epoch, and has told the truth about its last save and
    /// claims no rollback that is yet to come.
    pub fn confirms(&self, sender: PeerId, copy: &PartCopy) -> bool {
        let Version { generation, epoch, .. } = copy.checkpoint.label.version;
        self.part == copy.checkpoint.part
            && (self.owner, self.current) == (Some(sender), (generation, epoch))
            && copy.last_save == LastSave::of(self.saved, self.serial)
            && copy.since >= self.lineage.since
            && copy.checkpoint.label.rollback <= self.rollback
    }
}
