//! Which life of each replica counts.
//!
//! A life need not end when the next begins: a computer may sleep while another runs with its key. The sleeper has forgotten
//! nothing, but it lacks what the other has acknowledged under the same name. So each probation has a number, and a life is sure
//! only while its own is the replica's last.
//!
//! A leader sends the numbers to a follower until that has acknowledged an entry from after their last change. So whoever is sure
//! and has a barrier also has its number, and only such a replica can be elected once the barrier is committed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Configuration, LogTrust, ReplicaId};
use crate::limits::REPLICAS_MAX;

/// The number of a probation. An era's first voters have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Admission {
    term: u64,
    count: u32,
}

/// What one replica knows of them. A message carries this too, mostly abridged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admissions {
    /// The probation by which this life became sure.
    own: Admission,
    last: BTreeMap<ReplicaId, Admission>,
}

impl Admissions {
    fn last_of(&self, replica: ReplicaId) -> Admission {
        self.last.get(&replica).copied().unwrap_or_default()
    }

    /// On the leader of `term`: a probation of `replica` begins, and its earlier lives stop counting.
    pub fn begin(&mut self, replica: ReplicaId, term: u64) {
        let last = self.last_of(replica);
        let count = if last.term == term { last.count.saturating_add(1) } else { 0 };
        self.last.insert(replica, Admission { term, count });
    }

    /// The leader that sent `told` has ended this life's probation.
    pub fn end_own(&mut self, me: ReplicaId, told: &Self) {
        self.own = self.own.max(told.last_of(me));
    }

    /// Takes in what the leader of `term` has sent.
    pub fn learn(&mut self, told: &Self, term: u64) {
        for (&replica, &admission) in told.last.iter().filter(|(_, admission)| admission.term <= term) {
            self.last.insert(replica, admission.max(self.last_of(replica)));
        }
    }

    pub fn forget_removed(&mut self, configuration: Option<&Configuration>) {
        if let Some(now) = configuration {
            self.last.retain(|&replica, _| replica > now.last_replica_id() || now.peer(replica).is_some());
        }
        // Only a liar names more.
        while self.last.len() > 2 * REPLICAS_MAX {
            self.last.pop_last();
        }
    }

    /// Whether a later life of `replica` has taken the place of the one that has `its` admissions.
    pub fn has_replaced(&self, replica: ReplicaId, its: &Self) -> bool {
        its.own < self.last_of(replica)
    }

    /// How far a message's sender can be trusted, given what it `claims`.
    pub fn trust(&self, sender: ReplicaId, its: &Self, claims: LogTrust) -> LogTrust {
        if self.has_replaced(sender, its) { LogTrust::Unsure } else { claims }
    }

    /// The least that a message carries. It may reach a life that has been replaced, which must learn that before all else.
    pub fn abridged_for(&self, receiver: ReplicaId) -> Self {
        let last = self.last.get(&receiver).map(|&last| (receiver, last));
        Self { own: self.own, last: last.into_iter().collect() }
    }
}
