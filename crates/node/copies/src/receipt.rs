//! A holder's signed word that it has synced some checkpoints.

use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{Certificate, Identity, Net, Signature, at_most, verify};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Digest, Label};
use crate::codec::encode;
use crate::limits::{BUNDLE_PARTS_MAX, COPIES_MIN};

/// With the owner's own copy, these make the three of a save.
pub const RECEIPTS_MIN: usize = COPIES_MIN - 1;
/// An owner's clock may run this much faster than the leader's, which also lets one that was refused catch up.
pub const CLOCK_SLACK: u32 = 2;
/// An owner may carry over this much time that has passed and that it has not claimed. It may also carry over the whole
/// wait for its last save, because that checkpoint may have been taken before the wait began.
pub const CREDIT_MAX: Duration = Duration::from_secs(120);
/// What is believed of a part that nobody has watched: for the save that was under way, and for the next.
pub const FIRST_CREDIT: Duration = CREDIT_MAX.saturating_mul(2);

/// One checkpoint on a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptEntry {
    /// A hash of its part and its whole label. The checkpoint's own digest covers those too, but a leader can't check
    /// that, since it never sees the bytes.
    pub digest: Digest,
    /// Holders drop a copy once a later number is saved, so it must not be committed under another.
    pub serial: u32,
    /// The digest of the last save, or `None` for the initial weights.
    pub base: Option<Digest>,
    /// The training time that the owner claims since that save. `None` if the holder did not check the movement.
    pub elapsed_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageReceipt {
    /// The signer. On the voucher that is kept with a holder's copy, that is the part's owner.
    pub holder: PeerId,
    #[serde(deserialize_with = "at_most::<BUNDLE_PARTS_MAX, _, _>")]
    pub entries: Vec<ReceiptEntry>,
    pub signature: Signature,
}

impl StorageReceipt {
    const DOMAIN: &str = "hivemesh receipt";

    pub fn sign(holder: &Identity, entries: &[ReceiptEntry]) -> Signature {
        holder.sign(Self::DOMAIN, &encode(&entries))
    }

    pub fn is_genuine(&self) -> bool {
        self.entries.len() <= BUNDLE_PARTS_MAX
            && verify(self.holder, Self::DOMAIN, &encode(&self.entries), &self.signature)
    }
}

/// A receipt that is kept on disk with another member's copy. It lets that member show, after the council has lost
/// its record, that the copy is not its own invention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub receipt: StorageReceipt,
    /// The signer may be gone by then, so this shows that its key was a member's.
    pub certificate: Option<Certificate>,
}

impl Voucher {
    pub fn sign(net: &Net, entries: Vec<ReceiptEntry>) -> Self {
        let signature = StorageReceipt::sign(net.identity(), &entries);
        Self {
            receipt: StorageReceipt { holder: net.id(), entries, signature },
            certificate: net.certificate(),
        }
    }

    pub fn is_from_a_member(&self, net: &Net) -> bool {
        self.receipt.is_genuine() && net.is_member(self.receipt.holder, self.certificate.as_ref())
    }

    pub fn names(&self, part: PartId, label: Label) -> bool {
        let digest = label.hash(part);
        self.receipt.entries.iter().any(|entry| entry.digest == digest)
    }
}
