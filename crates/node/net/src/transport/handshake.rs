//! A node talks only to those of its own founding and wire version, and tells any other why.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hivemesh_ids::FoundingId;
use serde::{Deserialize, Serialize};

use super::dial::{DialTarget, PendingDial};
use super::{Connection, Transport};
use crate::handles::ConnectionNumber;
use crate::limits::{INITIAL_PACKET_BYTES, QUEUE_PROBING};
use crate::wire::envelope::{HandshakeMac, Mismatch, Packet, Preamble, Route};
use crate::{DialError, Purpose};

/// Enough to show a person that there is a problem, and where to begin.
const MISMATCHES_KEPT_MAX: usize = 16;
/// A node that is refused tries again every few seconds, so one that has been quiet this long has gone.
const MISMATCH_LIFETIME: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compatibility {
    pub version: u8,
    /// The nodes of this run with which a handshake has lately failed, the most recent last.
    pub mismatches: Vec<(SocketAddr, Mismatch)>,
}

impl Compatibility {
    /// The nodes that are too old for this one.
    pub fn too_old(&self) -> impl Iterator<Item = SocketAddr> {
        self.whose_version(|theirs| theirs < self.version)
    }

    /// The nodes for which this one is too old.
    pub fn too_new(&self) -> impl Iterator<Item = SocketAddr> {
        self.whose_version(|theirs| theirs > self.version)
    }

    fn whose_version(&self, is_chosen: impl Fn(u8) -> bool) -> impl Iterator<Item = SocketAddr> {
        let chosen = move |why| matches!(why, Mismatch::Version(theirs) if is_chosen(theirs));
        self.mismatches.iter().filter(move |&&(_, why)| chosen(why)).map(|&(address, _)| address)
    }
}

pub(super) struct Negotiation {
    version: u8,
    founding: Option<FoundingId>,
    mismatches: Vec<(SocketAddr, Mismatch, Instant)>,
}

impl Negotiation {
    pub fn new(version: u8, founding: Option<FoundingId>) -> Self {
        Self { version, founding, mismatches: Vec::new() }
    }

    pub fn preamble(&self, urgent: bool) -> Preamble {
        Preamble { version: self.version, founding: self.founding, urgent, is_referable: false }
    }

    /// Returns whether to go on with a handshake. A newcomer joins the first founding that it hears from, before any
    /// connection is made. Two newcomers ignore each other, since they may yet join different ones.
    fn admit(&mut self, theirs: Preamble) -> Result<bool, Mismatch> {
        if theirs.founding.zip(self.founding).is_some_and(|(theirs, ours)| theirs != ours) {
            return Err(Mismatch::Founding);
        }
        if theirs.version != self.version {
            return Err(Mismatch::Version(theirs.version));
        }
        self.founding = self.founding.or(theirs.founding);
        Ok(self.founding.is_some())
    }

    fn record_mismatch(&mut self, now: Instant, route: Route, why: Mismatch) {
        self.mismatches.retain(|&(known, ..)| known != route.remote());
        if self.mismatches.len() == MISMATCHES_KEPT_MAX {
            self.mismatches.remove(0);
        }
        self.mismatches.push((route.remote(), why, now));
    }
}

impl Transport {
    pub fn version(&self) -> u8 {
        self.negotiation.version
    }

    pub fn founding(&self) -> Option<FoundingId> {
        self.negotiation.founding
    }

    pub fn compatibility(&self) -> Compatibility {
        let connected = || self.peers.iter().filter_map(|(peer, _)| self.connection_to(peer));
        let has_connected_since = |address, at| {
            connected().any(|connection| connection.route().remote() == address && connection.opened > at)
        };
        let current = |&(address, why, at): &(SocketAddr, Mismatch, Instant)| {
            (self.now - at < MISMATCH_LIFETIME && !has_connected_since(address, at)).then_some((address, why))
        };
        Compatibility {
            version: self.version(),
            mismatches: self.negotiation.mismatches.iter().filter_map(current).collect(),
        }
    }

    /// Returns whether QUIC should see this handshake packet. If the sender is incompatible, it is told why.
    pub fn admit_handshake(
        &mut self,
        route: Route,
        preamble: Preamble,
        quic: &[u8],
        packet_bytes: usize,
    ) -> bool {
        self.negotiation.admit(preamble).unwrap_or_else(|why| {
            self.negotiation.record_mismatch(self.now, route, why);
            let why = if why == Mismatch::Founding { why } else { Mismatch::Version(self.version()) };
            self.send_refusal(route, why, self.link.envelope().handshake_mac(preamble, quic), packet_bytes);
            false
        })
    }

    /// Answers a handshake whose MAC was not made with this run's secret.
    pub fn refuse_stranger(&mut self, route: Route, version: u8, mac: HandshakeMac, packet_bytes: usize) {
        // The first builds computed the MAC differently, so those may be of this run after all.
        let ours = self.version();
        let why = if version < ours { Mismatch::Version(ours) } else { Mismatch::Run };
        self.send_refusal(route, why, mac, packet_bytes);
    }

    /// A small packet gets no answer, so that we can't be used for amplification.
    fn send_refusal(&mut self, route: Route, why: Mismatch, mac: HandshakeMac, packet_bytes: usize) {
        if packet_bytes >= INITIAL_PACKET_BYTES && self.may_answer_strangers() {
            self.link.send(self.now, route, Packet::Refusal { why, mac }, Purpose::Dht);
        }
    }

    /// Answers to unauthenticated packets must not push members' traffic aside.
    pub(super) fn may_answer_strangers(&self) -> bool {
        self.link.up.wait(self.now) <= QUEUE_PROBING
    }

    /// Returns the dials that this refusal ends. It is not authenticated, so it ends only dials by address, whose
    /// callers want to know the reason.
    pub fn on_refusal(
        &mut self,
        route: Route,
        why: Mismatch,
        mac: HandshakeMac,
    ) -> Vec<(ConnectionNumber, DialError)> {
        fn quoted(connection: &Connection, mac: HandshakeMac) -> Option<&PendingDial> {
            connection.handshake.dial.as_deref().filter(|dial| dial.mac == Some(mac))
        }
        if why != Mismatch::Run
            && self.connections.values().any(|connection| quoted(connection, mac).is_some())
        {
            self.negotiation.record_mismatch(self.now, route, why);
        }
        let error = match why {
            Mismatch::Run => DialError::WrongRun,
            Mismatch::Founding => DialError::OtherFounding,
            Mismatch::Version(theirs) => DialError::WrongVersion { ours: self.version(), theirs },
        };
        let refused = self.connections.select(|connection| {
            quoted(connection, mac).is_some_and(|dial| matches!(dial.target, DialTarget::Address(_)))
        });
        refused.into_iter().map(|number| (number, error)).collect()
    }
}
