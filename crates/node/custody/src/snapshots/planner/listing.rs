//! What a leader tells a reader about its snapshots.

use std::collections::BTreeMap;
use std::time::Duration;

use super::inheriting::SURVIVORS_KNOWN_AFTER;
use super::{Planner, View};
use crate::snapshots::catalog::Manifest;
use crate::snapshots::wire::{Listed, Summary};
use crate::snapshots::{Item, SNAPSHOT_COPIES, SnapshotId};
use crate::state_machine::Copies;

/// The time to enter what the survivors hold.
const LISTED_AFTER: Duration = Duration::from_secs(5);

impl Planner {
    /// `None` while a new leader is still finding out, since "incomplete" would then be a wrong answer.
    pub fn list(&self, view: &View<'_>, locate: Option<SnapshotId>) -> Option<Listed> {
        let (records, catalog) = (&view.council_state.records, &view.council_state.catalog);
        let summaries: Vec<_> =
            catalog.snapshots.values().map(|manifest| self.summary(view, manifest)).collect();
        let is_whole = view.council_state.generation() == 0
            && summaries.iter().all(|summary| summary.parts as usize == records.len());
        let is_known = view.knows_members() && records.values().all(|record| !record.in_census);
        // One member can keep a part in the census, and must not thereby keep the organiser from rolling back.
        let has_waited = view.time_as_leader >= SURVIVORS_KNOWN_AFTER + LISTED_AFTER;
        if !(has_waited || ((is_whole || is_known) && !self.is_in_doubt(view))) {
            return None;
        }
        let mut located = Vec::new();
        if let Some(manifest) = locate.and_then(|id| catalog.snapshots.get(&id)) {
            located.extend(manifest.header.unsaved.iter().map(|&part| (part, None)));
            located.extend(manifest.items().map(|item| {
                let holders = self.likeliest_holders(&item);
                (item.part, Some(Copies { label: item.label, holders }))
            }));
        }
        let mut rolled_back = BTreeMap::new();
        for record in records.values().filter(|record| !record.salvaged) {
            *rolled_back.entry(record.rollback).or_default() += 1;
        }
        let has_come = |&date_s: &u64| !view.is_future(SnapshotId(date_s));
        let reopened_s = catalog.reviewed_s().filter(has_come).unwrap_or(0) + 1;
        Some(Listed {
            now_s: view.now_s.max(catalog.since_s().filter(has_come)?).max(reopened_s),
            reviewed_s: view.council_state.reviewed_s(),
            closed: view.orders.snapshot.filter(|&id| catalog.is_spent(id)),
            summaries,
            located,
            contacts: Vec::new(),
            rolled_back: rolled_back.into_iter().collect(),
        })
    }

    fn summary(&self, view: &View<'_>, manifest: &Manifest) -> Summary {
        // A leader marks its own copy first, with a voucher that proves nothing, since that is its own.
        let is_marked = |item: &Item| {
            self.sure_holders(item).any(|peer| peer != view.me || self.holders_of(item).count() == 1)
        };
        let copies = || {
            manifest
                .items()
                .filter(is_marked)
                .map(|item| self.sure_holders(&item).filter(|&peer| self.counts(peer, &item)).count().max(1))
        };
        Summary {
            id: manifest.header.id,
            rate_scale: f32::from_bits(manifest.header.rate_scale_bits),
            parts: (manifest.header.unsaved.len() + copies().count()) as u32,
            copies: copies().min().unwrap_or(SNAPSHOT_COPIES) as u32,
        }
    }
}
