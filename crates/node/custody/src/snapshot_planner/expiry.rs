//! Which snapshots a leader proposes to forget. One whose time is up stays for as long as nothing can take its place.

use hivemesh_ids::PartId;

use super::{Planner, View};
use crate::snapshots::{Manifest, SnapshotId};
use crate::state_machine::catalog::Entry;

impl Planner {
    pub(super) fn expired(&self, view: &View<'_>) -> Vec<SnapshotId> {
        let (records, catalog) = (&view.council_state.records, &view.council_state.catalog);
        if view.councils > 1 && view.elsewhere.is_none() {
            return Vec::new();
        }
        let has = |manifest: &Manifest, part: PartId| {
            manifest.is_unsaved(part)
                || manifest.item(part).is_some_and(|item| self.holders.contains_key(&item))
        };
        let is_complete = |manifest: &Manifest| {
            records.keys().all(|&part| has(manifest, part))
                && view.elsewhere.is_none_or(|all| all.complete.contains(&manifest.header.id))
        };
        // A lone holder may be lying.
        let is_successor = |entry: &Entry| {
            entry.hash.is_some()
                && is_complete(entry)
                && entry.items().all(|item| self.holders_of(&item).count() >= 2)
        };
        let is_out_of_reach = |part: &PartId| {
            let mut holders =
                records.get(part).into_iter().flat_map(|one| &one.saved).flat_map(|one| &one.holders);
            !holders.any(|holder| self.members.contains_key(holder))
        };
        let is_room_needed = view.is_last_one_short() && self.members.values().any(|one| !one.has_room);
        let may_go = |&id: &SnapshotId| {
            let has_last_copies = |manifest: &Manifest| {
                let mut waiting = manifest.labels.keys().filter(|part| is_out_of_reach(part));
                waiting.any(|&part| has(manifest, part) && !view.later(id).any(|later| has(later, part)))
            };
            // The newest that is full may be complete again as soon as a holder returns.
            let is_needed = || {
                catalog.entries_of(id).any(|entry| is_complete(entry) || has_last_copies(entry))
                    || view.elsewhere.is_some_and(|all| view.is_newest_full_with(id, all))
                    || view.is_newest_full(id)
            };
            view.is_over(id, view.elsewhere, is_room_needed)
                && (view.later(id).any(is_successor) || (view.knows_members() && !is_needed()))
        };
        catalog.snapshots.keys().copied().filter(may_go).collect()
    }
}
