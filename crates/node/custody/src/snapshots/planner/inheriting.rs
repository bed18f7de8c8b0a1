//! Parts of snapshots that are on the members' disks and not in the catalog: those of an earlier generation, those that
//! a leader was taking when it died, and those that were forgotten while most calendars were wrong.
//!
//! One member may lie about what it holds, so it takes the word of two.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::PeerId;

use super::{Planner, View};
use crate::snapshots::wire::Proposal;
use crate::snapshots::{Change, Header, Item, SnapshotId};

/// By then a new generation's census has begun, and every running member has said what it holds.
pub(super) const SURVIVORS_KNOWN_AFTER: Duration = Duration::from_secs(30);

impl Planner {
    /// The headers that members hold and that are believed.
    pub(super) fn held_headers(&self, view: &View<'_>) -> BTreeMap<SnapshotId, &Header> {
        let mut holders = BTreeMap::<&Header, BTreeSet<PeerId>>::new();
        for (&peer, holder) in &self.members {
            let unknown =
                holder.headers().iter().filter(|one| !view.catalog().snapshots.contains_key(&one.id));
            unknown.for_each(|header| _ = holders.entry(header).or_default().insert(peer));
        }
        let mut believed: Vec<_> =
            holders.iter().filter(|(one, peers)| view.believes(peers, one.id)).collect();
        believed.sort_by_key(|(_, peers)| peers.len());
        believed.into_iter().map(|(&header, _)| (header.id, header)).collect()
    }

    pub(super) fn inherited(&self, view: &View<'_>) -> Vec<Proposal> {
        if !view.knows_members() {
            return Vec::new();
        }
        let catalog = view.catalog();
        let mut proposals = Vec::new();
        for (id, header) in self.held_headers(view) {
            let ordered = view.retention.is_ordered(id);
            // Its holders have yet to drop it.
            let is_over = view.has_expired(id)
                && (catalog.ended().any(|ended| ended == id) || view.later(id).any(|one| view.is_full(one)));
            let holders = self
                .members
                .iter()
                .filter(|(peer, holder)| view.may_witness(**peer, id) && holder.headers().contains(header));
            let witnesses = Vec::from_iter(holders.filter_map(|(&peer, holder)| {
                Some((peer, *holder.items().iter().find(|item| item.id == id)?))
            }));
            let Some(&witness) = witnesses.get(view.turn(witnesses.len())) else { continue };
            if !is_over && catalog.has_place(ordered) {
                let change = Change::Inherit { header: header.clone(), ordered };
                proposals.push(Proposal { change, witness: Some(witness) });
            }
        }
        let mut rivals = BTreeMap::<_, Vec<(usize, Item)>>::new();
        for (item, holders) in self.holders.iter().filter(|(item, _)| view.lacks(item)) {
            rivals.entry((item.id, item.part)).or_default().push((holders.len(), *item));
        }
        // A leader that died while it took a snapshot may have left a stray copy, which nobody repaired.
        let most_held = rivals.into_values().filter_map(|items| {
            let (_, item) = *items.iter().max()?;
            // After a loss that ends a generation, many parts have only one copy left.
            let is_last_copy = items.len() == 1
                && view.council_state.is_inherited(item.id)
                && item.label.version.generation < view.council_state.generation()
                && view.time_as_leader >= SURVIVORS_KNOWN_AFTER;
            (view.believes(&self.holders[&item], item.id) || is_last_copy).then_some(item)
        });
        proposals.extend(most_held.filter_map(|item| self.entry(view, item)));
        proposals
    }
}

impl View<'_> {
    fn believes(&self, holders: &BTreeSet<PeerId>, id: SnapshotId) -> bool {
        holders.len() >= 2 || holders.iter().any(|&holder| self.council_state.inherits_from(holder, id))
    }
}
