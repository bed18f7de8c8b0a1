//! What a council has on record for one part.

use hivemesh_ids::{PeerId, Version};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Copies, Digest, IMPORTED};
use crate::lineage::Lineage;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRecord {
    pub epoch: u32,
    pub owner: Option<Owner>,
    /// The owner was assigned while one voter could sign alone, so its ownership certificate may have only one
    /// signature.
    pub named_by_sole: bool,
    /// The number of the last save that was accepted in this epoch.
    pub serial: u32,
    pub saved: Option<Copies>,
    /// The save before `saved`. A reader may just have been told of it, and be asking another replica to confirm it.
    pub previous: Option<Digest>,
    /// `saved` is only what the part goes on from, and is to be saved again: the best that a search found, which
    /// may never have been committed, or what a rollback restores.
    pub salvaged: bool,
    /// The part has gone back past a save, and has not been saved since. Readers wait for that, or they
    /// would see its version fall. Such a part is `salvaged` too, even if it begins from its initial weights.
    pub rewound: bool,
    /// The part has gone on without a save. Every member warns of that until the organiser discards the save.
    pub has_lost: bool,
    /// The council has yet to learn what was saved: the organiser has given up its log, and it searches the members' disks.
    pub in_census: bool,
    /// Only [retired](super::retired) commands use it.
    pub inherited: [Option<Version>; 2],
    pub lineage: Lineage,
    /// The organiser has ordered the part to go on without waiting for `saved`, or for the census to find anything.
    pub given_up: bool,
    /// The number of the last rollback that the part has been through, or zero.
    pub rollback: u64,
}

/// One life of a peer, from the start of its process to the end. A restarted peer is a new owner, so no epoch is ever
/// begun twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Owner {
    pub peer: PeerId,
    pub life: u64,
}

impl PartRecord {
    pub fn saved_digest(&self) -> Option<Digest> {
        Some(self.saved.as_ref()?.label.digest)
    }

    pub fn holders(&self) -> &[PeerId] {
        self.saved.as_ref().map_or(&[], |saved| &saved.holders)
    }

    /// Whether only a search of the members can say what the part goes on from.
    pub fn needs_search(&self) -> bool {
        let is_lost = self.saved.as_ref().is_some_and(|saved| saved.holders.is_empty());
        self.in_census || self.given_up || is_lost
    }

    pub fn saved_version(&self) -> Option<Version> {
        Some(self.saved.as_ref()?.label.version)
    }

    /// Whether `saved` is what a rollback restored. A part that is rewound for a loss may have to go further back.
    pub fn is_just_rolled_back(&self) -> bool {
        self.rewound && self.saved.as_ref().is_none_or(|saved| saved.label.rollback < self.rollback)
    }

    /// Whether it has had no owner since a search said what it goes on from.
    pub fn has_just_resumed(&self, generation: u32) -> bool {
        self.lineage.since == Version { generation, epoch: self.epoch, step: 0 }
            && (self.salvaged || self.saved.is_none())
            && self.owner.is_none()
            && !self.in_census
    }

    /// Whether its save's label lacks its last rollback. A census would then obey that order, even if it had left the part as it was.
    pub fn has_outdated_label(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.label.rollback < self.rollback)
    }

    /// Whether the part may go on from the version `from`.
    ///
    /// Going back past the last save takes the organiser's order, or a report from every holder that its copy is
    /// lost. The holders' reports are not enough for a save that a census found, which may not have been the last.
    /// Nor are they for an import, before which there were only random weights.
    ///
    /// A part that has just been rolled back goes on from nothing else without the order. Its holders are only those whom a
    /// leader named, and the newer copies are the ones that were thrown away.
    pub fn may_resume(&self, from: Option<Version>, generation: u32) -> bool {
        if self.is_just_rolled_back() {
            return self.given_up || (from.is_some() && from == self.saved_version());
        }
        let is_lost =
            |saved: &Copies| saved.holders.is_empty() && saved.label.version.generation == generation;
        self.given_up
            || (self.saved.as_ref().is_some_and(is_lost) && !self.is_imported())
            || (from.is_some() && from >= self.saved_version())
    }

    /// Whether its next owner must fetch it from the founder.
    pub fn is_imported(&self) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.label.version == IMPORTED)
    }
}
