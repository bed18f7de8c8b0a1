//! The relays that senders name as their own.
//!
//! A packet that has crossed two relays is answered through the first, whose address the sender could have made up. So
//! nothing is taken from such a packet until a node of this run has answered at that address.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::is_public;
use crate::Purpose;
use crate::limits::CONNECTIONS_MAX;
use crate::transport::Transport;
use crate::wire::envelope::{Packet, Route};

/// An answer counts for this long. The relay is asked again from half way, so that its traffic never stops.
const PROVEN_FOR: Duration = Duration::from_secs(600);

pub struct FarRelays {
    /// A probe's nonce is a keyed hash of its address, so nothing is kept for an address that doesn't answer.
    key: [u8; 32],
    answered: BTreeMap<SocketAddr, Instant>,
}

impl FarRelays {
    pub(super) fn new(key: [u8; 32]) -> Self {
        Self { key, answered: BTreeMap::new() }
    }

    /// Whether to believe a packet from `sender` that names `relay`. Sends at most one probe, which is shorter.
    pub fn admit(&self, transport: &mut Transport, sender: SocketAddr, relay: SocketAddr) -> bool {
        let age = self.answered.get(&relay).map_or(PROVEN_FOR, |&answered| transport.now - answered);
        if age >= PROVEN_FOR / 2 && (is_public(relay.ip()) || !is_public(sender.ip())) {
            let probe = Packet::Probe(self.nonce(relay));
            transport.link.send(transport.now, Route::Direct(relay), probe, Purpose::Relay);
        }
        age < PROVEN_FOR
    }

    pub fn on_answer(&mut self, now: Instant, from: SocketAddr, nonce: [u8; 8]) {
        if nonce == self.nonce(from) {
            if self.answered.len() >= CONNECTIONS_MAX {
                self.answered.pop_first();
            }
            self.answered.insert(from, now);
        }
    }

    fn nonce(&self, address: SocketAddr) -> [u8; 8] {
        let hash = blake3::keyed_hash(&self.key, address.to_string().as_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
