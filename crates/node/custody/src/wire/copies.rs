//! The calls that audit, find and fetch the copies of saves.

use std::collections::{BTreeMap, BTreeSet};

pub use hivemesh_copies::copy::SaveStatus;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::{Contact, Signature};
use hivemesh_trust::{Chain, LeaderCertificate};
use serde::{Deserialize, Serialize};

use super::{Contents, Holdings};
use crate::checkpoint::{Copies, Digest, Label};
use crate::lineage::Lineage;
use crate::receipt::Voucher;
use crate::snapshots::Item;
use crate::witness::EraPlace;

/// Holder to leader: what should I have, and what may I drop?
#[derive(Debug, Serialize, Deserialize)]
pub struct Audit {
    pub council: u16,
    pub held: Vec<PartId>,
    pub missing: Vec<(PartId, Digest)>,
    /// Of the command that reports those as lost.
    pub signature: Option<Signature>,
    /// What the caller keeps of versions that their parts went on without.
    pub abandoned: Vec<(PartId, Version)>,
    /// The last marks that it has signed as a witness, or has heard to be confirmed.
    pub marks: Vec<EraPlace>,
    /// The copies that it has from a [`KeepSpare`], and any other last saves for which the record doesn't list it.
    pub spares: Vec<(PartId, Digest)>,
    /// The saves for which it is listed, and whose files it fails to read. They are to be copied again, but are not lost.
    pub unreadable: Vec<(PartId, Digest)>,
}

/// Holder to a replica, before it takes a copy on an owner's word or drops one on a leader's.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskSaveStatus {
    pub council: u16,
    pub generation: u32,
    pub parts: BTreeSet<PartId>,
}

/// Owner to holder: show that you still have this copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Challenge {
    pub part: PartId,
    pub digest: Digest,
    pub nonce: [u8; 32],
}

impl Challenge {
    pub fn answer(&self, holder: PeerId, bytes: &[u8]) -> Digest {
        let mut answer = Digest::default();
        // The hash covers the holder's id, so that it can't pass the question on to another.
        blake3::Hasher::new_keyed(&self.nonce)
            .update(&holder.0)
            .update(bytes)
            .finalize_xof()
            .fill(&mut answer.0);
        answer
    }
}

/// Leader to member: fetch this save from its holders, and keep it. The reply says whether it is synced.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepSpare {
    pub part: PartId,
    pub copies: Copies,
    pub voucher: Voucher,
    pub contacts: Vec<Contact>,
}

/// A leader that keeps a spare itself, to a holder: sign that you have this copy too.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskVoucher {
    pub part: PartId,
    pub label: Label,
}

/// To a holder, from one who won't take a leader's word for what it holds: which of these do you have?
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AskHeld {
    pub saves_of: BTreeSet<PartId>,
    pub items: BTreeSet<Item>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Held {
    pub saves: Vec<(PartId, Version)>,
    pub holdings: Holdings,
    /// It is leaving a council that has one of the items.
    pub is_leaving: bool,
}

/// A member that is leaving, to a replica: what is on record of these parts, and who is thought to have it?
#[derive(Debug, Serialize, Deserialize)]
pub struct AskRecorded {
    pub council: u16,
    pub generation: u32,
    pub parts: BTreeSet<PartId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Recorded {
    pub saves: BTreeMap<PartId, (Copies, Lineage)>,
    /// The snapshots' checkpoints. Only a leader can name their holders.
    pub items: BTreeMap<Item, Vec<PeerId>>,
    pub contents: Contents,
    pub contacts: Vec<Contact>,
}

/// A member that is leaving, to a holder: what have you of these parts? One that is leaving too doesn't say.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskToVouch {
    pub parts: BTreeSet<PartId>,
}

/// What a member has synced.
#[derive(Debug, Serialize, Deserialize)]
pub struct HeldCopies {
    pub saves: Vec<(PartId, Label)>,
    pub items: Vec<Item>,
    /// Those items for which it has no manifest.
    pub unlisted: BTreeSet<Item>,
}

/// Leader to member, in a census or a search for a lost part: what is on your disk?
#[derive(Debug, Serialize, Deserialize)]
pub struct Search {
    pub leader_certificate: LeaderCertificate,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskInventory {
    pub held: Vec<(PartId, Label)>,
    /// Those that came with the copies that are `held`.
    pub vouchers: Vec<Voucher>,
    pub in_snapshots: Vec<(PartId, Label)>,
    pub first_council: FirstCouncil,
}

/// What a member knows of its council's first generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FirstCouncil {
    #[default]
    Unknown,
    /// It began from the initial weights, and never had another voter than its founder. These were its other signers.
    FounderAlone(Vec<PeerId>),
    Other,
    /// It began from an import, which this founder held.
    ImportedBy(PeerId),
    /// The same, from the founder itself, with a chain that shows it.
    ImportedByMe(Box<Chain>),
}

/// Anyone to leader: where is this part, or every part that no census is still looking for?
#[derive(Debug, Serialize, Deserialize)]
pub struct Survey {
    pub council: u16,
    pub part: Option<PartId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Surveyed {
    pub records: Vec<(PartId, PartLocation)>,
    pub contacts: Vec<Contact>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PartLocation {
    pub owner: Option<PeerId>,
    /// With the likeliest holders first.
    pub copies: Option<Copies>,
    /// The copies are what the part goes on from, but it must be saved again before it is called saved.
    pub salvaged: bool,
    /// They may be older than a save that readers have seen, or of an epoch that a later one has gone on without.
    pub rewound: bool,
    /// The part's epoch, if it goes on from such copies and has not been saved since.
    pub restored_in: Option<u32>,
    /// The part's [`Lineage::since`].
    pub since: Version,
    /// The organiser has given its save up, and it has yet to go on in a new branch.
    pub is_given_up: bool,
    /// The number of the last rollback that the part has been through, or zero.
    pub rollback: u64,
}

/// Anyone to holder: send me this copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchCheckpoint {
    pub part: PartId,
    pub digest: Digest,
}
