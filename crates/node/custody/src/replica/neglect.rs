//! A follower's remedy for a leader that leaves a part unrun, or a shard with an owner that trainers complain of.
//!
//! Such a leader forges nothing, and an honest one with a bad link may look the same. So nobody is accused. The follower
//! stands for election, and the others don't vote for that leader for an hour. If it was wrong, that has cost an election.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_ids::{PartId, PeerId};
use rand::seq::IteratorRandom as _;

use super::{Replica, ReplicaState};
use crate::limits::{CALL_TIME, HOLDERS_MAX, LEADER_MISSED, MEMBERS_MAX, TICK};
use crate::scheduler::do_many_complain;
use crate::snapshots::SnapshotId;
use crate::state_machine::{CouncilState, PartRecord};
use crate::wire::{AskGiven, Ping, Unseat};

/// The pause between two calls of [`Replica::watch_leader`].
pub const LEADER_WATCHED_EVERY: Duration = Duration::from_secs(15);
/// Nobody is asked about a part that has been saved more lately.
const UNSAVED_MIN: Duration = Duration::from_secs(60);
/// Two minutes' worth, where an honest leader needs half a minute. Looks are counted, so that a sleep adds nothing.
const LOOKS_MIN: u32 = 8;
/// An honest leader moves a shard within about 80 s of several trainers' first complaints...
const COMPLAINED_FOR: Duration = Duration::from_secs(150);
/// ...and within three minutes of its last save, or of one trainer's first.
const UNHEARD_FOR: Duration = Duration::from_secs(240);
/// Each complaint goes to only some of the followers.
const COMPLAINTS_KEPT_FOR: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Neglect {
    /// Whose it is. A new term of the same leader doesn't begin the count again.
    leader: Option<PeerId>,
    /// A part that nobody ran at so many looks in a row.
    unrun: Option<(PartId, u32)>,
    complaints: BTreeMap<PartId, Complaints>,
    /// A snapshot that this leader had [left untaken](super::untaken) at so many looks.
    pub(super) untaken: Option<(PeerId, SnapshotId, u32)>,
}

struct Complaints {
    owner: PeerId,
    first: Instant,
    /// Each member's last.
    by: BTreeMap<PeerId, Instant>,
}

struct Look {
    leader: PeerId,
    /// A part that may be unrun.
    suspected: Option<(PartId, PartRecord)>,
    /// A shard of which complaints are ignored.
    ignored: Option<PartId>,
}

impl Neglect {
    pub fn note_complaint(&mut self, part: PartId, owner: PeerId, member: PeerId, now: Instant) {
        self.forget_old_complaints(now);
        let known = self.complaints.remove(&part).filter(|known| known.owner == owner);
        let mut complaints = known.unwrap_or(Complaints { owner, first: now, by: BTreeMap::new() });
        if complaints.by.len() < MEMBERS_MAX {
            complaints.by.insert(member, now);
        }
        self.complaints.insert(part, complaints);
    }

    fn forget_old_complaints(&mut self, now: Instant) {
        self.complaints.retain(|_, Complaints { by, .. }| {
            by.retain(|_, when| now < *when + COMPLAINTS_KEPT_FOR);
            !by.is_empty()
        });
    }

    /// A shard that an honest leader would have moved by now, by the rule in `scheduler/complaints.rs`.
    fn ignored_shard(
        &self,
        council_state: &CouncilState,
        unsaved_for: impl Fn(PartId) -> Duration,
    ) -> Option<PartId> {
        let owner_of = |record: &PartRecord| Some(record.owner?.peer);
        let members = |record| owner_of(record).into_iter().chain(holders_of(record));
        let is_ignored = |&(&part, Complaints { owner, first, by }): &(&PartId, &Complaints)| {
            let lasted = by.values().max().map_or(Duration::ZERO, |&last| last - *first);
            let known: BTreeSet<_> = council_state.records.values().flat_map(members).collect();
            let are_many = do_many_complain(by, &known);
            council_state.records.get(&part).and_then(owner_of) == Some(*owner)
                && ((are_many && lasted >= COMPLAINED_FOR) || lasted.min(unsaved_for(part)) >= UNHEARD_FOR)
        };
        self.complaints.iter().find(is_ignored).map(|(&part, _)| part)
    }
}

fn holders_of(record: &PartRecord) -> impl Iterator<Item = PeerId> {
    record.saved.iter().flat_map(|saved| saved.holders.iter().copied())
}

impl Replica {
    /// Only a part that fits in this node's `free_bytes` counts, since an honest leader has somebody to give that to.
    pub async fn watch_leader(self: &Arc<Self>, free_bytes: Option<u64>) -> Option<()> {
        let Look { leader, suspected, ignored } = self.look(free_bytes)?;
        let unrun = match suspected {
            Some((part, record)) => self.is_left_unrun(part, &record).await.then_some(part),
            None => None,
        };
        let unrun = {
            let neglect = &mut self.state.lock().neglect;
            let looks = |part| neglect.unrun.filter(|one| one.0 == part).map_or(0, |(_, looks)| looks);
            neglect.unrun = unrun.map(|part| (part, looks(part).saturating_add(1)));
            neglect.unrun.filter(|&(_, looks)| looks >= LOOKS_MIN).map(|(part, _)| part)
        };
        self.unseat(leader, &format!("part {}", unrun.or(ignored)?.0)).await
    }

