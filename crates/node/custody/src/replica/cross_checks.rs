//! Follower reads: what any replica tells a node that won't take the leader's word alone.
//!
//! It answers from the last state that it knows to be confirmed. That may be behind, but no restart undoes it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use hivemesh_net::Signature;
use hivemesh_trust::{Signers, Statement};

use super::{Replica, ReplicaState};
use crate::consensus::{Configuration, RaftNode};
use crate::limits::{CALL_TIME, COPIES_MIN, SAVE_BATCH_PARTS_MAX, TICK};
use crate::state_machine::{CouncilState, Owner, PartRecord};
use crate::wire::{
    AskSaveStatus, Certify, CheckReplica, CheckSaves, ConfirmOwner, Confirmed, Opinion, Ping, SaveStatus,
    SaveToCheck,
};

/// How long a replica waits for an entry that its caller knows to be committed, and for its confirmation: three round trips.
const LAG_MAX: Duration = Duration::from_secs(3);

impl Replica {
    /// The second signature for an ownership certificate. The owner must ask for it itself, which shows that it is a
    /// member and not a key that a leader has made up.
    pub async fn countersign(&self, peer: PeerId, asked: ConfirmOwner) -> Option<Confirmed> {
        self.is_member(peer).then_some(())?;
        self.wait_for(|_, council_state| self.confirmation(council_state, peer, &asked)).await
    }

    pub(super) fn confirmation(
        &self,
        council_state: &CouncilState,
        peer: PeerId,
        asked: &ConfirmOwner,
    ) -> Option<Confirmed> {
        let &ConfirmOwner { life, part, generation, epoch, from } = asked;
        let record = council_state
            .owned(part, Owner { peer, life }, epoch)
            .filter(|_| generation == self.generation)?;
        (record.serial > 0 || record.saved_digest() == from).then(|| Confirmed {
            since: record.lineage.since,
            signature: self.endorse(Statement::Owns { part, owner: peer, epoch }).signature,
        })
    }

    /// A follower doesn't know which holders are alive, so it calls a save safe if enough of them are listed.
    pub fn save_statuses(
        &self,
        holder: PeerId,
        AskSaveStatus { parts, .. }: AskSaveStatus,
    ) -> Option<Vec<SaveStatus>> {
        let state = self.state.lock();
        let (_, council_state) = state.raft.confirmed()?;
        let statuses = council_state.statuses(holder, |saved| saved.holders.len() >= COPIES_MIN);
        Some(statuses.filter(|status| parts.contains(&status.part)).collect())
    }

    pub async fn check_saves(&self, CheckSaves { saves, .. }: CheckSaves) -> Opinion {
        // An owner asks whether its save was ever recorded. A reader, which names no serial, needs it to be the last.
        let seen: BTreeSet<_> = {
            let last_saves = &self.state.lock().last_saves;
            let was_seen = |save: &&SaveToCheck| {
                save.version.is_none() && save.reached.1 > 0 && last_saves.has_seen(save.part, save.digest)
            };
            saves.iter().filter(was_seen).map(|save| save.digest).collect()
        };
        let has = |record: &PartRecord, &SaveToCheck { digest, reached, version, .. }: &SaveToCheck| {
            let ended_with_it = record.epoch > reached.0 && seen.contains(&digest);
            (record.saved_digest() == digest
                || (digest.is_some() && record.previous == digest)
                || ended_with_it)
                && (record.epoch, record.serial) >= reached
                && version <= record.saved.as_ref().map(|saved| saved.label.version)
                && version.is_none_or(|it| (it.generation, it.epoch) <= (self.generation, record.epoch))
        };
        let has_all = |_: &Configuration, council_state: &CouncilState| {
            saves
                .iter()
                .all(|save| council_state.records.get(&save.part).is_some_and(|record| has(record, save)))
        };
        if saves.len() <= SAVE_BATCH_PARTS_MAX { self.opinion(has_all).await } else { Opinion::Abstains }
    }

    pub async fn check_replica(&self, peer: PeerId, CheckReplica { held, now, .. }: CheckReplica) -> Opinion {
        let has_lost = |configuration: &Configuration| {
            held <= configuration.last_replica_id() && configuration.peer(held).is_none()
        };
        self.opinion(|configuration, _| {
            has_lost(configuration) && now.is_none_or(|now| configuration.peer(now) == Some(peer))
        })
        .await
    }

