//! The organiser's order to go back to saves that have turned up.

use hivemesh_ids::{PartId, Version};
use hivemesh_net::Identity;
use hivemesh_world::history::Event;

use super::{Archive, ArchiveError};
use crate::config::council_of;
use crate::wire::{Reclaim, ReclaimUpTo};

/// So many fit in one entry of a council's log.
const RECLAIMED_AT_ONCE_MAX: usize = 512;

impl Archive {
    /// Has those of `parts` that went on without a save go back to it, if a running member has it, and returns them. Their
    /// present saves are kept and reported in turn, so the same order undoes this one.
    pub async fn reclaim(&self, organiser: &Identity, parts: &[PartId]) -> Result<Vec<PartId>, ArchiveError> {
        self.reclaim_up_to(organiser, parts, None).await
    }

    /// The same, but it passes over any abandoned save that is later than `up_to`.
    pub async fn reclaim_up_to(
        &self,
        organiser: &Identity,
        parts: &[PartId],
        up_to: Option<Version>,
    ) -> Result<Vec<PartId>, ArchiveError> {
        if organiser.id() != self.directory.organiser.current() {
            return Err(ArchiveError::NotOrganiser);
        }
        let mut reclaimed = Vec::new();
        let is_meant = |&council: &u16| parts.iter().any(|&part| council_of(part, self.councils) == council);
        for council in self.councils.all().filter(is_meant) {
            let records = self.ask(council, None).await?;
            let branches =
                Vec::from_iter(parts.iter().filter_map(|&part| Some((part, records.get(&part)?.since))));
            for branches in branches.chunks(RECLAIMED_AT_ONCE_MAX) {
                for &(part, _) in branches {
                    self.directory.world().record(Event::Order { kind: "give_up", part: Some(part) });
                }
                let order = Reclaim::sign(organiser, council, branches.to_vec());
                reclaimed.extend(self.ask_leader(council, &ReclaimUpTo { order, up_to }).await?);
            }
        }
        Ok(reclaimed)
    }
}
