//! Going back to a save that turned up after its part had gone on without it.

use hivemesh_ids::{PartId, Version};

use super::era::LEAPS_END;
use super::{CouncilState, Effect, PartRecord};
use crate::checkpoint::Copies;
use crate::wire::Reclaim;

impl CouncilState {
    /// Whether the order lets the part go back to that version. A forgotten era may have leapt further than the present one.
    pub fn may_reclaim(&self, order: &Reclaim, part: PartId, version: Version) -> bool {
        self.records.get(&part).is_some_and(|record| {
            let is_forgotten = version.generation == self.generation()
                && record.epoch < version.epoch
                && version.epoch < LEAPS_END;
            !record.in_census
                && order.branches.contains(&(part, record.lineage.since))
                && (record.lineage.has_abandoned(version) || is_forgotten)
        })
    }

    pub(super) fn reclaim(&mut self, order: &Reclaim, part: PartId, copies: Copies) -> Option<Effect> {
        let (version, generation) = (copies.label.version, self.generation());
        let before = self.records.get(&part).filter(|_| self.may_reclaim(order, part, version))?;
        // The forgotten history may have used later epochs than that of its last save.
        let forgotten = if version.generation == generation && version.epoch > before.epoch {
            version.epoch + super::era::EPOCH_LEAP_MIN
        } else {
            0
        };
        let epoch = before.epoch.max(self.era.epoch_floor).max(forgotten);
        let rollback = before.rollback.max(copies.label.rollback);
        let mut record = PartRecord { epoch, given_up: true, ..before.clone() };
        let effect = Self::resume(&mut record, part, Some(copies), generation);
        if !record.given_up {
            // A rollback that was ordered before must not undo this order.
            self.records.insert(part, PartRecord { rewound: true, has_lost: true, rollback, ..record });
        }
        effect
    }
}
