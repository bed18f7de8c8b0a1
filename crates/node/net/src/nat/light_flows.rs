//! The callers to whom a relay's client has lately sent little, such as newcomers.
//!
//! A busy host offers its relay more than any caller does. If that were all that counted, its answer to a handshake
//! would be dropped as readily as its long replies.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::limits::CONNECTIONS_MAX;
use crate::pace::LeakyBucket;

/// A handshake and a short reply, each sent twice.
const LIGHT_BYTES_MAX: usize = 32 << 10;
/// The share of a relay's rate for which light flows go first. It bounds what a client gains by making up callers.
const SHARE: f64 = 0.25;
const BURST_TIME: Duration = Duration::from_secs(1);

pub(super) struct LightFlows {
    /// The bytes that each client has offered for each caller. A sixteenth fades each tick, so a steady flow
    /// is light below 2 KB a second.
    offered: BTreeMap<(SocketAddr, SocketAddr), usize>,
    bucket: LeakyBucket,
}

impl LightFlows {
    pub fn new(now: Instant) -> Self {
        Self { offered: BTreeMap::new(), bucket: LeakyBucket::new(now) }
    }

    /// Counts a packet from a client to a caller, and returns whether it goes first.
    pub fn admit(
        &mut self,
        now: Instant,
        flow: (SocketAddr, SocketAddr),
        bytes: usize,
        relay_rate: f64,
    ) -> bool {
        if self.offered.len() >= CONNECTIONS_MAX && !self.offered.contains_key(&flow) {
            return false;
        }
        let offered = self.offered.entry(flow).or_default();
        *offered += bytes;
        let goes_first = *offered <= LIGHT_BYTES_MAX && self.bucket.queue(now) < BURST_TIME;
        if goes_first {
            self.bucket.charge(now, bytes, relay_rate * SHARE);
        }
        goes_first
    }

    pub fn tick(&mut self) {
        self.offered.values_mut().for_each(|bytes| *bytes = *bytes * 15 / 16);
        self.offered.retain(|_, bytes| *bytes > 0);
    }
}
