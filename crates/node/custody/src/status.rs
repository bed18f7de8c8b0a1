//! What custody can say about itself, for people and for the lab.

use hivemesh_ids::{Fingerprint, PartId, PeerId, Version};
use serde::{Deserialize, Serialize};

use crate::{Gathering, Outage};

/// This node's view. It takes no I/O to get.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CustodyStatus {
    /// Until the run has started.
    pub gathering: Option<Gathering>,
    /// How many parts of this node's councils are on disks alone, because no member has room to run them.
    pub unplaced: u32,
    /// The parts that this node runs.
    pub owned: Vec<PartId>,
    /// Checkpoints on this node's disk, and their size together with its parts of snapshots.
    pub copies_held: usize,
    pub disk_bytes: u64,
    /// The files that this node keeps but can't read, with their sizes, which `disk_bytes` includes.
    pub unreadable: Vec<(String, u64)>,
    /// The files that it keeps of saves that, as far as anyone knows, were never confirmed. `disk_bytes` includes them.
    #[serde(default)]
    pub unconfirmed: Vec<String>,
    /// How many saves it keeps that it signed for, and that a restart went on without. Nobody is known to have confirmed
    /// them, but they may have been, so its folder is needed until the organiser discards them.
    #[serde(default)]
    pub cut_off_saves: usize,
    /// The imported parts that may be on no other disk yet. Only a founder has any.
    pub imports_held: usize,
    /// The councils on which this node sits.
    pub replicas: Vec<ReplicaStatus>,
    /// The age of the oldest update on this node that is not yet saved. The histogram and the report's figure of this
    /// name are that age at the moment of each save.
    pub unsaved_age_s: f64,
    /// In the councils that this node serves. A council names only the first few; see [`crate::Archive::waiting`].
    pub waiting: Vec<WaitingPart>,
    /// The parts of those councils that went on without a save: the first few, and how many there are.
    pub lost: Vec<PartId>,
    pub lost_count: u32,
    /// All that are on this node, and the first few on the other members of its councils.
    pub abandoned: Vec<AbandonedCopy>,
    /// Those of its councils that have confirmed nothing for a while, if a signer of theirs can be heard from.
    pub outages: Vec<Outage>,
    /// This node has restarted as a council's only voter, and leads again only on the organiser's word.
    #[serde(default)]
    pub awaits_confirmation: bool,
    /// See [`Custody::is_at_standstill`](crate::Custody::is_at_standstill). The node doesn't train meanwhile.
    pub is_at_standstill: bool,
    /// What a person should know, in plain words. Empty when all is well.
    pub troubles: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub council: u16,
    pub generation: u32,
    /// It rises with each restart of the council.
    #[serde(default)]
    pub era: u32,
    pub leads: bool,
    /// False while this node catches up.
    pub votes: bool,
    pub voters: Vec<PeerId>,
    /// All who sign for the last confirmed state, sorted.
    #[serde(default)]
    pub witnesses: Vec<PeerId>,
    /// The same as lists, of which there are two during a change. Only the simulator's judge needs them.
    #[serde(skip)]
    pub witness_lists: Vec<Vec<PeerId>>,
    /// The voters after a change that is in its log and has yet to end, sorted. Empty if there is none.
    #[serde(default)]
    pub next_voters: Vec<PeerId>,
    /// On the leader: an absent voter that nobody can replace, and that stays because its removal would gain nothing.
    #[serde(default)]
    pub unpaired_voter: Option<PeerId>,
    /// On the leader: the council is full, and each of its parts runs where it should.
    pub settled: bool,
}

/// A version that its council has accepted as saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub version: Version,
    pub weights: Fingerprint,
    pub holders: Vec<PeerId>,
}

/// What a council says of one of its parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSurvey {
    pub part: PartId,
    pub owner: Option<PeerId>,
    pub saved: Option<Saved>,
}

/// A part that can't go on until a peer returns with a copy, or the organiser gives it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingPart {
    pub part: PartId,
    /// What the council has on record. `None` if it was re-founded and has found no trace of the part.
    pub saved: Option<Version>,
    /// Any one of them will do. Empty if the council doesn't know who has a copy.
    pub holders: Vec<PeerId>,
}

/// A checkpoint that its part has gone on without, or may have. Its holder keeps it until the
/// organiser discards it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AbandonedCopy {
    pub part: PartId,
    pub version: Version,
    pub holder: PeerId,
    /// It is of an earlier generation, and for all that this node knows the part descends from it. Each node judges that itself.
    #[serde(skip)]
    pub may_be_ancestor: bool,
}