    pub(super) async fn opinion(&self, holds: impl Fn(&Configuration, &CouncilState) -> bool) -> Opinion {
        let agreed = self
            .wait_for(|configuration, council_state| {
                holds(configuration, council_state).then_some(Opinion::Agrees)
            })
            .await;
        agreed.unwrap_or_else(|| self.abstain_unless_sure(Opinion::Doubts))
    }

    /// Only a voter that has caught up since it started may contradict a leader. Any other replica may just be
    /// behind.
    pub(super) fn abstain_unless_sure(&self, opinion: Opinion) -> Opinion {
        let raft = &self.state.lock().raft;
        let votes = raft
            .state()
            .is_some_and(|(configuration, _)| configuration.voters().any(|(replica, _)| replica == self.id));
        if votes && raft.is_sure() { opinion } else { Opinion::Abstains }
    }

    /// Signs the next signers' certificate for the leader, if each new signer in it answers a call as a member.
    pub async fn certify(&self, from: PeerId, Certify { signers, .. }: Certify) -> Option<Signature> {
        let is_leader = |state: &ReplicaState| {
            state.leader.is_some_and(|(_, leader)| leader == from) && !state.liars.contains(&from)
        };
        if !(signers.is_sound() && is_leader(&self.state.lock())) {
            return None;
        }
        let newcomers = self.wait_until(|raft| {
            let (configuration, council_state) = raft.state()?;
            let present = council_state.authority.chain.signers();
            let newcomers =
                || signers.peers.iter().copied().filter(|&peer| !present.has(peer)).collect::<Vec<_>>();
            let chain = &council_state.authority.chain;
            let replaces = chain.can_be_replaced_by([from, self.directory.net.id()]);
            may_succeed(present, &signers, configuration)
                .then(|| (newcomers(), replaces, chain.dropped_by(&signers), configuration.clone()))
        });
        let (newcomers, replaces, dropped, configuration) = newcomers.await?;
        (!self.is_coup(&configuration).await).then_some(())?;
        let is_free = replaces || self.state.lock().chain_growth.may_grow(self.world().now());

        let answers =
            async |peer| self.directory.call(peer, &Ping, CALL_TIME).await.is_ok() && self.is_member(peer);
        let is_allowed = async { is_free || self.has_one_gone(dropped).await };
        let (answered, is_allowed) = join(join_all(newcomers.into_iter().map(answers)), is_allowed).await;
        (is_allowed && answered.iter().all(|&answered| answered))
            .then(|| self.endorse(Statement::Signers(&signers)).signature)
    }

    /// False for a pure client, of which a member can make any number. The peer must be connected.
    pub(super) fn is_member(&self, peer: PeerId) -> bool {
        self.directory.net.member_behind(peer) == peer
    }

    /// Waits a moment for `find` to find something in the confirmed state.
    pub(super) async fn wait_for<T>(
        &self,
        find: impl Fn(&Configuration, &CouncilState) -> Option<T>,
    ) -> Option<T> {
        self.wait_until(|raft| raft.confirmed().and_then(|(configuration, state)| find(configuration, state)))
            .await
    }

    /// A blank replica gives up at once.
    pub(super) async fn wait_until<T>(
        &self,
        find: impl Fn(&RaftNode<CouncilState>) -> Option<T>,
    ) -> Option<T> {
        let deadline = self.world().now() + LAG_MAX;
        loop {
            let found = {
                let raft = &self.state.lock().raft;
                raft.state()?;
                find(raft)
            };
            if found.is_some() || self.world().now() >= deadline {
                return found;
            }
            self.world().sleep(TICK / 2).await;
        }
    }
}

/// Whether `next` is a valid successor. It must keep every signer that is still in the configuration, and let nobody new
/// sign alone.
fn may_succeed(present: &Signers, next: &Signers, configuration: &Configuration) -> bool {
    next.number == present.number + 1
        && configuration.replicas().all(|(_, peer, _)| next.has(peer) || !present.has(peer))
        && next.sole.iter().all(|peer| present.sole.contains(peer))
}
