//! The leaders that a replica has followed. Each new leader waits for its members afresh, so if one after another dies
//! before that wait is over, none would find its predecessors dead, and their parts would be neither run nor repaired.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use crate::consensus::Configuration;

const KEPT_MAX: usize = 32;
/// So many leaders in this time show that they don't last.
const SHORT_TERMS_MIN: usize = 2;
const SHORT_TERMS_WITHIN: Duration = Duration::from_secs(30);
const REMEMBERED: Duration = Duration::from_secs(600);

/// Each with when this replica heard of its successor, the latest first.
#[derive(Default)]
pub struct FormerLeaders(VecDeque<(PeerId, Instant)>);

impl FormerLeaders {
    pub fn note(&mut self, leader: PeerId, now: Instant) {
        self.0.truncate(KEPT_MAX - 1);
        self.0.push_front((leader, now));
    }

    /// While leaders don't last: those whose successors have taken their replicas away.
    pub fn missed(&self, configuration: &Configuration, now: Instant) -> BTreeSet<PeerId> {
        let within =
            |time| self.0.iter().filter(move |&&(_, until)| now < until + time).map(|&(peer, _)| peer);
        let is_hurried = within(SHORT_TERMS_WITHIN).count() >= SHORT_TERMS_MIN;
        within(REMEMBERED)
            .filter(|&peer| is_hurried && configuration.replicas().all(|(_, one, _)| one != peer))
            .collect()
    }
}
