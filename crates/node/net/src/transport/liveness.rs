//! Telling a peer's silence from our own. [`crate::online`] keeps the verdict; this feeds it and acts on it.

use std::time::{Duration, Instant, SystemTime};

use hivemesh_ids::PeerId;

use super::Transport;
use crate::online::Timestamp;

/// How many peers are pinged to confirm that we are online again.
const PEERS_PINGED: usize = 8;

impl Transport {
    /// Whether the peer has stopped answering, or has lately been given up on.
    pub fn is_silent(&self, id: PeerId) -> bool {
        self.peers.get(id).is_some_and(|peer| {
            let current = peer.connection_or_dial().and_then(|number| self.connections.get(number));
            current.is_some_and(|connection| connection.is_silent(self.now))
                || peer.has_failed_lately(self.now)
        })
    }

    pub fn has_connected_since(&self, id: PeerId, since: Instant) -> bool {
        self.connection_to(id).is_some_and(|connection| connection.opened >= since)
    }

    pub fn has_heard_since(&self, id: PeerId, since: Instant) -> bool {
        self.connection_to(id).is_some_and(|connection| connection.path.last_received > Some(since))
    }

    pub fn heard_within(&self, id: PeerId, time: Duration, wall: SystemTime) -> Option<Instant> {
        let (heard, since) = (self.connection_to(id)?.path.last_received?, self.online_since(wall)?);
        let is_recent = |then: Instant| self.now - then < time;
        (since <= heard && is_recent(heard) && !self.online.last_alarm().is_some_and(is_recent))
            .then_some(heard)
    }

    pub fn online_since(&self, wall: SystemTime) -> Option<Instant> {
        self.online.since(self.now, wall)
    }

    pub fn has_undecided_alarm(&self) -> bool {
        self.online.has_undecided_alarm()
    }

    /// For the header of a message that is about to leave.
    pub fn timestamp(&self) -> Timestamp {
        self.online.timestamp(self.now)
    }

    /// A peer's timestamp can reveal a sleep in which all of this machine's clocks stood still.
    pub fn on_timestamp(&mut self, peer: PeerId, timestamp: Timestamp) {
        let origin = self.origin_of(peer);
        if self
            .peers
            .clock_mut(peer)
            .is_some_and(|clock| self.online.compare(self.now, origin, clock, timestamp))
        {
            self.on_wake();
        }
    }

    pub fn detect_sleep(&mut self, wall: SystemTime) {
        if self.online.tick(self.now, wall) {
            self.on_wake();
        }
    }

    /// Notices when this node is the one that is cut off, and pings peers until one answers.
    pub fn detect_isolation(&mut self) {
        if self.online.hears_nobody(self.now) {
            let silent = self.peers.iter().filter(|&(id, _)| self.is_silent(id)).count();
            let answering = self.connections.values().filter(|other| !other.is_silent(self.now)).count();
            self.online.count_peers(self.now, answering, silent);
        } else if self.connections.count() == 0 {
            self.online.count_peers(self.now, 0, 0);
        }
        if self.online.is_in_doubt() {
            self.ping_some_peers();
        }
    }

    fn on_wake(&mut self) {
        // The time that we slept must not count as the peers' silence.
        for connection in self.connections.values_mut() {
            connection.path.unanswered_since = connection.path.unanswered_since.and(Some(self.now));
            connection.path.unacked_since = connection.path.unacked_since.and(Some(self.now));
        }
        self.ping_some_peers();
    }

    fn ping_some_peers(&mut self) {
        for number in self.sample_connections(PEERS_PINGED, |_| true) {
            self.probe_all_routes(number);
        }
    }
}
