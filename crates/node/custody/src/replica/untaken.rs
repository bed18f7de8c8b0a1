//! A follower's remedy for a leader that leaves a snapshot untaken. As for a [neglected part](super::neglect), it accuses
//! nobody, and stands for election.

use std::sync::Arc;

use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::seq::IteratorRandom as _;

use super::Replica;
use crate::directory::calendar::{own_date_s, recent_date_s};
use crate::limits::CALL_TIME;
use crate::snapshot_planner::Rules;
use crate::snapshots::SnapshotId;
use crate::state_machine::PartRecord;
use crate::wire::AskDate;
use crate::{Retention, SnapshotOrders};

/// Three minutes' worth. That is longer than a new leader waits for its members, and leaves the next one time to finish.
const LOOKS_MIN: u32 = 12;

impl Replica {
    /// Only a node with room for a copy may call it, since an honest leader then has somebody to ask.
    pub async fn watch_snapshots(self: &Arc<Self>, rules: (&Retention, SnapshotOrders)) -> Option<()> {
        let (directory, world) = (&self.directory, self.world());
        let leader = self.followed(&self.state.lock())?;
        // The swarm is asked for the date only if something seems amiss.
        let likely_s =
            directory.calendar.known_s(world, std::time::Duration::MAX).unwrap_or(own_date_s(world));
        self.untaken(rules, likely_s)?;
        let (id, holders) = self.untaken(rules, recent_date_s(directory).await?)?;
        if let Some(holders) = holders {
            let calls = holders.into_iter().map(|holder| directory.call(holder, &AskDate, CALL_TIME));
            join_all(calls).await.iter().any(Result::is_ok).then_some(())?;
        }
        let looks = {
            let untaken = &mut self.state.lock().neglect.untaken;
            let before = untaken.filter(|&(whose, known, _)| (whose, known) == (leader, id));
            untaken.insert((leader, id, before.map_or(1, |(.., looks)| looks.saturating_add(1)))).2
        };
        (looks >= LOOKS_MIN).then_some(())?;
        self.unseat(leader, &format!("snapshot {id}")).await
    }

    /// The snapshot that an honest leader would see to first, the organiser's before others. If it has begun, it comes with
    /// the holders of a part that it lacks.
    fn untaken(
        &self,
        (retention, orders): (&Retention, SnapshotOrders),
        now_s: u64,
    ) -> Option<(SnapshotId, Option<Vec<PeerId>>)> {
        let state = self.state.lock();
        let (_, council_state) = state.raft.state()?;
        let (rules, records) = (Rules { council_state, retention, orders, now_s }, &council_state.records);
        let can_be_taken = |record: &PartRecord| {
            record.saved.is_some() && !record.is_imported() && record.rollback >= orders.rollback_number()
        };
        (records.values().any(can_be_taken) && records.values().all(|record| !record.in_census))
            .then_some(())?;
        // Nothing is due until the catalog has a date. No snapshot has this id.
        if rules.needs_dating() {
            return Some((SnapshotId(0), None));
        }
        let due = rules.due().into_iter().filter(|&id| !rules.may_await_saves(id));
        let due = due.chain(rules.finished().map(|key| key.id)).map(|id| (id, None));
        let begun = council_state.catalog.snapshots.iter().filter(|(_, entry)| rules.is_taking(entry));
        let short = begun.filter_map(|(&id, manifest)| {
            let lacked =
                records.iter().filter(|&(&part, record)| manifest.lacks(part) && can_be_taken(record));
            let (_, record) = lacked.choose(&mut self.world().rng())?;
            Some((id, Some(record.saved.as_ref()?.holders.clone())))
        });
        let (id, holders) = due.chain(short).min_by_key(|&(id, _)| (!retention.is_ordered(id), id))?;
        // A fast tier has a new id due before the looks add up, so those count as the one after the last that was begun.
        let is_automatic = |one: &SnapshotId| !retention.is_ordered(*one);
        let snapshots = &council_state.catalog.snapshots;
        let last = snapshots.range(..id).map(|(&one, _)| one).rfind(is_automatic).map_or(0, |last| last.0);
        let is_unbegun = is_automatic(&id) && !snapshots.contains_key(&id);
        Some((if is_unbegun { SnapshotId(last + 1) } else { id }, holders))
    }
}
