//! How a leader comes to count a voter that has restarted. It is like the recovery protocol of Viewstamped
//! Replication, but needs no messages of its own.
//!
//! When the leader first hears from a voter's new life, it marks the next entry as that life's *barrier*. Once the
//! voter has the barrier, it again has every committed entry that it ever acknowledged. Once a quorum has the barrier
//! too, no candidate from before the restart can win, so any vote that it has forgotten no longer matters.

use std::collections::BTreeMap;

use super::quorum::{self, LogTrust};
use super::{Configuration, ReplicaId};

/// What a leader has heard in its term from each replica, itself included.
#[derive(Default)]
pub struct Probation(BTreeMap<ReplicaId, Follower>);

struct Follower {
    life: u64,
    /// The barrier's index, or `None` once the probation is over.
    barrier: Option<u64>,
    /// The replica has called itself sure, so it knows that its probation is over.
    knows: bool,
    acknowledged: u64,
}

impl Follower {
    /// A replica on probation has an entry only if that was made after its life was heard of.
    fn has(&self, index: u64) -> bool {
        self.barrier.unwrap_or(0) <= index && index <= self.acknowledged
    }
}

impl Probation {
    /// Notes any response from `replica`. Returns true if it comes from a new life, in which case the leader must
    /// reset its matchIndex.
    pub fn on_response(
        &mut self,
        replica: ReplicaId,
        life: u64,
        log_trust: LogTrust,
        next_index: u64,
    ) -> bool {
        let fresh = || Follower { life, barrier: Some(next_index), knows: false, acknowledged: 0 };
        let follower = self.0.entry(replica).or_insert_with(fresh);
        let restarted = follower.life != life;
        if restarted {
            *follower = fresh();
        }
        if log_trust == LogTrust::Sure {
            (follower.barrier, follower.knows) = (None, true);
        }
        restarted
    }

    /// A life of the replica that no longer counts has answered.
    pub fn doubt(&mut self, replica: ReplicaId) {
        self.0.entry(replica).and_modify(|follower| follower.knows = false);
    }

    pub fn acknowledge(&mut self, replica: ReplicaId, index: u64) {
        if let Some(follower) = self.0.get_mut(&replica) {
            follower.acknowledged = follower.acknowledged.max(index);
        }
    }

    /// The barriers that a majority has, if those on probation count as `on_probation`.
    fn passed(&self, configuration: &Configuration, on_probation: LogTrust) -> Vec<u64> {
        let log_trust = |replica, index| {
            let follower = self.0.get(&replica).filter(|follower| follower.has(index))?;
            Some(if follower.barrier.is_none() { LogTrust::Sure } else { on_probation })
        };
        let is_passed = |&index: &u64| quorum::is_met(configuration, |replica| log_trust(replica, index));
        self.0.values().filter_map(|follower| follower.barrier).filter(is_passed).collect()
    }

    /// Whether a majority has some barrier, but only by counting voters that are on probation.
    pub fn rests_on_the_unsure(&self, configuration: &Configuration) -> bool {
        self.passed(configuration, LogTrust::Sure).len() > self.passed(configuration, LogTrust::Unsure).len()
    }

    /// Ends the probation of those who have, together with a quorum, their own barrier or a later one.
    /// Returns whether there were any.
    pub fn review(&mut self, configuration: &Configuration) -> bool {
        self.0.retain(|&replica, _| configuration.peer(replica).is_some());
        let passed = self.passed(configuration, LogTrust::Unsure);
        let mut has_ended_any = false;
        for follower in self.0.values_mut() {
            if follower.barrier.is_some() && passed.iter().any(|&index| follower.has(index)) {
                (follower.barrier, has_ended_any) = (None, true);
            }
        }
        has_ended_any
    }

    /// Whether this life of the replica is the last that has answered.
    pub fn has_met(&self, replica: ReplicaId, life: u64) -> bool {
        self.0.get(&replica).is_some_and(|follower| follower.life == life)
    }

    /// Whether the replica knows that it is sure, and has acknowledged that entry.
    pub fn is_sure_of(&self, replica: ReplicaId, index: u64) -> bool {
        self.0.get(&replica).is_some_and(|follower| follower.knows && follower.has(index))
    }

    pub fn is_sure(&self, replica: ReplicaId) -> bool {
        self.0.get(&replica).is_some_and(|follower| follower.knows)
    }

    pub fn trusted_life(&self, replica: ReplicaId) -> Option<u64> {
        self.0.get(&replica).filter(|follower| follower.barrier.is_none()).map(|follower| follower.life)
    }

    /// Each replica whose probation is over, and the last index that it has acknowledged.
    pub fn trusted(&self) -> Vec<(ReplicaId, u64)> {
        let trusted = self.0.iter().filter(|(_, follower)| follower.barrier.is_none());
        trusted.map(|(&replica, follower)| (replica, follower.acknowledged)).collect()
    }

    pub fn highest_barrier(&self) -> u64 {
        self.0.values().filter_map(|follower| follower.barrier).max().unwrap_or(0)
    }
}
