//! The calls about snapshots. A copy itself travels as any checkpoint does, in answer to a `FetchCheckpoint`.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{Contact, Signature};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Copies, Label};
use crate::snapshots::{Change, Item, ManifestId, Seal, Sealed, SnapshotId, Stamps};

/// Anyone to anyone: the date by your calendar, in Unix seconds.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskDate;

/// Leader to member: keep these too, and say what you have. The member checks every word of it with others.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Keep {
    pub council: u16,
    /// Each with the peers to fetch it from, unless it is on the member's own disk.
    pub items: Vec<(Item, Vec<PeerId>)>,
    /// Those that it lacks for the copies that it has.
    pub manifests: Vec<Sealed>,
    /// Those that it has and the catalog lacks.
    pub wanted: Vec<ManifestId>,
    /// Copies that it could do without, each with the others that hold it.
    pub surplus: Vec<(Item, Vec<PeerId>)>,
    pub contacts: Vec<Contact>,
    /// A hash of the holdings that the leader knows of, so that they needn't be sent again.
    pub known: Option<[u8; 16]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Kept {
    pub has_room: bool,
    /// Copies by which it is over its limit, and that it wants others to take.
    pub excess: Vec<Item>,
    /// Left out if they are as the leader knows them.
    pub holdings: Option<Holdings>,
    /// Those that were wanted.
    pub manifests: Vec<Sealed>,
}

/// What one member has synced for one council.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub items: Vec<Item>,
    pub manifests: BTreeSet<ManifestId>,
}

impl Holdings {
    pub fn hash(&self) -> [u8; 16] {
        let hash = blake3::hash(&crate::codec::encode(self));
        std::array::from_fn(|byte| hash.as_bytes()[byte])
    }
}

/// Anyone to leader: which snapshots there are, and where the parts of one of them lie.
#[derive(Debug, Serialize, Deserialize)]
pub struct List {
    pub council: u16,
    pub locate: Option<ManifestId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    /// A snapshot that is ordered with this id or a later one will be taken.
    pub now_s: u64,
    /// None with an earlier id will, since the council was founded then.
    pub since_s: u64,
    pub summaries: Vec<Summary>,
    /// `None` for a part at its initial weights. One that was never taken is left out.
    pub located: Vec<(PartId, Option<Copies>)>,
    pub contacts: Vec<Contact>,
    /// For each rollback, how many parts have been saved as it left them, or since.
    pub rolled_back: Vec<(u64, u32)>,
}

/// One council's share of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub id: SnapshotId,
    /// That of its manifest. `None` while it is being taken, and no part counts until then.
    pub hash: Option<u64>,
    pub rate_scale: f32,
    pub stamps: Option<Stamps>,
    /// The parts that can be had now.
    pub parts: u32,
    /// The fewest running holders that any of those has.
    pub copies: u32,
}

/// Reader to another replica than the leader's: is this what your state has?
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckListing {
    pub council: u16,
    pub generation: u32,
    pub since_s: u64,
    pub summaries: Vec<Summary>,
    pub locate: Option<ManifestId>,
    pub located: Vec<(PartId, Option<Label>)>,
    pub rolled_back: Vec<(u64, u32)>,
}

/// Leader to another replica: sign those of these changes that you find right.
#[derive(Debug, Serialize, Deserialize)]
pub struct Second {
    pub council: u16,
    pub generation: u32,
    pub now_s: u64,
    pub proposals: Vec<Proposal>,
    pub contacts: Vec<Contact>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub change: Change,
    /// A member that holds what is to be entered.
    pub witness: Option<PeerId>,
    /// That of a manifest that is to be inherited.
    pub seal: Option<Seal>,
}

impl From<Change> for Proposal {
    fn from(change: Change) -> Self {
        Self { change, witness: None, seal: None }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Seconded {
    /// Indexes into the proposals.
    pub places: Vec<u16>,
    pub signature: Signature,
}

/// Leader to another replica: sign this manifest, if your catalog has it as closed.
#[derive(Debug, Serialize, Deserialize)]
pub struct SignManifest {
    pub council: u16,
    pub generation: u32,
    pub manifest: ManifestId,
}

/// Holder to another replica than the leader's, before it keeps these.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckItems {
    pub council: u16,
    pub generation: u32,
    pub items: Vec<Item>,
}

/// What a replica's catalog says of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Entered,
    /// The snapshot lacks the part, and may take this save.
    Wanted,
    Unknown,
}

/// Holder, or another council's leader, to a replica: which snapshots does your catalog have?
#[derive(Debug, Serialize, Deserialize)]
pub struct AskContents {
    pub council: u16,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// For each, whether all of the council's parts are entered.
    pub is_full: BTreeMap<SnapshotId, bool>,
    /// The last to expire.
    pub ended: BTreeSet<SnapshotId>,
}

impl Contents {
    /// That it isn't listed is not enough, since a council that is founded anew has yet to inherit it.
    pub fn is_done_with(&self, id: SnapshotId) -> bool {
        !self.is_full.contains_key(&id)
            && (self.ended.contains(&id) || self.is_full.range(id..).any(|(_, &is_full)| is_full))
    }
}
