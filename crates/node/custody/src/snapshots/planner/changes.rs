//! What a leader proposes to its council: to begin, fill and forget snapshots, and to roll parts back.

use hivemesh_ids::PartId;

use super::inheriting::SURVIVORS_KNOWN_AFTER;
use super::{Planner, View};
use crate::snapshots::catalog::Target;
use crate::snapshots::wire::Proposal;
use crate::snapshots::{CHANGES_MAX, Change, Header, Item, Rollback, SnapshotId};
use crate::state_machine::{Copies, PartRecord};

impl Planner {
    /// The changes of the catalog that are due. Another replica must second them.
    pub fn plan_changes(&self, view: &View<'_>) -> Vec<Proposal> {
        let unwitnessed = |change| Proposal { change, witness: None };
        let (closed, now_s) = (view.order_to_close().map(Change::Close).into_iter(), view.now_s);
        if view.needs_dating() {
            return closed
                .chain([Change::Reopen { now_s }, Change::Open { now_s }])
                .map(unwitnessed)
                .collect();
        }
        let ended = closed.chain(self.expired(view).into_iter().map(Change::Expire));
        let mut proposals: Vec<_> = ended.chain(self.begun(view)).map(unwitnessed).collect();
        let asked = self.asked.iter().map(|(&(id, part), &label)| Item { id, part, label });
        proposals.extend(asked.filter(|item| view.lacks(item)).filter_map(|item| self.entry(view, item)));
        let is_asked = |one: &Proposal| matches!(one.change, Change::Enter(item) if self.asked.contains_key(&(item.id, item.part)));
        proposals.extend(self.inherited(view).into_iter().filter(|one| !is_asked(one)));
        proposals.truncate(CHANGES_MAX);
        proposals
    }

    pub fn plan_rollback(&self, view: &View<'_>) -> Vec<Change> {
        let Some(rollback) = view.orders.rollback else { return Vec::new() };
        let (number, snapshot, records) = (rollback.number, rollback.snapshot, &view.council_state.records);
        // A snapshot that is still being pieced together would seem to lack parts that it has.
        let is_about_it = |one: &Proposal| one.witness.is_some_and(|(_, item)| item.id == snapshot);
        let may_skip = rollback.partial
            && records.values().any(|record| record.rollback < number)
            && view.knows_members()
            && !self.is_in_doubt(view)
            && view.catalog().since_s().is_some()
            && (view.council_state.generation() == 0 || view.time_as_leader >= SURVIVORS_KNOWN_AFTER)
            && !self.plan_changes(view).iter().any(is_about_it);
        let changes = records.iter().filter(|(_, record)| !record.in_census).filter_map(|(&part, record)| {
            let to = self.target(view, rollback, part, record);
            let to = to.or((may_skip && record.rollback < number).then_some(Target::Unchanged))?;
            Some(Change::RollBack { number, snapshot, part, to })
        });
        changes.take(CHANGES_MAX).collect()
    }

    /// The snapshots to take next.
    fn begun(&self, view: &View<'_>) -> Vec<Change> {
        if self.is_in_doubt(view) {
            return Vec::new();
        }
        let records = &view.council_state.records;
        // Before the first save, an automatic one would only fill the disks with initial weights.
        let has_saved = records.values().any(|record| record.saved.is_some());
        let awaits_saves = |id: SnapshotId| {
            view.may_await_saves(id)
                && (!view.knows_members()
                    || records.values().any(PartRecord::is_in_review)
                    || self.members.values().any(|holder| holder.status.has_unsaved))
        };
        // An owner may have learned something that it has yet to save, so it is asked for a save.
        let is_unsaved =
            |record: &PartRecord| record.saved.is_none() && record.owner.is_none() && !record.in_census;
        let begin = |id| {
            let ordered = view.retention.is_ordered(id);
            let unsaved = records.iter().filter(|(_, record)| is_unsaved(record)).map(|(&part, _)| part);
            let rate_scale_bits = view.orders.rate_scale.to_bits();
            ((ordered || has_saved) && !awaits_saves(id) && !self.held_headers(view).contains_key(&id)).then(
                || Change::Begin {
                    header: Header { id, rate_scale_bits, unsaved: unsaved.collect() },
                    ordered,
                },
            )
        };
        view.due().into_iter().filter_map(begin).collect()
    }

    /// Whether the part is about to be rolled back, and so holds what the organiser has thrown away.
    pub(super) fn awaits_rollback(&self, view: &View<'_>, part: PartId, record: &PartRecord) -> bool {
        let due = view.orders.rollback.filter(|rollback| record.rollback < rollback.number);
        due.is_some_and(|rollback| {
            !view.knows_members() || self.target(view, rollback, part, record).is_some()
        })
    }

    /// `None` if the part has gone back already, or can't yet.
    fn target(
        &self,
        view: &View<'_>,
        rollback: Rollback,
        part: PartId,
        record: &PartRecord,
    ) -> Option<Target> {
        let manifest = view.council_state.catalog.snapshots.get(&rollback.snapshot)?;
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
