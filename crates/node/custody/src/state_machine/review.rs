//! A council's review of its own record, which it makes whenever that may have gone back in time.
//!
//! [`Command::Doubt`](super::Command::Doubt) stops every part, and moves it to an epoch that no forgotten history has
//! used. [`Command::Reviewed`](super::Command::Reviewed) lets one go on, from the recorded save or from a later
//! checkpoint that members have shown. Either way its lineage branches, so no holder drops a save that the council has
//! forgotten.
//!
//! Any leader can declare a doubt, so neither command lets it go back past a save, or bring in weights of its own.

use hivemesh_ids::{PartId, Version};
use serde::{Deserialize, Serialize};

use super::{Copies, CouncilState, Effect, PartRecord};
use crate::checkpoint::Label;
use crate::limits::PARTNERS;
use crate::receipt::Voucher;

/// More epochs than a part can have used in a forgotten while: one a minute for six weeks.
pub const EPOCH_LEAP_MIN: u32 = 1 << 16;
/// Up to this many are added at random, so that two councils that start from the same old disks differ too. A
/// generation has room for about 3,500 leaps.
const EPOCH_LEAP_SPREAD: u32 = 1 << 20;
pub const EPOCH_LEAP_MAX: u32 = 2 * (EPOCH_LEAP_MIN + EPOCH_LEAP_SPREAD);
/// From here on an epoch rises by one at a time. A leader can declare thousands of doubts in one entry, and must leave
/// epochs for the heirs and the rollback that come after it.
const LEAPS_END: u32 = 1 << 31;

/// A checkpoint that is later than the recorded save, and may have been saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterSave {
    pub copies: Copies,
    /// Where its own branch began. What lies between the recorded save and this may have been abandoned.
    pub since: Version,
    /// Two members' word that it exists. Followers check the signatures before they append it.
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
    pub fn is_in_review(&self) -> bool {
        self.in_census && (self.lineage.since.generation == 0 || self.lineage.since.epoch > 0)
    }

    /// Whether the part goes on from what a review found, and has yet to be saved again.
    pub fn is_adopted(&self) -> bool {
        self.salvaged && !self.rewound && self.previous.is_some()
    }

    /// Whether every holder of what was adopted has lost it, and this is the save that was on record before.
    pub fn may_fall_back_to(&self, from: Option<&Copies>) -> bool {
        self.is_adopted()
            && self.saved.as_ref().is_some_and(|saved| saved.holders.is_empty())
            && self.previous == from.map(|copies| copies.label.digest)
    }

    /// The part has just left a review without this save, which was later than what it goes on from.
    pub(super) fn note_forgotten(&mut self, part: PartId, lost: Version) -> Option<Effect> {
        let resumed = self.saved_version();
        let is_lost = !self.in_census
            && lost.generation == self.lineage.since.generation
            && lost < self.lineage.since
            && Some(lost) > resumed;
        self.has_lost |= is_lost;
        is_lost.then_some(Effect::Lost { part, lost, resumed })
    }

    /// Whether a later checkpoint can't descend from the recorded save, though no rollback lies between them.
    pub fn has_more_steps_than(&self, label: Label) -> bool {
        self.saved.as_ref().is_some_and(|saved| {
            label.version.step < saved.label.version.step && label.rollback <= saved.label.rollback
        })
    }

    /// Whether this checkpoint could have been saved after the recorded one. Those that the organiser has rolled back
    /// or given up could not.
    pub fn may_be_followed_by(&self, label: Label) -> bool {
        label.version.generation == self.lineage.since.generation
            && label.version >= self.lineage.since
            && label.version.epoch < self.epoch.max(LEAPS_END + EPOCH_LEAP_MAX)
            && (!self.rewound || label.rollback >= self.rollback)
            && self.saved_version() < Some(label.version)
    }
}

impl CouncilState {
    pub fn highest_epoch(&self) -> u32 {
        self.records.values().map(|record| record.epoch).max().unwrap_or(0)
    }

    /// The epoch for a doubt, given a random number. It is also beyond `seen`, as far as one leap can reach.
    pub fn epoch_after_leap(&self, seen: u32, draw: u64) -> u32 {
        let highest = self.highest_epoch();
        leap(seen.clamp(highest, highest.saturating_add(EPOCH_LEAP_MAX / 2)), draw)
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

    pub(super) fn end_review(
        &mut self,
        part: PartId,
        epoch: u32,
        later: Option<LaterSave>,
        effects: &mut Vec<Effect>,
    ) {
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
        effects.extend(
            record.saved.clone().filter(|_| !record.salvaged).map(|saved| Effect::Saved(part, saved)),
        );
    }
}

fn leap(epoch: u32, draw: u64) -> u32 {
    epoch.saturating_add(EPOCH_LEAP_MIN + (draw % u64::from(EPOCH_LEAP_SPREAD)) as u32)
}
