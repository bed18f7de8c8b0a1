//! The calls of a save: from its owner to the holders, and then to the council.

use std::collections::BTreeSet;

pub use hivemesh_copies::copy::{LastSave, PartCopy};
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::{Certificate, Contact, Signature, at_most};
use hivemesh_trust::Endorsement;
use serde::{Deserialize, Serialize};

use crate::Training;
use crate::checkpoint::{Checkpoint, Copies, Digest, Label};
use crate::limits::{BUNDLE_PARTS_MAX, HOLDERS_MAX, SAVE_BATCH_PARTS_MAX};
use crate::receipt::{ReceiptEntry, StorageReceipt, Voucher};

/// Owner to holder: check these, sync them and sign for them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreCopies {
    #[serde(deserialize_with = "at_most::<BUNDLE_PARTS_MAX, _, _>")]
    pub offers: Vec<CopyOffer>,
    /// They are kept with the copies: the owner's for the whole bundle, or on its own disk another holder's for each.
    #[serde(deserialize_with = "at_most::<{ BUNDLE_PARTS_MAX + 1 }, _, _>")]
    pub vouchers: Vec<Voucher>,
    /// Only with a single offer.
    pub relay: Option<Relay>,
}

/// Where a holder finds what the owner has left out of a large offer, and whether another holder will ask it in turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    /// The name under which the offer's bytes are fetched, with their digest, and their length. They are mostly a delta.
    pub label: Label,
    pub bytes: u32,
    /// The holder that has them, if the offer doesn't.
    pub source: Option<PeerId>,
    pub is_passed_on: bool,
    /// For a holder that lacks it.
    pub base: Option<Copies>,
    #[serde(deserialize_with = "at_most::<{ HOLDERS_MAX + 1 }, _, _>")]
    pub contacts: Vec<Contact>,
}

impl StoreCopies {
    pub fn receipt_entries(&self) -> Vec<ReceiptEntry> {
        self.offers.iter().map(CopyOffer::receipt_entry).collect()
    }
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreReply {
    /// All of it is checked and synced. This is the signature of a [`StorageReceipt`], and the holder's certificate.
    Signed(Signature, Option<Box<Certificate>>),
    /// A checkpoint could not be rebuilt from the base that the holder has, or from what it could fetch.
    NeedsBase,
    #[default]
    Refused,
}

/// A copy, with what its holder needs to check it against its base, the last save.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyOffer {
    pub copy: PartCopy,
    /// In place of its bytes, the checkpoint has the delta from the base. An empty one stands for the base itself.
    pub is_delta: bool,
    /// For a holder that lacks it.
    pub base: Option<Checkpoint>,
    /// `None` only for the owner's own copy, which is whole and is not checked.
    pub training: Option<Training>,
}

impl CopyOffer {
    pub fn receipt_entry(&self) -> ReceiptEntry {
        let PartCopy { checkpoint, serial, .. } = &self.copy;
        ReceiptEntry {
            digest: checkpoint.label.hash(checkpoint.part),
            serial: *serial,
            base: self.copy.base(),
            elapsed_s: self.training.map(|training| training.elapsed_s),
        }
    }
}

/// Owner to leader. The reply comes once the council has decided.
#[derive(Debug, Serialize, Deserialize)]
pub struct Commit {
    pub council: u16,
    pub life: u64,
    pub batch: SaveBatch,
    pub receipts: Vec<StorageReceipt>,
    /// Of the command that saves the batch.
    pub signature: Option<Signature>,
    /// Parts that the owner has stopped, with their epochs, for the council to give to others. One whose save in this
    /// batch is refused stays with its owner.
    pub released: Vec<(PartId, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveBatch {
    /// The parts of a batch mostly share their holders.
    pub holders: Vec<PeerId>,
    pub saves: Vec<Save>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    pub part: PartId,
    pub serial: u32,
    pub label: Label,
    /// Indexes into the batch's `holders`.
    pub held_by: Vec<u16>,
    /// Needed with an epoch's first save, if the part had been saved before.
    pub origin: Option<Origin>,
}

/// Shows that an heir began from the recorded save, and that two replicas confirmed its ownership.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub from: Digest,
    /// The signatures of its ownership certificate.
    pub endorsements: Vec<Endorsement>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CommitReply {
    /// The parts whose saves are not on record.
    pub refused: Vec<PartId>,
    /// The batch's holders that this leader doesn't know to be members. It records no batch that lists one.
    pub strangers: Vec<PeerId>,
}

/// Owner or reader to another replica than the leader's: are these the saved ones, or the ones just before?
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckSaves {
    pub council: u16,
    pub generation: u32,
    pub saves: Vec<SaveToCheck>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SaveToCheck {
    pub part: PartId,
    pub digest: Option<Digest>,
    /// The epoch and the serial that the record must have reached, since a repair has the digest of the save before it.
    pub reached: (u32, u32),
    /// What a reader was told that the save's version is. It will refuse all below that, so it must not be too high.
    pub version: Option<Version>,
}

/// To a replica, from a holder that is told of a long time of training, or from a replica that has just started.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskUnsaved {
    pub council: u16,
    pub generation: u32,
    pub parts: BTreeSet<PartId>,
}

/// For how long a part may have trained since its last save was taken, by one replica's reckoning.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unsaved {
    pub part: PartId,
    pub saved: Option<Digest>,
    pub time_s: u32,
}

/// From an owner that has a replica to that, and to all the others if it leads: a holder's receipt for each save of a batch.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShowReceipts {
    pub council: u16,
    #[serde(deserialize_with = "at_most::<SAVE_BATCH_PARTS_MAX, _, _>")]
    pub vouchers: Vec<Voucher>,
}

/// Follower to leader, for those that it has not been shown.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskReceipts {
    pub council: u16,
    #[serde(deserialize_with = "at_most::<SAVE_BATCH_PARTS_MAX, _, _>")]
    pub saves: Vec<(PartId, Label)>,
}
