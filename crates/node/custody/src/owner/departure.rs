//! Counting the parts whose last steps are lost while this node leaves.
//!
//! The commit of a handover's last save also ends the epoch, and that news may come before the commit's answer. But the
//! epoch ends in just the same way if the leader has taken this node for dead. Only the council's record tells which it was.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use futures::future::join_all;
use hivemesh_ids::PartId;

use super::PartOwner;
use super::due::SizeClass;
use super::part::OwnedPart;
use crate::wire::CheckSaves;

/// The parts that were taken away with steps that no save was known to have.
#[derive(Default)]
pub struct Departure {
    taken: usize,
    /// Each will say how many of those the council has recorded after all.
    recorded: Vec<oneshot::Receiver<usize>>,
}

impl PartOwner {
    pub fn begin_departure(&self) {
        *self.departure.lock() = Some(Departure::default());
    }

    /// How many parts have steps that no save is known to have, among those that this node has had since it began to leave.
    pub async fn end_departure(&self) -> usize {
        let Departure { taken, recorded } = self.departure.lock().take().unwrap_or_default();
        let unsaved = taken + self.unsaved_parts();
        unsaved - join_all(recorded).await.into_iter().flatten().sum::<usize>()
    }

    /// Call it before the host evicts the parts.
    pub(super) fn note_taken_away(&self, council: u16, parts: &BTreeMap<PartId, OwnedPart>) {
        let Some(departure) = &mut *self.departure.lock() else { return };
        let unsaved = parts.iter().filter(|&(&part, owned)| self.would_lose_steps(part, owned));
        departure.taken += unsaved.clone().count();
        // The submitted saves of one size are one batch, which is recorded whole or not at all.
        for size in SizeClass::ALL {
            let batch = unsaved.clone().filter(|&(&part, _)| self.size_of(part) == size);
            let submitted = batch.filter(|&(&part, owned)| self.has_submitted_all_steps(part, owned));
            let saves = submitted.filter_map(|(&part, owned)| Some(owned.submitted?.to_check(part)));
            let generation = self.context.directory.generation(council);
            let question = CheckSaves { council, generation, saves: saves.collect() };
            if !question.saves.is_empty() {
                departure.recorded.push(self.count_recorded(question));
            }
        }
    }

    /// It asks at once, since a replica that restarts remembers only a part's last two saves.
    fn count_recorded(&self, question: CheckSaves) -> oneshot::Receiver<usize> {
        let (directory, (sender, recorded)) = (self.context.directory.clone(), oneshot::channel());
        self.world().spawn(async move {
            let opinions = directory.ask_all(directory.signers(question.council, &[]), &question).await;
            _ = sender.send(if opinions.is_carried() { question.saves.len() } else { 0 });
        });
        recorded
    }
}
