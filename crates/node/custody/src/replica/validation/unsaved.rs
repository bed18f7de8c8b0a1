//! What a replica tells holders about the time for which parts have gone unsaved. One that has just started takes that from
//! the others, or work that is [held back](crate::allowance) would never be saved while the replicas restart in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::PartId;

use crate::limits::CALL_TIME;
use crate::replica::{Replica, ReplicaState};
use crate::wire::{AskUnsaved, Unsaved};

const ASKED_EVERY: Duration = Duration::from_secs(10);

impl Replica {
    pub fn unsaved(&self, parts: &BTreeSet<PartId>) -> Vec<Unsaved> {
        let (ReplicaState { raft, last_saves, .. }, now) = (&mut *self.state.lock(), self.world().now());
        let Some((_, state)) = raft.state() else { return Vec::new() };
        last_saves.observe(state, now);
        let records = state.records.iter().filter(|(part, _)| parts.contains(part));
        let time_s =
            |part| u32::try_from(last_saves.trained_for(state, part, now).as_secs()).unwrap_or(u32::MAX);
        records
            .map(|(&part, record)| Unsaved { part, saved: record.saved_digest(), time_s: time_s(part) })
            .collect()
    }

    pub(super) async fn inherit_unsaved(self: Arc<Self>) {
        while !self.has_stopped() && self.try_to_inherit_unsaved().await.is_none() {
            self.world().sleep(ASKED_EVERY).await;
        }
    }

    /// It takes the second longest time that it is told, which one liar can't lengthen.
    async fn try_to_inherit_unsaved(&self) -> Option<()> {
        let parts = self.state.lock().raft.state()?.1.records.keys().copied().collect();
        let mut others = self.directory.with_chain(self.council, |chain| chain.signers().peers.clone())?;
        others.retain(|&peer| peer != self.directory.net.id());
        (others.len() >= 2 && self.is_sure()).then_some(())?;
        let question = AskUnsaved { council: self.council, generation: self.generation, parts };
        let replies =
            join_all(others.iter().map(|&peer| self.directory.call(peer, &question, CALL_TIME))).await;
        let by_save =
            |times: Vec<Unsaved>| times.iter().map(|one| ((one.part, one.saved), one.time_s)).collect();
        let replies: Vec<BTreeMap<_, _>> =
            replies.into_iter().flatten().filter(|times| !times.is_empty()).map(by_save).collect();

        let (ReplicaState { raft, last_saves, .. }, now) = (&mut *self.state.lock(), self.world().now());
        let (_, state) = raft.state()?;
        last_saves.observe(state, now);
        for (&part, record) in &state.records {
            let mut times_s =
                Vec::from_iter(replies.iter().filter_map(|one| one.get(&(part, record.saved_digest()))));
            times_s.sort_by_key(|&&time_s| Reverse(time_s));
            if let Some(&&time_s) = times_s.get(1) {
                last_saves.inherit(state, part, Duration::from_secs(time_s.into()), now);
            }
        }
        (replies.len() >= 2).then_some(())
    }
}
