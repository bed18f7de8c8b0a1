//! Parts of snapshots that are on the members' disks and not in the catalog: those of an earlier generation, those that
//! a leader was taking when it died, and those that were forgotten while most calendars were wrong.
//!
//! One member may lie about what it holds, so it takes the word of two. Each either holds the copy or has signed its
//! voucher, so one surviving holder is still enough.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::PeerId;

use super::{Planner, SnapshotHolder, View};
use crate::limits::SAVE_BATCH_PARTS_MAX;
use crate::snapshots::wire::Proposal;
use crate::snapshots::{Change, Header, Item, SnapshotId};

/// By then a new generation's census has begun, and every running member has said what it holds.
pub(super) const SURVIVORS_KNOWN_AFTER: Duration = Duration::from_secs(30);

impl Planner {
    /// For each member: the copies that only it has or has marked, that the catalog lacks, and whose vouchers it has yet to show.
    pub(super) fn unproven(&self, view: &View<'_>) -> BTreeMap<PeerId, Vec<Item>> {
        let is_unproven = |holder: &SnapshotHolder, item: &Item| {
            (view.lacks(item) || !view.catalog().snapshots.contains_key(&item.id))
                // A leader that is taking a snapshot knows what it asked for, unless the council has forgotten that.
                && (self.is_in_doubt(view) || !view.is_taking(item.id))
                && (self.holders_of(item).count() == 1
                    || (self.sure_holders(item).count() == 1 && !holder.unentered().any(|other| other == *item)))
                && !holder.vouched.contains_key(item)
        };
        let of = |(&peer, holder): (&PeerId, &SnapshotHolder)| {
            let items = holder.items().iter().filter(|item| is_unproven(holder, item));
            (peer, items.copied().take(SAVE_BATCH_PARTS_MAX).collect())
        };
        self.members.iter().map(of).collect()
    }

    /// Whether the member has shown another's voucher for a copy under this header: for `item`, if one is named.
    fn is_vouched(&self, member: PeerId, header: &Header, item: Option<Item>) -> bool {
        let mut vouched = self.members.get(&member).into_iter().flat_map(|holder| &holder.vouched);
        vouched.any(|(&held, under)| under.as_ref() == Some(header) && item.is_none_or(|item| item == held))
    }

    /// The headers that members hold and that are believed.
    pub(super) fn held_headers(&self, view: &View<'_>) -> BTreeMap<SnapshotId, &Header> {
        let mut holders = BTreeMap::<&Header, BTreeSet<PeerId>>::new();
        for (&peer, holder) in &self.members {
            let unknown =
                holder.headers().iter().filter(|one| !view.catalog().snapshots.contains_key(&one.id));
            unknown.for_each(|header| _ = holders.entry(header).or_default().insert(peer));
        }
        let is_believed = |(header, peers): &(&&Header, &BTreeSet<PeerId>)| {
            view.believes(peers, header.id) || peers.iter().any(|&peer| self.is_vouched(peer, header, None))
        };
        let mut believed: Vec<_> = holders.iter().filter(is_believed).collect();
        believed.sort_by_key(|(_, peers)| peers.len());
        believed.into_iter().map(|(&header, _)| (header.id, header)).collect()
    }

    /// A council that may have entered another checkpoint and forgotten it takes only one that it is known to have entered.
    pub(super) fn may_inherit(&self, view: &View<'_>, item: &Item) -> bool {
        view.lacks(item) && (view.catalog().has_witnessed(item.id) || self.is_surely_held(item))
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
        for (item, holders) in self.holders.iter().filter(|(item, _)| self.may_inherit(view, item)) {
            rivals.entry((item.id, item.part)).or_default().push((holders.len(), *item));
        }
        // A leader that died while it took a snapshot may have left a stray copy, which nobody repaired.
        let most_held = rivals.into_values().filter_map(|items| {
            let is_believed = |&(_, item): &(usize, Item)| {
                // If the council may have entered another, it takes the word of two that it entered this one.
                let is_witnessed = catalog.has_witnessed(item.id);
                let holders: BTreeSet<_> = match is_witnessed {
                    true => self.holders_of(&item).collect(),
                    false => self.sure_holders(&item).collect(),
                };
                let is_vouched = |&peer: &PeerId| {
                    self.is_vouched(peer, &catalog.snapshots[&item.id].header, Some(item))
                        && (is_witnessed || self.members[&peer].vouched_as_entered.contains(&item))
                };
                view.believes(&holders, item.id) || holders.iter().any(is_vouched)
            };
            let (copies, item) = items.into_iter().filter(is_believed).max()?;
            // A lone copy may be such a stray, so the others' holders are given longer.
            (copies > 1 || view.time_as_leader >= SURVIVORS_KNOWN_AFTER).then_some(item)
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
