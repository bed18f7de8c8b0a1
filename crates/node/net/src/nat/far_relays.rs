//! The relays that senders name as their own.
//!
//! A packet that has crossed two relays is answered through the first, whose address the sender could have made up. So
//! nothing is taken from such a packet until a probe that went that way has been answered.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::is_public;
use crate::Purpose;
use crate::contact::RelayPath;
use crate::limits::CONNECTIONS_MAX;
use crate::transport::Transport;
use crate::wire::envelope::{Packet, Route};

/// An answer counts for this long. The path is probed again from half way, so that its traffic never stops.
const PROVEN_FOR: Duration = Duration::from_secs(600);

type Nonce = [u8; 8];

/// Paths go by their nonces, since an answer may come back by another way.
pub struct FarRelays {
    /// A probe's nonce is a keyed hash of its path.
    key: [u8; 32],
    asked: BTreeMap<Nonce, Instant>,
    answered: BTreeMap<Nonce, Instant>,
}

impl FarRelays {
    pub(super) fn new(key: [u8; 32]) -> Self {
        Self { key, asked: BTreeMap::new(), answered: BTreeMap::new() }
    }

    /// Whether to believe a packet from `sender` that names `path`. Sends at most one probe, which is shorter.
    pub fn admit(&mut self, transport: &mut Transport, sender: SocketAddr, path: RelayPath) -> bool {
        let (now, nonce) = (transport.now, self.nonce(path));
        let age = self.answered.get(&nonce).map_or(PROVEN_FOR, |&answered| now - answered);
        if age >= PROVEN_FOR / 2 && Self::may_probe(sender, path) {
            remember(&mut self.asked, nonce, now);
            transport.link.send(now, Route::Relayed(path), Packet::Probe(nonce), Purpose::Relay);
        }
        age < PROVEN_FOR
    }

    /// Whether a probe, or the answer to one, may be sent by a path that `sender` has named.
    pub fn may_probe(sender: SocketAddr, path: RelayPath) -> bool {
        is_public(path.relay.ip()) || !is_public(sender.ip())
    }

    pub fn on_answer(&mut self, nonce: Nonce) {
        if let Some(asked) = self.asked.remove(&nonce) {
            remember(&mut self.answered, nonce, asked);
        }
    }

    fn nonce(&self, RelayPath { relay, remote }: RelayPath) -> Nonce {
        let hash = blake3::keyed_hash(&self.key, &crate::wire::message::encode(&(relay, remote)));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

/// A full table drops its neighbour in the order of the nonces, which nobody else can foresee.
fn remember(table: &mut BTreeMap<Nonce, Instant>, nonce: Nonce, time: Instant) {
    if table.insert(nonce, time).is_none() && table.len() > CONNECTIONS_MAX {
        let neighbour = table.range(..nonce).next_back().or(table.last_key_value());
        if let Some((&neighbour, _)) = neighbour {
            table.remove(&neighbour);
        }
    }
}
