//! What a leader tells a reader about its snapshots.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use super::{Planner, View};
use crate::checkpoint::Copies;
use crate::snapshots::{Item, ManifestId, SNAPSHOT_COPIES};
use crate::state_machine::catalog::Entry;
use crate::wire::{Listed, Summary};

impl Planner {
    /// `None` while a new leader is still finding out, since "incomplete" would then be a wrong answer.
    pub fn list(&self, view: &View<'_>, locate: Option<ManifestId>) -> Option<Listed> {
        let (records, catalog) = (&view.council_state.records, view.catalog());
        let since_s = catalog.since_s().filter(|_| !view.needs_dating())?;
        let summaries: Vec<_> = catalog.entries().map(|entry| self.summary(entry)).collect();
        let is_whole = summaries.iter().all(|summary| summary.parts as usize == records.len());
        let is_known = view.knows_members() && records.values().all(|record| !record.in_census);
        // One member can keep a part in the census, and must not thereby keep the organiser from rolling back.
        if !(view.has_waited_for_survivors() || ((is_whole || is_known) && self.has_found_all(view))) {
            return None;
        }
        let mut located = Vec::new();
        if let Some(entry) = locate.and_then(|key| catalog.find(key.id, Some(key.hash))) {
            located.extend(entry.header.unsaved.iter().map(|&part| (part, None)));
            located.extend(entry.items().map(|item| {
                let holders = self.likeliest_holders(&item);
                (item.part, Some(Copies { label: item.label, holders }))
            }));
        }
        let mut rolled_back = BTreeMap::new();
        for record in records.values().filter(|record| !record.salvaged) {
            *rolled_back.entry(record.rollback).or_default() += 1;
        }
        Some(Listed {
            now_s: view.now_s.max(since_s),
            since_s,
            summaries,
            located,
            contacts: Vec::new(),
            rolled_back: rolled_back.into_iter().collect(),
        })
    }

    /// A copy counts once its holder has the manifest too, since it then outlasts the catalog. A disk that was full
    /// before the manifest came may never take it.
    fn summary(&self, entry: &Entry) -> Summary {
        let has_manifest = |peer: &PeerId| {
            let holder = self.members.get(peer).zip(entry.closed());
            holder.is_some_and(|(holder, key)| holder.keeps(key) || !holder.has_room)
        };
        let copies_of = |item: Item| {
            let holders: Vec<_> = self.holders_of(&item).filter(has_manifest).collect();
            (!holders.is_empty())
                .then(|| holders.iter().filter(|&&peer| self.counts(peer, &item)).count().max(1))
        };
        let copies: Vec<_> = entry.items().filter_map(copies_of).collect();
        Summary {
            id: entry.header.id,
            hash: entry.hash,
            rate_scale: f32::from_bits(entry.header.rate_scale_bits),
            stamps: entry.header.stamps,
            parts: entry.hash.map_or(0, |_| entry.header.unsaved.len() + copies.len()) as u32,
            copies: copies.into_iter().min().unwrap_or(SNAPSHOT_COPIES.min(self.members.len())) as u32,
        }
    }
}
