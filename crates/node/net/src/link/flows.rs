//! Keeps within a home router's NAT table, which needs an entry for each address that we send to (journal/flows.md).
//!
//! A packet for which there is no entry goes through one of our relays. Its connection then migrates to the route of
//! the answers, as it does behind any strict NAT, so nothing above the socket knows of the limit.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// How long a router may keep an idle flow. RFC 4787 asks for two minutes, and Linux has kept them for three.
const FLOW_LIFETIME: Duration = Duration::from_secs(180);

/// Our estimate of what the router's table holds for us. Without a limit nothing is kept.
#[derive(Default)]
pub struct FlowTable {
    limit: Option<usize>,
    last_sent: BTreeMap<SocketAddr, Instant>,
    relays: [Option<SocketAddr>; 2],
}

impl FlowTable {
    pub fn limit(&self) -> Option<usize> {
        self.limit
    }

    /// Returns whether the limit has changed.
    pub fn set_limit(&mut self, limit: Option<usize>) -> bool {
        let has_changed = std::mem::replace(&mut self.limit, limit) != limit;
        if has_changed && limit.is_none_or(|limit| limit < self.last_sent.len()) {
            self.last_sent.clear();
        }
        has_changed
    }

    /// Flows to our own relays are always admitted.
    pub fn set_relays(&mut self, relays: [Option<SocketAddr>; 2]) {
        self.relays = relays;
    }

    /// Returns whether a packet may go straight to `to`. If so, it is recorded as sent.
    pub(super) fn admit(&mut self, now: Instant, to: SocketAddr) -> bool {
        let Some(limit) = self.limit else { return true };
        let fits = self.last_sent.len() < limit
            || self.last_sent.contains_key(&to)
            || self.relays.contains(&Some(to));
        if fits {
            self.last_sent.insert(to, now);
        }
        fits
    }

    pub(super) fn relays(&self) -> impl Iterator<Item = &SocketAddr> + Clone {
        self.relays.iter().flatten()
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.last_sent.retain(|_, sent| now - *sent < FLOW_LIFETIME);
    }
}

/// Signs that the router's table is full. It then keeps the flows that it has, and drops the first packet of any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flows {
    /// Peers that answer over a flow of their own.
    pub working: usize,
    /// Peers that anyone should be able to reach, and that have lately not answered.
    pub unanswered: usize,
}
