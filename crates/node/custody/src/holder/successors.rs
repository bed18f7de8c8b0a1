//! Before a holder drops a copy for a later save, it makes sure that the later one exists.
//!
//! The council's record doesn't show that. Only the leader checks receipts, so it can record a save of its own on
//! members who never saw it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use hivemesh_ids::{PartId, PeerId, Version};

use super::CopyHolder;
use crate::checkpoint_store::ObsoleteCopy;
use crate::limits::{CALL_TIME, COPIES_MIN, HOLDERS_MAX};
use crate::wire::{AskHeld, SaveStatus};

impl CopyHolder {
    /// The versions of these parts that are on this disk as saves.
    pub fn versions(&self, parts: &BTreeSet<PartId>) -> Vec<(PartId, Version)> {
        let labels = self.context.store.readable_labels().into_iter();
        labels.filter(|(part, _)| parts.contains(part)).map(|(part, label)| (part, label.version)).collect()
    }

    /// Those of the `copies` whose part's last save, if it has one, is on this disk or on three other members'. Two would not do,
    /// since two replicas can speak for their council.
    /// A still later save will do, since the holders may have moved on by the time that they are asked.
    pub(super) async fn with_successors(
        &self,
        mut copies: Vec<ObsoleteCopy>,
        statuses: &[SaveStatus],
    ) -> Vec<ObsoleteCopy> {
        let (directory, held) = (&self.context.directory, self.context.store.readable_labels());
        let status_of = |part| statuses.iter().find(|status| status.part == part);
        let is_here = |part| {
            status_of(part).is_some_and(|one| one.saved.is_none_or(|saved| held.contains(&(part, saved))))
        };
        let mut questions = BTreeMap::<PeerId, BTreeSet<PartId>>::new();
        for &ObsoleteCopy { part, .. } in copies.iter().filter(|copy| !is_here(copy.part)) {
            for &holder in status_of(part).iter().flat_map(|status| status.holders.iter().take(HOLDERS_MAX)) {
                questions.entry(holder).or_default().insert(part);
            }
        }
        let ask = async |(holder, saves_of)| {
            let question = AskHeld { saves_of, ..AskHeld::default() };
            let versions = directory.call(holder, &question, CALL_TIME).await.ok().map(|held| held.saves);
            // A member can make any number of keys for its pure clients.
            versions.filter(|_| directory.net.member_behind(holder) == holder)
        };
        let answers = join_all(questions.into_iter().map(ask)).await;
        let is_elsewhere = |copy: &ObsoleteCopy| {
            let Some(saved) = status_of(copy.part).and_then(|status| status.saved) else { return false };
            let succeeds = |&(part, version): &(PartId, Version)| {
                part == copy.part && version >= saved.version && version != copy.label.version
            };
            answers.iter().flatten().filter(|versions| versions.iter().any(succeeds)).count() >= COPIES_MIN
        };
        copies.retain(|copy| is_here(copy.part) || is_elsewhere(copy));
        copies
    }
}
