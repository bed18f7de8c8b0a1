//! Which copies their holders may give up. A holder asks the others itself before it does (`holder/thinning.rs`).

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use super::{Planner, SnapshotHolder, View};
use crate::limits::{COPIES_MIN, SAVE_BATCH_PARTS_MAX};
use crate::snapshots::{COPIES_BESIDE_SAVES_MIN, Item, SNAPSHOT_COPIES};

/// Copies move away from the save's holders only once their snapshot is this old, so that all parts have five first.
const MOVED_AFTER_S: u64 = 30;

/// Copies, each with the other members that hold it.
pub type Surplus = Vec<(Item, Vec<PeerId>)>;

impl Planner {
    /// A snapshot whose time is up stays until it has a successor. If that finds no room, the others make do with three copies.
    pub(super) fn review_squeeze(&mut self, view: &View<'_>) {
        let is_overdue = view.catalog().snapshots.keys().any(|&id| view.is_over(id, view.elsewhere, false));
        let is_full = self.members.values().filter(|holder| holder.can_take()).count() < COPIES_MIN;
        let is_taking = view.catalog().entries().any(|entry| view.is_taking(entry));
        self.is_squeezed = is_overdue && (self.is_squeezed || (is_full && is_taking && view.knows_members()));
    }

    pub(super) fn copies_wanted(&self) -> usize {
        if self.is_squeezed { COPIES_MIN } else { SNAPSHOT_COPIES }
    }

    /// Whether the item needs another copy, so that three would outlast the holders of the part's save.
    /// Among few members, most hold one or the other already, and each handover would move copies again.
    pub(super) fn is_to_move(&self, view: &View<'_>, item: &Item) -> bool {
        let with_save = view.save_holders(item.part);
        !self.is_squeezed
            && view.age_s(item.id) >= MOVED_AFTER_S
            && self.members.len() >= with_save.len() + SNAPSHOT_COPIES
            && self.stayers(item).filter(|peer| !with_save.contains(peer)).count() < COPIES_MIN
    }

    /// For each of the `due` members. None is told of a copy that another is giving up.
    pub(super) fn plan_surplus(
        &self,
        view: &View<'_>,
        due: impl Iterator<Item = PeerId>,
    ) -> BTreeMap<PeerId, Surplus> {
        let mut going = BTreeMap::<Item, Vec<PeerId>>::new();
        for (&peer, holder) in &self.members {
            holder.dropping.iter().for_each(|&item| going.entry(item).or_default().push(peer));
        }
        let mut plan = BTreeMap::new();
        for (peer, holder) in due.filter_map(|peer| Some((peer, self.members.get(&peer)?))) {
            let spare = |&item: &Item| {
                let stays = |other: &PeerId| {
                    *other != peer && going.get(&item).is_none_or(|all| !all.contains(other))
                };
                let mut others: Vec<_> = self.stayers(&item).filter(stays).collect();
                others.sort_by_key(|other| view.save_holders(item.part).contains(other));
                others.truncate(SNAPSHOT_COPIES);
                self.is_spare(view, (peer, holder), &item, &others).then_some((item, others))
            };
            let listed = holder.items().iter().filter(|item| view.catalog().lists(item));
            let surplus: Surplus = listed.filter_map(spare).take(SAVE_BATCH_PARTS_MAX).collect();
            surplus.iter().for_each(|&(item, _)| going.entry(item).or_default().push(peer));
            plan.insert(peer, surplus);
        }
        plan
    }

    fn is_spare(
        &self,
        view: &View<'_>,
        (peer, holder): (PeerId, &SnapshotHolder),
        item: &Item,
        others: &[PeerId],
    ) -> bool {
        let (is_excess, with_save) = (holder.excess.contains(item), view.save_holders(item.part));
        if others.len() >= SNAPSHOT_COPIES {
            let apart = others.iter().filter(|other| !with_save.contains(other)).count();
            return is_excess
                || match with_save.contains(&peer) {
                    true => !holder.has_room || apart >= COPIES_MIN,
                    false => !holder.has_room && apart >= COPIES_MIN,
                };
        }
        let fits_nowhere = || {
            let mut rest = self.members.iter().filter(|(other, _)| !others.contains(other));
            is_excess && view.knows_members() && !rest.any(|(_, other)| other.can_take())
        };
        let is_saving_blocked =
            || self.members.values().filter(|other| other.status.has_room_for_saves).count() < COPIES_MIN;
        match others.len() {
            COPIES_MIN.. => (self.is_squeezed && !holder.has_room) || fits_nowhere(),
            COPIES_BESIDE_SAVES_MIN => fits_nowhere() && is_saving_blocked(),
            _ => false,
        }
    }
}
