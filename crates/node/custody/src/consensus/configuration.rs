//! Raft's configuration: a council's voters and learners. Every change goes through joint consensus (section 6 of the
//! paper).
//!
//! `raft-rs` has its own `ConfState`, but it knows only numbers. This one also maps each number to a peer, and checks
//! a change before the library sees it, since the library panics on some that a lying leader could propose.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;
use raft::prelude::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};

use crate::limits::REPLICAS_MAX;

/// Raft's server id. A council never uses one twice, so a peer that is removed and added again gets a new one.
pub type ReplicaId = u64;

/// An era is a Raft group of its own. Its terms and its replicas' ids all have its number in their upper half, so they are
/// higher than those of any earlier era.
pub fn era_of(term_or_replica: u64) -> u32 {
    (term_or_replica >> 32) as u32
}

/// The era's first term, and its first replica's id.
pub fn era_start(era: u32) -> u64 {
    (u64::from(era) << 32) + 1
}

/// Terms and ids stay under 2^60.
pub const ERA_MAX: u32 = (1 << 28) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Learner,
    Voter,
    /// During joint consensus, a voter of the new configuration only.
    Incoming,
    /// During joint consensus, a voter of the old configuration only.
    Outgoing,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    replicas: BTreeMap<ReplicaId, (PeerId, Role)>,
    last_replica_id: ReplicaId,
    joint: bool,
    /// How many times it has changed. Entering and leaving joint consensus count once each.
    revision: u64,
}

/// One change of configuration, which may add, promote and remove several replicas at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfChange {
    pub add_learners: Vec<PeerId>,
    pub promote: Vec<ReplicaId>,
    pub remove: Vec<ReplicaId>,
}

impl Configuration {
    pub const FOUNDER: ReplicaId = 1;

    pub fn of_founder(peer: PeerId) -> Self {
        Self {
            replicas: [(Self::FOUNDER, (peer, Role::Voter))].into(),
            last_replica_id: Self::FOUNDER,
            ..Self::default()
        }
    }

    /// The first of an era. `None` unless there are some voters, all different, and not too many.
    pub fn of_era(era: u32, voters: &[PeerId]) -> Option<Self> {
        let replicas: BTreeMap<_, _> =
            (era_start(era.min(ERA_MAX))..).zip(voters.iter().map(|&peer| (peer, Role::Voter))).collect();
        let first = Self { last_replica_id: *replicas.last_key_value()?.0, replicas, ..Self::default() };
        let are_distinct = first.voters().all(|(replica, peer)| first.replica_of(peer) == Some(replica));
        (era <= ERA_MAX && first.is_sound() && are_distinct).then_some(first)
    }

