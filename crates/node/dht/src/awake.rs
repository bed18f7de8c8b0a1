//! How recently this node is known not to have slept. No I/O.
//!
//! If all its clocks stood still, `net` notices on the first message of any peer whose clock it had read
//! before. A stranger's message shows nothing, and may be the first to arrive. So two messages from one
//! peer vouch for the time between them, and only an unbroken chain of such spans counts. A peer that can
//! extend the chain is called a reference.

use std::collections::BTreeMap;
use std::time::Instant;

use hivemesh_ids::PeerId;

use crate::limits::{HEARD_LATELY, LEASE, TABLE_PEERS_MAX};

pub(crate) struct AwakeProof {
    awake_until: Instant,
    heard: BTreeMap<PeerId, Instant>,
    /// While `net` has yet to decide on an alarm, no message proves anything.
    pub is_suspended: bool,
}

impl AwakeProof {
    pub fn new(now: Instant) -> Self {
        Self { awake_until: now, heard: BTreeMap::new(), is_suspended: false }
    }

    pub fn heard(&mut self, peer: PeerId, now: Instant) {
        if self.is_suspended {
            return;
        }
        if self.is_reference(peer) || self.references(now).next().is_none() {
            self.awake_until = now;
        }
        if self.heard.len() < TABLE_PEERS_MAX || self.heard.contains_key(&peer) {
            self.heard.insert(peer, now);
        }
    }

    pub fn covers(&self, time: Instant) -> bool {
        time <= self.awake_until
    }

    /// The references that are worth waiting for, even if silent. Once one is older than a lease, so is all that it
    /// sent.
    pub fn references(&self, now: Instant) -> impl Iterator<Item = PeerId> {
        let recent =
            self.heard.iter().filter(move |(_, heard)| self.covers(**heard) && now < **heard + LEASE);
        recent.map(|(peer, _)| *peer)
    }

    /// Whether hearing `peer` again would show any sleep that has gone unnoticed so far.
    fn is_reference(&self, peer: PeerId) -> bool {
        self.heard.get(&peer).is_some_and(|heard| self.covers(*heard))
    }

    /// For a node whose only references are guests, which can't be called. It has
    /// nothing better to go by than its own clock.
    pub fn restart(&mut self, now: Instant) {
        self.awake_until = now;
    }

    pub fn sweep(&mut self, now: Instant) {
        self.heard.retain(|_, heard| now < *heard + HEARD_LATELY);
    }
}
