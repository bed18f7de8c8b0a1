//! A council's list of the checkpoints in one snapshot, and the seal with which its holders keep it.

use std::collections::BTreeMap;

use hivemesh_ids::PartId;
use hivemesh_trust::{Chain, SIGNERS};
use serde::{Deserialize, Serialize};

use super::{Header, Item, SnapshotId};
use crate::checkpoint::{Digest, Label};
use crate::codec::encode;
use crate::receipt::{ReceiptEntry, Voucher};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub header: Header,
    pub labels: BTreeMap<PartId, Label>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ManifestId {
    pub id: SnapshotId,
    pub hash: u64,
}

/// Shows, with nothing but the organiser's id, that a council closed a manifest. So one holder can give a council back a
/// snapshot that it has lost, and no member can make one up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub chain: Chain,
    /// Those of two of the chain's last signers.
    pub vouchers: [Voucher; SIGNERS],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub manifest: Manifest,
    pub seal: Seal,
}

impl Manifest {
    fn digest(&self) -> [u8; 32] {
        blake3::derive_key("hivemesh snapshot manifest", &encode(self))
    }

    pub fn key(&self) -> ManifestId {
        let digest = self.digest();
        ManifestId { id: self.header.id, hash: u64::from_le_bytes(std::array::from_fn(|byte| digest[byte])) }
    }

    /// What a replica signs to seal it.
    pub fn receipt_entry(&self) -> ReceiptEntry {
        let digest = self.digest();
        let digest = Digest(std::array::from_fn(|byte| digest[byte]));
        ReceiptEntry { digest, serial: 0, base: None, elapsed_s: None }
    }

    /// The last rollback that its parts have been through. `None` if an earlier release began it.
    pub fn side(&self) -> Option<u64> {
        Some(self.header.stamps?.rollback)
    }

    pub fn item(&self, part: PartId) -> Option<Item> {
        Some(Item { id: self.header.id, part, label: *self.labels.get(&part)? })
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.labels.iter().map(|(&part, &label)| Item { id: self.header.id, part, label })
    }

    pub fn lists(&self, item: &Item) -> bool {
        self.item(item.part) == Some(*item)
    }

    /// How many it has, whether or not their holders are running.
    pub fn parts(&self) -> usize {
        self.labels.len() + self.header.unsaved.len()
    }

    pub fn is_unsaved(&self, part: PartId) -> bool {
        self.header.unsaved.binary_search(&part).is_ok()
    }

    pub fn lacks(&self, part: PartId) -> bool {
        !self.labels.contains_key(&part) && !self.is_unsaved(part)
    }
}
