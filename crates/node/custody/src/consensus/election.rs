//! Elections: when a voter campaigns, and which votes it may count.

use std::collections::{BTreeMap, BTreeSet};

use super::quorum::{self, LogTrust};
use super::{Configuration, ReplicaId};
use crate::limits::{LEASE, TICK};

/// One second.
pub const HEARTBEAT_TICKS: usize = 4;
/// How long a leader waits to hear from a majority, and a candidate for its votes: three heartbeats and a round trip.
pub const ELECTION_TICKS: usize = 16;
/// The gap between two voters' election timeouts. It is long enough for the first one's RequestVote to reach the
/// next.
pub const ELECTION_STAGGER_TICKS: usize = 3;
/// A follower stops believing in its leader after two missed heartbeats. So short a time is safe because of PreVote:
/// nobody raises the term unless a majority has missed them too.
pub const LEADER_SILENT_TICKS: usize = 2 * HEARTBEAT_TICKS;

/// The time that a voter has to answer a RequestVote: the longest planned round trip (1 s), and a tick.
const ANSWER_TICKS: usize = 5;

const _: () = assert!(ELECTION_TICKS as u128 * TICK.as_millis() * 4 < LEASE.as_millis());

/// The election timeout of `replica`.
///
/// Raft draws it at random. With round trips of up to a second, random timeouts of a few seconds split the vote too
/// often. So voters campaign one after another, in an order that rotates with the term.
pub fn election_timeout_ticks(configuration: &Configuration, replica: ReplicaId, term: u64) -> usize {
    let place = configuration.voters().position(|(voter, _)| voter == replica).unwrap_or(0);
    let turn = (place as u64 + term) % configuration.voters().count().max(1) as u64;
    ELECTION_TICKS + 1 + turn as usize * ELECTION_STAGGER_TICKS
}

/// Granted votes that are held back from `raft-rs`, which would count a plain majority, until they make a quorum by
/// [`quorum::is_met`].
#[derive(Default)]
pub struct Tally {
    /// The term, and whether these are pre-votes.
    campaign: (u64, bool),
    granted: BTreeMap<ReplicaId, LogTrust>,
}

impl Tally {
    pub fn grant(&mut self, campaign: (u64, bool), voters: [(ReplicaId, LogTrust); 2]) {
        if self.campaign != campaign {
            *self = Self { campaign, ..Self::default() };
        }
        self.granted.extend(voters);
    }

    pub fn is_quorum(&self, configuration: &Configuration) -> bool {
        quorum::is_met(configuration, |replica| self.granted.get(&replica).copied())
    }

    /// Those who have granted their votes, the candidate among them.
    pub fn take(&mut self) -> Vec<ReplicaId> {
        std::mem::take(self).granted.into_keys().collect()
    }
}

/// The voters that have not answered since this replica began to campaign. PreVote and RequestVote ask each voter
/// twice, so the winner already knows who is gone, and can replace them before another failure costs the majority.
#[derive(Default)]
pub struct Turnout {
    ticks: usize,
    silent: BTreeSet<ReplicaId>,
}

impl Turnout {
    pub fn new(configuration: &Configuration, candidate: ReplicaId) -> Self {
        let others =
            configuration.voters().map(|(replica, _)| replica).filter(|&replica| replica != candidate);
        Self { ticks: 0, silent: others.collect() }
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
    }

    pub fn hear(&mut self, replica: ReplicaId) {
        self.silent.remove(&replica);
    }

    pub fn is_missing(&self, replica: ReplicaId) -> bool {
        self.ticks >= ANSWER_TICKS && self.silent.contains(&replica)
    }
}
