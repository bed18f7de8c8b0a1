//! A leader accepts no save without the receipts of two holders that have each checked it against the last.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId};

use crate::receipt::{CLOCK_SLACK, CREDIT_MAX, FIRST_CREDIT, RECEIPTS_MIN, ReceiptEntry, StorageReceipt};
use crate::state_machine::{CouncilState, Owner};
use crate::wire::SaveBatch;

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
                Some((receipt.holder, entries.filter(|_| is_holder)?.elapsed_s?))
            };
            let claims: BTreeMap<PeerId, u32> = receipts.iter().filter_map(claim).collect();
            let claimed = claims.values().max().filter(|_| claims.len() >= RECEIPTS_MIN);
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
