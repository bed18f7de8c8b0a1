//! A home router: it rewrites IPv4's ports, and lets in only replies.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::address::PORT;
use crate::limits::MAPPING_LIFE;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Nat {
    /// No router: anyone may send to the machine's own address.
    #[default]
    Open,
    /// One public port for all peers, open to each address and port that we have lately sent to.
    PortRestricted,
    /// As above, but with a different public port for each peer.
    Symmetric,
}

#[derive(Clone, Copy, Debug)]
struct Mapping {
    port: u16,
    opened: Duration,
    /// Only what we send keeps a mapping alive.
    expires: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Router {
    by_peer: BTreeMap<SocketAddr, Mapping>,
    latest: Option<Mapping>,
    swept: Duration,
}

impl Router {
    /// The public port from which a packet to `peer` leaves, unless it needs an entry and the table is full.
    pub fn map(
        &mut self,
        nat: Nat,
        table_size: Option<u32>,
        now: Duration,
        peer: SocketAddr,
        rng: &mut impl Rng,
    ) -> Option<u16> {
        let is_full = |by_peer: &BTreeMap<_, _>| {
            table_size.is_some_and(|size| by_peer.len() >= size as usize) && !by_peer.contains_key(&peer)
        };
        if now > self.swept + MAPPING_LIFE || is_full(&self.by_peer) {
            self.by_peer.retain(|_, mapping| mapping.expires > now);
            self.swept = now;
        }
        if is_full(&self.by_peer) {
            return None;
        }
        let alive = |mapping: &Mapping| mapping.expires > now;
        let own = self.by_peer.get(&peer).copied().filter(alive);
        let shared = self.latest.filter(alive).filter(|_| nat == Nat::PortRestricted);
        let kept_port = if peer.is_ipv6() { Some(PORT) } else { own.or(shared).map(|mapping| mapping.port) };
        let mapping = Mapping {
            port: kept_port.unwrap_or_else(|| rng.random_range(10_000..60_000)),
            opened: own.map_or(now, |mapping| mapping.opened),
            expires: now + MAPPING_LIFE,
        };
        self.by_peer.insert(peer, mapping);
        if peer.is_ipv4() {
            self.latest = Some(mapping);
        }
        Some(mapping.port)
    }

    pub fn admits(&self, at: Duration, peer: SocketAddr, port: u16) -> bool {
        let fits =
            |mapping: &Mapping| mapping.port == port && (mapping.opened..mapping.expires).contains(&at);
        self.by_peer.get(&peer).is_some_and(fits)
    }
}
