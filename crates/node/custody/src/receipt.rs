//! A holder's signed word that it has synced some checkpoints. A leader accepts no save without two, one of them
//! from a holder that has checked it against the last.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{Certificate, Identity, Net, Signature, at_most, verify};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Digest, Label};
use crate::codec::encode;
use crate::limits::{BUNDLE_PARTS_MAX, COPIES_MIN};
use crate::state_machine::{CouncilState, Owner, SaveBatch};

/// With the owner's own copy, these make the three of a save.
pub const RECEIPTS_MIN: usize = COPIES_MIN - 1;
/// An owner's clock may run this much faster than the leader's, which also lets one that was refused catch up.
pub const CLOCK_SLACK: u32 = 2;
/// An owner may carry over this much time that has passed and that it has not claimed. It may also carry over the whole
/// wait for its last save, because that checkpoint may have been taken before the wait began.
pub const CREDIT_MAX: Duration = Duration::from_secs(120);
/// What each part has when a leader takes office: for the save that was under way, and for the next.
const FIRST_CREDIT: Duration = CREDIT_MAX.saturating_mul(2);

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

    /// Whether its signer has checked this very checkpoint against the same base.
    pub fn shows_check_of(&self, wanted: ReceiptEntry) -> bool {
        let is_it = |one: &ReceiptEntry| {
            one.elapsed_s.is_some() && ReceiptEntry { elapsed_s: wanted.elapsed_s, ..*one } == wanted
        };
        self.receipt.entries.iter().any(is_it)
    }
}

/// A leader's check of receipts. It keeps time for each part, so that an owner can't claim more than has passed.
pub struct ReceiptCheck {
    /// When this leader took office, and for how long it had by then seen each part go unsaved.
    began: Instant,
    unsaved: BTreeMap<PartId, Duration>,
    /// When each part's last save was accepted, and the unclaimed time that was then left.
    credits: BTreeMap<PartId, (Instant, Duration)>,
}

impl ReceiptCheck {
    pub fn new(now: Instant, unsaved: BTreeMap<PartId, Duration>) -> Self {
        Self { began: now, unsaved, credits: BTreeMap::new() }
    }

    /// Whether other holders have checked each of the batch's new saves against what the council's state has as saved.
    pub fn admit(
        &mut self,
        council_state: &CouncilState,
        by: Owner,
        batch: &SaveBatch,
        receipts: &[StorageReceipt],
        now: Instant,
    ) -> bool {
        let mut credits = BTreeMap::new();
        for save in &batch.saves {
            let Some(copies) = council_state.would_accept(by, &batch.holders, save) else { continue };
            let saved =
                council_state.records.get(&save.part).and_then(|record| Some(record.saved.as_ref()?.label));
            let (base, digest) = (saved.map(|label| label.digest), save.label.hash(save.part));
            let claim = |receipt: &StorageReceipt| {
                let is_holder = receipt.holder != by.peer && copies.holders.contains(&receipt.holder);
                let is_it =
                    |one: &&ReceiptEntry| (one.digest, one.serial, one.base) == (digest, save.serial, base);
                let entries = receipt.entries.iter().find(is_it);
                Some((receipt.holder, entries.filter(|_| is_holder)?.elapsed_s))
            };
            let claims: BTreeMap<PeerId, Option<u32>> = receipts.iter().filter_map(claim).collect();
            let claimed = claims.values().flatten().max().filter(|_| claims.len() >= RECEIPTS_MIN);
            let Some(credit) = claimed.and_then(|&elapsed_s| self.credit_after(save.part, elapsed_s, now))
            else {
                return false;
            };
            // A repair leaves the part's later work unsaved, and so leaves it the time that it will claim for that.
            let is_repair =
                claimed == Some(&0) && saved.is_some_and(|label| label.weights == save.label.weights);
            credits.insert(save.part, Some((now, credit)).filter(|_| !is_repair));
        }
        let is_admitted = receipts.len() <= RECEIPTS_MIN * batch.saves.len()
            && (credits.is_empty() || receipts.iter().all(StorageReceipt::is_genuine));
        let spent = credits.into_iter().filter_map(|(part, credit)| Some((part, credit?)));
        self.credits.extend(spent.filter(|_| is_admitted));
        is_admitted
    }

    fn credit_after(&self, part: PartId, elapsed_s: u32, now: Instant) -> Option<Duration> {
        let (waited, credit) = match self.credits.get(&part) {
            Some(&(then, credit)) => (now.saturating_duration_since(then), credit),
            None => {
                let before = self.unsaved.get(&part).copied().unwrap_or_default();
                (before + now.saturating_duration_since(self.began), FIRST_CREDIT)
            }
        };
        let left =
            credit.saturating_add(waited * CLOCK_SLACK).checked_sub(Duration::from_secs(elapsed_s.into()))?;
        Some(left.min(CREDIT_MAX + waited))
    }
}
