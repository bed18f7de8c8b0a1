//! How a node that has only IPv6 writes to IPv4 addresses: through a *bridge*, one of its relays that has both.
//!
//! The answers come back that way, and a connection follows its answers, so the layers above see an ordinary relay.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::is_public;

/// Longer than any connection that has a router on its way stays quiet.
const IPV4_MISSED_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Bridges {
    /// Their IPv6 addresses.
    pub addresses: Vec<SocketAddr>,
    /// When a packet last came from the internet by IPv4, and by IPv6.
    heard: [Option<Instant>; 2],
}

impl Bridges {
    pub(super) fn note_packet(&mut self, now: Instant, from: SocketAddr) {
        if is_public(from.ip()) {
            self.heard[usize::from(from.is_ipv6())] = Some(now);
        }
    }

    /// It goes by what arrives, since a system may have a route that leads nowhere.
    pub fn lacks_ipv4(&self) -> bool {
        let [ipv4, ipv6] = self.heard;
        ipv6.is_some_and(|ipv6| ipv4.is_none_or(|ipv4| ipv4 + IPV4_MISSED_AFTER < ipv6))
    }

    pub fn is_needed_for(&self, to: SocketAddr) -> bool {
        self.lacks_ipv4() && to.is_ipv4() && is_public(to.ip())
    }
}
