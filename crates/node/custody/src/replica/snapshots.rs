//! A leader's work on snapshots of the model (not Raft snapshots). It drives the planner, and makes the calls that it
//! asks for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::channel::oneshot;

use super::{Replica, ReplicaState};
use crate::CustodyConfig;
use crate::retrieve::transfer_time;
use crate::snapshots::calendar::swarm_date_s;
use crate::snapshots::wire::{Keep, List, Listed};
use crate::snapshots::{Planner, SnapshotOrders, View};
use crate::state_machine::{Command, CouncilState};

/// Between two readings the leader's own clock carries the date forward.
const DATE_READ_EVERY: Duration = Duration::from_secs(60);

/// Part of the leader state.
#[derive(Default)]
pub struct Snapshots {
    planner: Planner,
    /// As of the last plan.
    pub orders: SnapshotOrders,
    /// The last proposal, which must be applied before the next is planned.
    proposed: Option<oneshot::Receiver<()>>,
    /// The swarm's date, and when it was read.
    date: Option<(u64, Instant)>,
    reading_date: bool,
}

impl Snapshots {
    fn view<'a>(
        &self,
        (council_state, time_as_leader): (&'a CouncilState, Duration),
        config: &'a CustodyConfig,
        orders: SnapshotOrders,
        now: Instant,
    ) -> Option<View<'a>> {
        let now_s = self.date.map(|(date_s, read)| date_s.saturating_add((now - read).as_secs()))?;
        Some(View { council_state, retention: &config.retention, orders, time_as_leader, now_s })
    }
}

impl Replica {
    /// Does nothing unless this replica leads.
    pub fn tend_snapshots(self: &Arc<Self>, config: &CustodyConfig, orders: SnapshotOrders) {
        let ReplicaState { raft, leader_state: Some(leader_state), .. } = &mut *self.state.lock() else {
            return;
        };
        let Some((configuration, council_state)) = raft.state() else { return };
        let (snapshots, now) = (&mut leader_state.snapshots, self.world().now());
        snapshots.orders = orders;
        if !snapshots.reading_date && snapshots.date.is_none_or(|(_, read)| now >= read + DATE_READ_EVERY) {
            snapshots.reading_date = true;
            self.world().spawn(self.clone().read_date());
        }
        let view =
            snapshots.view((council_state, leader_state.scheduler.time_as_leader()), config, orders, now);
        let Some(view) = view.filter(|_| leader_state.scheduler.hears_a_majority(configuration)) else {
            return;
        };
        snapshots.planner.observe(&leader_state.scheduler.member_statuses());
        leader_state.scheduler.set_dispensable(snapshots.planner.dispensable(council_state));

        for call in snapshots.planner.plan_calls(&view, |part| config.checkpoint_bytes_of(part)) {
            let items = &call.keep.items;
            let bytes = items.iter().map(|(item, _)| config.checkpoint_bytes_of(item.part)).sum();
            let sources: BTreeSet<_> = items.iter().flat_map(|(_, sources)| sources).copied().collect();
            let keep =
                Keep { council: self.council, contacts: self.directory.contacts(sources), ..call.keep };
            let (replica, term) = (self.clone(), raft.established_term());
            self.world().spawn(async move {
                let reply =
                    replica.directory.call(call.peer, &keep, transfer_time(bytes)).await.ok().flatten();
                let ReplicaState { raft, leader_state, .. } = &mut *replica.state.lock();
                if let Some(leader_state) = leader_state.as_mut().filter(|_| raft.established_term() == term)
                {
                    leader_state.snapshots.planner.on_reply(
                        call.peer,
                        call.life,
                        reply,
                        leader_state.scheduler.time_as_leader(),
                    );
                }
            });
        }
        snapshots.proposed.take_if(|proposed| proposed.try_recv() != Ok(None));
        if snapshots.proposed.is_none() {
            let commands: Vec<_> =
                snapshots.planner.plan_changes(&view).into_iter().map(Command::Snapshots).collect();
            leader_state.snapshots.proposed = (!commands.is_empty()).then(|| leader_state.submit(commands));
        }
    }

    pub async fn list_snapshots(
        self: &Arc<Self>,
        config: &CustodyConfig,
        orders: SnapshotOrders,
        list: List,
    ) -> Option<Listed> {
        self.propose_and_answer(|_, _| Vec::new(), |_, _| ()).await?;
        let state = self.state.lock();
        let (leader_state, (_, council_state)) = (state.leader_state.as_ref()?, state.raft.state()?);
        let view = leader_state.snapshots.view(
            (council_state, leader_state.scheduler.time_as_leader()),
            config,
            orders,
            self.world().now(),
        )?;
        let listed = leader_state.snapshots.planner.list(&view, list.locate)?;
        let copies = listed.located.iter().flat_map(|(_, copies)| copies);
        let holders: BTreeSet<_> = copies.flat_map(|copies| &copies.holders).copied().collect();
        Some(Listed { contacts: self.directory.contacts(holders), ..listed })
    }

    async fn read_date(self: Arc<Self>) {
        let date = swarm_date_s(&self.directory).await.map(|date_s| (date_s, self.world().now()));
        if let Some(leader_state) = &mut self.state.lock().leader_state {
            leader_state.snapshots.date = date.or(leader_state.snapshots.date);
            leader_state.snapshots.reading_date = false;
        }
    }
}
