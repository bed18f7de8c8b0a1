//! The logs of disk formats 1 and 2, which had no witnesses.
//!
//! Their entries may hold commands that no leader may propose any more: those of a *review*, in which a council asked its
//! members for later saves than it had on record. Such a log is replayed once, and its council restarts from the end of it. A part
//! that is then still in review goes on as in a census.

use std::collections::BTreeMap;

use hivemesh_ids::{PartId, Version};
use serde::{Deserialize, Serialize};

use super::era::LEAPS_END;
use super::{Authority, Catalog, CouncilState, PartRecord};
use crate::checkpoint::{Copies, Label};
use crate::codec::decode;
use crate::consensus::{AppliedState, Base, Configuration, LogId, LogTail, PersistentState, ReplicaId};
use crate::limits::PARTNERS;
use crate::receipt::Voucher;

const EPOCH_LEAP_MIN: u32 = 1 << 16;
const EPOCH_LEAP_SPREAD: u32 = 1 << 20;
const EPOCH_LEAP_MAX: u32 = 2 * (EPOCH_LEAP_MIN + EPOCH_LEAP_SPREAD);

/// The configuration, and the fields that a [`CouncilState`] had.
pub type StoredState = (Configuration, Authority, u32, BTreeMap<PartId, PartRecord>, Catalog);

pub fn read_log(frame: &[u8]) -> Option<PersistentState<CouncilState>> {
    let (generation, replica, base_at, state, tail): (u32, ReplicaId, LogId, Option<StoredState>, LogTail) =
        decode(frame)?;
    let base = state.map(|(configuration, authority, salt, records, catalog)| {
        let (witnesses, era, era_ends, basis) = Default::default();
        let machine = CouncilState { authority, salt, records, catalog, witnesses, era, era_ends };
        Base { state: AppliedState { configuration, machine }, basis }
    });
    Some(PersistentState { generation, replica, base_at, base, tail })
}

/// A checkpoint that is later than the recorded save, and may have been saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterSave {
    pub copies: Copies,
    /// Where its own branch began. What lies between the recorded save and this may have been abandoned.
    pub since: Version,
    /// Two members' word that it exists.
    pub vouchers: [Voucher; 2],
}

impl LaterSave {
    fn is_sound(&self, part: PartId) -> bool {
        let (Copies { label, holders }, [one, other]) = (&self.copies, &self.vouchers);
        let bears_out =
            |voucher: &Voucher| voucher.names(part, *label) && holders.contains(&voucher.receipt.holder);
        one.receipt.holder != other.receipt.holder
            && self.vouchers.iter().all(bears_out)
            && holders.len() <= PARTNERS + 2
    }
}

impl PartRecord {
    /// A review shares its flag with a census. But only a census comes before the generation's first branch.
    fn is_in_review(&self) -> bool {
        self.in_census && (self.lineage.since.generation == 0 || self.lineage.since.epoch > 0)
    }

    /// Whether a later checkpoint can't descend from the recorded save, though no rollback lies between them.
    fn has_more_steps_than(&self, label: Label) -> bool {
        self.saved.as_ref().is_some_and(|saved| {
            label.version.step < saved.label.version.step && label.rollback <= saved.label.rollback
        })
    }

    /// Whether this checkpoint could have been saved after the recorded one. Those that the organiser has rolled back
    /// or given up could not.
    fn may_be_followed_by(&self, label: Label) -> bool {
        label.version.generation == self.lineage.since.generation
            && label.version >= self.lineage.since
            && label.version.epoch < self.epoch.max(LEAPS_END + EPOCH_LEAP_MAX)
            && (!self.rewound || label.rollback >= self.rollback)
            && self.saved_version() < Some(label.version)
    }
}

impl CouncilState {
    /// A census or a review went on without this save.
    pub(super) fn note_missed(&mut self, (part, lost): (PartId, Version)) {
        let generation = self.generation();
        let Some(record) = self.records.get_mut(&part).filter(|record| !record.in_census) else { return };
        if lost.generation < generation && record.inherited[1] < Some(lost) {
            (record.inherited[1], record.has_lost) = (Some(lost), true);
        }
        let since = record.lineage.since;
        record.has_lost |=
            lost.generation == since.generation && lost < since && Some(lost) > record.saved_version();
    }

    pub(super) fn begin_review(&mut self, epoch: u32) {
        if !epoch.checked_sub(self.highest_epoch()).is_some_and(|leap| (1..=EPOCH_LEAP_MAX).contains(&leap)) {
            return;
        }
        let epoch = epoch.min(LEAPS_END.max(self.highest_epoch() + 1));
        for record in self.records.values_mut() {
            (record.epoch, record.serial, record.in_census) = (epoch, 0, true);
        }
    }

    pub(super) fn end_review(&mut self, part: PartId, epoch: u32, later: Option<LaterSave>) {
        let generation = self.generation();
        let is_meant = |record: &&mut PartRecord| record.is_in_review() && record.epoch == epoch;
        let Some(record) = self.records.get_mut(&part).filter(is_meant) else { return };
        if let Some(later) = later {
            let label = later.copies.label;
            if !(later.is_sound(part) && record.may_be_followed_by(label)) {
                return;
            }
            if record.has_more_steps_than(label) {
                // The forgotten history went on without the recorded save, whose copies must be kept.
                let epoch_start = Version { step: 0, ..label.version };
                let is_told = Some(later.since) > record.saved_version();
                let since = if is_told { later.since.min(epoch_start) } else { epoch_start };
                (record.lineage, record.has_lost) = (record.lineage.branch(None, since), true);
            } else if later.since > record.lineage.since {
                record.lineage =
                    record.lineage.branch(record.saved_version(), later.since.min(label.version));
            }
            // The forgotten history may have had a leap of its own.
            if label.version.epoch >= epoch {
                record.epoch = leap(label.version.epoch, epoch.into());
            }
            (record.previous, record.rollback) = (record.saved_digest(), label.rollback);
            (record.saved, record.salvaged, record.given_up) = (Some(later.copies), true, false);
        } else if record.given_up {
            // Readers may have seen a later save, so they wait for the next. That also ends the order, which would
            // otherwise cover holders that go away afterwards.
            (record.salvaged, record.rewound) = (true, true);
        }
        let since = Version { generation, epoch: record.epoch, step: 0 };
        (record.lineage, record.in_census) = (record.lineage.branch(record.saved_version(), since), false);
    }
}

fn leap(epoch: u32, draw: u64) -> u32 {
    epoch.saturating_add(EPOCH_LEAP_MIN + (draw % u64::from(EPOCH_LEAP_SPREAD)) as u32)
}