    /// An honest leader leaves a part with its silent owner while no holder answers either.
    async fn is_left_unrun(&self, part: PartId, record: &PartRecord) -> bool {
        let Some(owner) = record.owner else { return true };
        if self.directory.call(owner.peer, &AskGiven { part }, CALL_TIME).await == Ok(true) {
            return false;
        }
        let Some(saved) = &record.saved else { return true };
        self.directory.ask_any(saved.holders.clone(), HOLDERS_MAX, &Ping, |_, ()| Some(())).await.is_some()
    }

    /// The leader, if this replica is a voter that has just heard from one.
    pub(super) fn followed(&self, state: &ReplicaState) -> Option<PeerId> {
        let (configuration, _) = state.raft.state().filter(|_| state.raft.is_sure())?;
        let (term, leader) = state.leader?;
        let heard = configuration.replica_of(leader).and(state.last_led)?;
        let votes = configuration.voters().any(|(replica, _)| replica == self.id);
        (votes && term == state.raft.term() && self.world().since(heard) < LEADER_MISSED).then_some(leader)
    }

    fn look(&self, free_bytes: Option<u64>) -> Option<Look> {
        let fits = |part| free_bytes >= Some(self.layout.memory_bytes_of(part));
        let (state, now) = (&mut *self.state.lock(), self.world().now());
        let leader = self.followed(state)?;
        let ReplicaState { raft, neglect, last_saves, .. } = state;
        let (_, council_state) = raft.state()?;
        // A census may rightly wait for long, and an election would only begin it again.
        let waits = !council_state.has_started() || council_state.records.values().any(|one| one.in_census);
        if neglect.leader != Some(leader) || waits {
            *neglect = Neglect { leader: Some(leader), ..Neglect::default() };
            return None;
        }
        neglect.forget_old_complaints(now);
        let unsaved_for = |part| last_saves.unsaved_for(council_state, part, now);
        // Imports are given out only as fast as the founder can send them.
        let unsaved = council_state.records.iter().filter(|&(&part, record)| {
            fits(part) && !record.is_imported() && unsaved_for(part) >= UNSAVED_MIN
        });
        let unsaved = unsaved.map(|(&part, record)| (part, record));
        let suspected = (unsaved.clone().find(|&(part, _)| neglect.unrun.is_some_and(|one| one.0 == part)))
            .or_else(|| unsaved.clone().find(|(_, record)| record.owner.is_none()))
            .or_else(|| unsaved.choose(&mut self.world().rng()))
            .map(|(part, record)| (part, record.clone()));
        let ignored = neglect.ignored_shard(council_state, unsaved_for).filter(|&part| fits(part));
        Some(Look { leader, suspected, ignored })
    }

    pub(super) async fn unseat(self: &Arc<Self>, leader: PeerId, neglected: &str) -> Option<()> {
        let me = self.directory.net.id();
        self.hear_unseat(me, leader)?;
        tracing::warn!(council = self.council, %leader, neglected, "a leader neglects its work, so another is elected");
        let voters = Vec::from_iter(self.state.lock().raft.state()?.0.voters().map(|(_, peer)| peer));
        let notice = Unseat { council: self.council, generation: self.generation, leader };
        let others = voters.into_iter().filter(|voter| ![me, leader].contains(voter));
        join_all(others.map(|voter| self.directory.call(voter, &notice, CALL_TIME))).await;
        // It can campaign only while all of its log is on disk.
        let deadline = self.world().now() + LEADER_WATCHED_EVERY;
        while self.world().now() < deadline
            && !self.with(|state| self.followed(state) != Some(leader) || state.raft.campaign_now())?
        {
            self.world().sleep(TICK / 2).await;
        }
        Some(())
    }

    #[cfg(test)]
    pub fn notices_heeded(&self) -> usize {
        self.state.lock().suspects.unseated(self.world().now()).count()
    }

    /// `None` if the notice is not heeded.
    pub fn hear_unseat(&self, by: PeerId, leader: PeerId) -> Option<()> {
        let state = &mut *self.state.lock();
        let is_voter = state.raft.state()?.0.voters().any(|(_, voter)| voter == by);
        let leads = state.leader.is_some_and(|(_, known)| known == leader);
        // Only the leader can leave a part with nobody, or with itself. Voters began to look at different times.
        let records = &state.raft.state()?.1.records;
        let is_leaders_doing =
            |part| records.get(&part).is_some_and(|one| one.owner.is_none_or(|own| own.peer == leader));
        let is_seen = state.neglect.leader == Some(leader)
            && state
                .neglect
                .unrun
                .is_some_and(|(part, looks)| looks >= LOOKS_MIN / 2 && is_leaders_doing(part));
        (is_voter && leads && state.suspects.unseat(leader, by, is_seen, self.world().now())).then_some(())
    }
}
