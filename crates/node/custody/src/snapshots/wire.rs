//! The calls about snapshots. A copy itself travels as any checkpoint does, in answer to a `FetchCheckpoint`.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{Contact, Signature};
use serde::{Deserialize, Serialize};

use super::{Change, Header, Item, SnapshotId};
use crate::checkpoint::Label;
use crate::receipt::Voucher;
use crate::state_machine::Copies;

/// Anyone to anyone: the date by your calendar, in Unix seconds.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskDate;

/// Leader to member: keep these too, and say what you have. The member checks every word of it with others.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Keep {
    pub council: u16,
    pub headers: Vec<Header>,
    /// Each with the peers to fetch it from, unless it is on the member's own disk.
    pub items: Vec<(Item, Vec<PeerId>)>,
    /// The leader's, one for each item and for each that is entered.
    pub vouchers: Vec<Voucher>,
    /// Copies that the member has yet to mark as entered, and may now.
    pub entered: Vec<Item>,
    /// Copies that no other member has. The member is to show their vouchers.
    pub unproven: Vec<Item>,
    /// Copies that the member could do without: strays, and if it has no room, those that others hold, each with those.
    pub surplus: Vec<(Item, Vec<PeerId>)>,
    pub contacts: Vec<Contact>,
    /// A hash of the holdings that the leader knows of, so that they needn't be sent again.
    pub known: Option<[u8; 16]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Kept {
    pub has_room: bool,
    /// Left out if they are as the leader knows them.
    pub holdings: Option<Holdings>,
    pub vouchers: Vec<Voucher>,
}

/// What one member has synced for one council.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub headers: Vec<Header>,
    pub items: Vec<Item>,
    /// Those of which it has yet to hear that the council has entered them. They may be strays.
    pub unentered: BTreeSet<Item>,
}

impl Holdings {
    pub fn has(&self, header: &Header, item: Item) -> bool {
        header.id == item.id && self.headers.contains(header) && self.items.contains(&item)
    }

    pub fn hash(&self) -> [u8; 16] {
        let hash = blake3::hash(&crate::codec::encode(&(&self.items, &self.unentered)));
        std::array::from_fn(|byte| hash.as_bytes()[byte])
    }
}

/// Anyone to leader: which snapshots there are, and where the parts of one of them lie.
#[derive(Debug, Serialize, Deserialize)]
pub struct List {
    pub council: u16,
    pub locate: Option<SnapshotId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    /// A snapshot that is ordered with this id or a later one will be taken.
    pub now_s: u64,
    /// Nothing more is taken for ids up to this. Zero if there has been no review or recovery. It may lie ahead for a moment,
    /// if most calendars have just been put back.
    pub reviewed_s: u64,
    /// The organiser's last snapshot, if nothing more is taken for it whatever its date.
    pub closed: Option<SnapshotId>,
    pub summaries: Vec<Summary>,
    /// `None` for a part at its initial weights. One that has yet to be taken is left out.
    pub located: Vec<(PartId, Option<Copies>)>,
    pub contacts: Vec<Contact>,
    /// For each rollback, how many parts have been saved as it left them, or since.
    pub rolled_back: Vec<(u64, u32)>,
}

/// One council's share of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub id: SnapshotId,
    pub rate_scale: f32,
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
    pub reviewed_s: u64,
    pub summaries: Vec<Summary>,
    pub locate: Option<SnapshotId>,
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
    /// A member that holds what is to be entered, or a part of what is to be inherited.
    pub witness: Option<(PeerId, Item)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Seconded {
    /// Indexes into the proposals.
    pub places: Vec<u16>,
    pub signature: Signature,
}

/// Holder to another replica than the leader's, before it keeps or drops these.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckItems {
    pub council: u16,
    pub generation: u32,
    pub headers: Vec<Header>,
    pub items: Vec<Item>,
}

/// What a replica's catalog says of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Entered,
    /// The snapshot lacks the part, and may take this save.
    Wanted,
    /// The snapshot has another checkpoint of the part.
    Stray,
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