    pub fn replicas(&self) -> impl Iterator<Item = (ReplicaId, PeerId, Role)> + '_ {
        self.replicas.iter().map(|(&replica, &(peer, role))| (replica, peer, role))
    }

    pub fn voters(&self) -> impl Iterator<Item = (ReplicaId, PeerId)> + '_ {
        self.replicas().filter(|&(.., role)| role != Role::Learner).map(|(replica, peer, _)| (replica, peer))
    }

    /// The voters, without those that a joint configuration is still promoting.
    pub fn established_voters(&self) -> impl Iterator<Item = (ReplicaId, PeerId)> + '_ {
        self.voters().filter(|(replica, _)| self.replicas[replica].1 != Role::Incoming)
    }

    /// The voters once the joint configuration has been left, sorted.
    pub fn next_voters(&self) -> Vec<PeerId> {
        let [new, _] = self.voter_sets();
        let mut voters: Vec<PeerId> = new.iter().map(|replica| self.replicas[replica].0).collect();
        voters.sort();
        voters
    }

    pub fn peer(&self, replica: ReplicaId) -> Option<PeerId> {
        self.replicas.get(&replica).map(|&(peer, _)| peer)
    }

    pub fn replica_of(&self, peer: PeerId) -> Option<ReplicaId> {
        self.replicas().find(|&(_, known_peer, _)| known_peer == peer).map(|(replica, ..)| replica)
    }

    pub fn last_replica_id(&self) -> ReplicaId {
        self.last_replica_id
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn is_joint(&self) -> bool {
        self.joint
    }

    /// The paper's C_new and C_old. They are the same unless the configuration is joint.
    pub fn voter_sets(&self) -> [Vec<ReplicaId>; 2] {
        [self.with(&[Role::Voter, Role::Incoming]), self.with(&[Role::Voter, Role::Outgoing])]
    }

    fn with(&self, roles: &[Role]) -> Vec<ReplicaId> {
        self.replicas().filter(|(.., role)| roles.contains(role)).map(|(replica, ..)| replica).collect()
    }

    /// Whether `raft-rs` can take it without a panic.
    pub(super) fn is_sound(&self) -> bool {
        let [new, old] = self.voter_sets();
        self.replicas.len() <= REPLICAS_MAX
            && self.last_replica_id.max(self.revision) < 1 << 60
            && self.replicas.keys().all(|replica| (1..=self.last_replica_id).contains(replica))
            && !new.is_empty()
            && !old.is_empty()
            && (self.joint || new == old)
    }

    pub(super) fn to_raft(&self) -> ConfState {
        let [voters, old] = self.voter_sets();
        ConfState {
            voters,
            voters_outgoing: if self.joint { old } else { Vec::new() },
            learners: self.with(&[Role::Learner]),
            auto_leave: self.joint,
            ..ConfState::default()
        }
    }

    /// The joint configuration for `conf_change`, and the same change for `raft-rs`. `None` if the change is invalid.
    pub(super) fn enter_joint(&self, conf_change: &ConfChange) -> Option<(Self, ConfChangeV2)> {
        let mut next = Self { joint: true, revision: self.revision + 1, ..self.clone() };
        let mut changes = Vec::new();
        let mut tell = |node_id, change_type| {
            changes.push(ConfChangeSingle { node_id, change_type, ..ConfChangeSingle::default() });
        };
        for &replica in &conf_change.remove {
            match next.replicas.get_mut(&replica)? {
                (_, role @ Role::Voter) => *role = Role::Outgoing,
                (_, Role::Learner) => drop(next.replicas.remove(&replica)),
                _ => return None,
            }
            tell(replica, ConfChangeType::RemoveNode);
        }
        for &replica in &conf_change.promote {
            let (_, role @ Role::Learner) = next.replicas.get_mut(&replica)? else { return None };
            *role = Role::Incoming;
            tell(replica, ConfChangeType::AddNode);
        }
        for &peer in conf_change.add_learners.iter().take(REPLICAS_MAX) {
            if next.replica_of(peer).is_some() {
                return None;
            }
            next.last_replica_id += 1;
            next.replicas.insert(next.last_replica_id, (peer, Role::Learner));
            tell(next.last_replica_id, ConfChangeType::AddLearnerNode);
        }
        if self.joint || changes.is_empty() || !next.is_sound() {
            return None;
        }
        let transition = ConfChangeTransition::Implicit;
        Some((next, ConfChangeV2 { transition, changes: changes.into(), ..ConfChangeV2::default() }))
    }

    /// The new configuration alone, and the same change for `raft-rs`. `None` unless this one is joint.
    pub(super) fn leave_joint(&self) -> Option<(Self, ConfChangeV2)> {
        let replicas = self.replicas().filter_map(|(replica, peer, role)| match role {
            Role::Outgoing => None,
            Role::Learner => Some((replica, (peer, role))),
            Role::Voter | Role::Incoming => Some((replica, (peer, Role::Voter))),
        });
        let next = Self { replicas: replicas.collect(), joint: false, revision: self.revision + 1, ..*self };
        self.joint.then(|| (next, ConfChangeV2::default()))
    }
}
