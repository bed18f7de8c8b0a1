//! What a leader proposes to its council: to begin, fill, close and forget snapshots, and to roll parts back.

use bytes::Bytes;
use hivemesh_ids::PartId;

use super::{Planner, View};
use crate::checkpoint::Copies;
use crate::lineage::Lineage;
use crate::snapshots::{CHANGES_MAX, Change, Header, Item, KeptOrder, Rollback, SnapshotId, Target};
use crate::state_machine::{CouncilState, PartRecord};
use crate::wire::Proposal;

/// Whether a council that has only now heard of the order has gone its own way. A successor that knows of the order from its start
/// finishes it.
fn is_for_another_history(rollback: Rollback, council_state: &CouncilState) -> bool {
    let (scope, records) = (council_state.authority.chain.scope, || council_state.records.values());
    let Some(given_to) = rollback.given_to_another(scope) else { return false };
    let has_left_it =
        |record: &PartRecord| !record.in_census && record.lineage.has_abandoned(Lineage::end_of(given_to));
    let is_due = |record: &PartRecord| record.rollback < rollback.number;
    records().any(|record| is_due(record) && rollback.spares(scope, record.saved_version()))
        || (records().any(has_left_it) && records().all(is_due))
}

impl Planner {
    /// The changes of the catalog that are due. Another replica must second them.
    pub fn plan_changes(&self, view: &View<'_>) -> Vec<Proposal> {
        if view.needs_dating() {
            return vec![Change::Tick.into()];
        }
        let mut changes = Vec::from_iter(view.catalog().is_tick_due(view.now_s).then_some(Change::Tick));
        changes.extend(self.expired(view).into_iter().map(Change::Expire));
        // A date is not taken again if a member can show its manifest.
        if self.has_found_all(view) {
            changes.extend(view.finished().map(Change::Close).chain(self.begun(view)));
        }
        let mut proposals: Vec<_> =
            changes.into_iter().map(Proposal::from).chain(self.inherited(view)).collect();
        let asked = self.asked.iter().map(|(&(id, part), &label)| Item { id, part, label });
        proposals.extend(asked.filter(|item| view.lacks(item)).filter_map(|item| self.entry(view, item)));
        proposals.truncate(CHANGES_MAX);
        proposals
    }

    /// `signed` is the order as the organiser gave it.
    pub fn plan_rollback(&self, view: &View<'_>, signed: &Bytes) -> Vec<Change> {
        let Some(rollback) = view.orders.rollback else { return Vec::new() };
        let (number, snapshot, records) = (rollback.number, rollback.snapshot, &view.council_state.records);
        let order =
            KeptOrder { number, snapshot, hash: rollback.hash_for(view.council()), signed: signed.clone() };
        let kept = view.catalog().order.as_ref();
        if kept.is_some_and(|kept| kept.number > number) {
            return Vec::new();
        }
        if kept.is_none_or(|kept| kept.number < number)
            && is_for_another_history(rollback, view.council_state)
        {
            tracing::warn!(
                council = view.council(),
                "a rollback for another generation of this council is passed over"
            );
            return vec![Change::Pass(order)];
        }
        let order = (kept != Some(&order)).then_some(Change::Order(order));
        // A snapshot that is yet to be inherited would seem to lack parts that it has.
        let may_skip =
            rollback.partial && view.knows_members() && !view.needs_dating() && self.has_found_all(view);
        let changes = records.iter().filter(|(_, record)| !record.in_census).filter_map(|(&part, record)| {
            let to = self.target(view, rollback, part, record);
            let to = to.or((may_skip && record.rollback < number).then_some(Target::Unchanged))?;
            Some(Change::RollBack { number, snapshot, part, to })
        });
        order.into_iter().chain(changes).take(CHANGES_MAX).collect()
    }

    /// The snapshots to take next.
    fn begun(&self, view: &View<'_>) -> Vec<Change> {
        let records = &view.council_state.records;
        // Before the run's first save, an automatic one would only fill the disks with initial weights.
        let has_saved = self.has_begun_elsewhere || records.values().any(|record| record.saved.is_some());
        // A manifest is open for ten minutes only, so the run's last would lack such a part for good.
        let is_out_of_reach = |record: &PartRecord| {
            let is_away = |saved: &Copies| !saved.holders.iter().any(|peer| self.members.contains_key(peer));
            record.in_census || record.saved.as_ref().is_some_and(is_away)
        };
        let awaits_saves = |id: SnapshotId| {
            view.may_await_saves(id)
                && (!view.knows_members()
                    || records.values().any(is_out_of_reach)
                    || self.members.values().any(|holder| holder.status.has_unsaved))
        };
        // An owner may have learned something that it has yet to save, so it is asked for a save.
        let is_unsaved =
            |record: &PartRecord| record.saved.is_none() && record.owner.is_none() && !record.in_census;
        let begin = |id| {
            let ordered = view.retention.is_ordered(id);
            let unsaved = records
                .iter()
                .filter(|&(&part, record)| is_unsaved(record) && !self.awaits_rollback(view, part, record))
                .map(|(&part, _)| part);
            let rate_scale_bits = view.orders.rate_scale.to_bits();
            ((ordered || has_saved) && !awaits_saves(id)).then(|| Change::Begin {
                header: Header { id, rate_scale_bits, unsaved: unsaved.collect(), stamps: view.stamps() },
                ordered,
            })
        };
        view.due().into_iter().filter_map(begin).collect()
    }

    /// Whether the part has yet to be rolled back, and so holds what the organiser has thrown away. One that stays at its
    /// initial weights is the same on both sides.
    pub(super) fn awaits_rollback(&self, view: &View<'_>, part: PartId, record: &PartRecord) -> bool {
        let target = || self.target(view, view.orders.rollback?, part, record);
        let stays_initial =
            || record.saved.is_none() && (!view.last_rollback().1 || target() == Some(Target::Initial));
        record.rollback < view.side() && !stays_initial()
    }

    /// `None` if the part has gone back already, or can't yet.
    fn target(
        &self,
        view: &View<'_>,
        rollback: Rollback,
        part: PartId,
        record: &PartRecord,
    ) -> Option<Target> {
        let manifest = view.catalog().find(rollback.snapshot, rollback.hash_for(view.council()))?;
        let is_due = record.rollback < rollback.number;
        if manifest.is_unsaved(part) {
            return is_due.then_some(Target::Initial);
        }
        let item = manifest.item(part)?;
        let holders = self.likeliest_holders(&item);
        let is_stranded = |saved: &Copies| {
            record.salvaged
                && saved.label == item.label
                && !saved.holders.iter().any(|one| holders.contains(one))
        };
        (!holders.is_empty() && (is_due || record.saved.as_ref().is_some_and(is_stranded)))
            .then_some(Target::Checkpoint(Copies { label: item.label, holders }))
    }
}
