//! A connection's life, from being accepted or established until it is removed.

use std::net::SocketAddr;
use std::time::Duration;

use hivemesh_ids::PeerId;
use quinn_proto::{ConnectionError, Incoming, VarInt};

use super::connection::Handshake;
use super::{Connection, DialTarget, Transport};
use crate::contact::RelayPath;
use crate::handles::{CallNumber, ConnectionNumber};
use crate::limits::{QUEUE_PROBING, SILENCE_MAX, SIMULTANEOUS_DIAL_WINDOW};
use crate::wire::envelope::{Packet, Preamble, Route};
use crate::wire::message::{CloseCode, Goodbye};
use crate::{CallError, DialError, Purpose, quic};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// For a connection that we dialled only because a call needed it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// For one that was warmed, or that the peer dialled. Only the side that dialled knows what it was for.
const WARM_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Routers forget a mapping after as little as 30 s, and one keep-alive may be lost.
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CloseReason {
    /// By either side.
    Closed(CloseCode),
    /// A stateless reset: the peer is alive but has forgotten the connection, as after a restart.
    Reset,
    TimedOut,
    Refused(DialError),
}

impl From<CloseCode> for CloseReason {
    fn from(code: CloseCode) -> Self {
        Self::Closed(code)
    }
}

impl From<ConnectionError> for CloseReason {
    fn from(error: ConnectionError) -> Self {
        let known = [
            CloseCode::Idle,
            CloseCode::Leaving,
            CloseCode::Resting,
            CloseCode::Banned,
            CloseCode::Uninvited,
        ];
        match error {
            ConnectionError::Reset => Self::Reset,
            ConnectionError::ApplicationClosed(close) => {
                let code = known.into_iter().find(|known| *known as u64 == close.error_code.into_inner());
                Self::Closed(code.unwrap_or(CloseCode::Misbehaved))
            }
            _ => Self::Closed(CloseCode::Misbehaved),
        }
    }
}

/// The outcome of a complete handshake.
pub struct Established {
    pub peer: PeerId,
    /// The peer that we meant to dial. Another may have answered at its address.
    pub expected: Option<PeerId>,
    pub why_not_callable: Option<CallError>,
}

impl Transport {
    pub fn accept(
        &mut self,
        incoming: Incoming,
        route: Route,
        preamble: Option<Preamble>,
        missed_via: Option<RelayPath>,
    ) {
        let urgent = preamble.is_some_and(|theirs| theirs.urgent);
        let handshake = Handshake { urgent, missed_via, ..Handshake::default() };
        if let Some(number) = self.connections.accept(self.now, incoming, route, handshake) {
            // The MAC has shown that the peer knows the run's secret, so our `Hello` can leave with the handshake.
            self.greet(number);
        }
    }

    /// While the uplink or the ordinary places are full, a network with many unfinished handshakes gets no answer. Its dials are repeated.
    pub fn must_wait(&self, route: Route) -> bool {
        let is_uplink_full = self.link.up.delay(self.now, 0) > QUEUE_PROBING;
        (is_uplink_full || !self.connections.has_an_ordinary_place())
            && self.connections.is_from_a_crowd(route)
    }

    /// There is no room for the handshake. Its sender may try again with a token, which needs a new MAC. A crowd that has filled
    /// the uplink as well doesn't keep that from others.
    pub fn turn_back(&mut self, incoming: Incoming, route: Route) {
        if !self.may_answer_strangers() && !self.connections.has_a_crowd() {
            self.connections.ignore(incoming);
        } else if let Some(quic) = &self.connections.retry(incoming, route) {
            let preamble = self.negotiation.preamble(false);
            self.link.send(self.now, route, Packet::Handshake { preamble, quic }, Purpose::Dht);
        }
    }

    /// Records who the peer is, and tells whoever dialled it by address.
    pub fn complete_handshake(&mut self, number: ConnectionNumber) -> Result<Established, CloseReason> {
        let connection = self.connections.get_mut(number).ok_or(CloseReason::Reset)?;
        let (peer, certificate) = quic::peer_of(&connection.quic).ok_or(CloseCode::Misbehaved)?;
        if peer == self.peers.own().id() {
            return Err(CloseReason::Refused(DialError::Myself));
        }
        let dial = connection.handshake.dial.take();
        tracing::debug!(?peer, dialled = dial.is_some(), route = ?connection.route(), "connected");
        (connection.handshake.peer, connection.handshake.first_flight) = (Some(peer), Vec::new());
        connection.sending.with_parity = connection.handshake.urgent;
        self.peers.record_certificate(self.now, peer, certificate);

        let (mut expected, why_not_callable) = (None, self.peers.why_not_callable(peer));
        match dial.map(|dial| dial.target) {
            Some(DialTarget::Address(waiter)) => {
                let _ = waiter.send(why_not_callable.and_then(CallError::as_refusal).map_or(Ok(peer), Err));
            }
            Some(DialTarget::Peer(id)) => {
                self.peers.set_dial(self.now, id, None);
                expected = Some(id);
            }
            None => self.connections.end_incoming_handshake(number),
        }
        Ok(Established { peer, expected, why_not_callable })
    }

    /// Puts an established connection to use. Returns an older one that must now be closed, and the calls that were
    /// waiting for a connection.
    ///
    /// New calls use the newer of two connections, unless both sides dialled at once. Then both use the one that the
    /// lower id dialled. The other is left to finish its calls, until it is idle or a third arrives.
    pub fn activate(
        &mut self,
        number: ConnectionNumber,
        id: PeerId,
    ) -> (Option<ConnectionNumber>, Vec<CallNumber>) {
        let side = self.connections.get(number).map(|connection| connection.quic.side());
        let we_dialled = side.is_some_and(|side| side.is_client());
        if we_dialled {
            self.greet(number);
        }
        let is_simultaneous = self.connection_to(id).is_some_and(|other| {
            Some(other.quic.side()) != side && self.now - other.opened < SIMULTANEOUS_DIAL_WINDOW
        });
        let lower_id_dialled = we_dialled == (self.peers.own().id() < id);
        let displaced = self.peers.add_connection(self.now, id, number, lower_id_dialled || !is_simultaneous);
        (displaced, self.peers.take_waiting(self.now, id))
    }

    pub fn send_close(&mut self, number: ConnectionNumber, code: CloseCode) {
        let Some(connection) = self.connections.get_mut(number) else { return };
        let banned = connection.peer().filter(|_| code == CloseCode::Banned);
        let proof = banned.and_then(|id| self.peers.ban_of(id).cloned()).unwrap_or_default();
        connection.quic.close(self.now, VarInt::from_u32(code as u32), proof);
        // A peer that misses this finds out only with its next call, and slowly if we are behind a NAT.
        connection.request_parity();
        self.flush(number);
    }

    /// Returns the calls that were waiting for this connection or for a stream on it.
    pub fn remove(&mut self, number: ConnectionNumber, reason: CloseReason) -> Vec<CallNumber> {
        let Some(mut connection) = self.connections.remove(number) else { return Vec::new() };
        tracing::debug!(peer = ?connection.peer(), ?reason, "connection ended");
        let mut waiting = connection.calls.take_waiting();
        match (connection.peer(), connection.handshake.dial.take().map(|dial| dial.target)) {
            (Some(id), _) => {
                let is_said = |&goodbye: &Goodbye| reason == CloseReason::Closed(goodbye.into());
                let goodbye = [Goodbye::Leaving, Goodbye::Resting].into_iter().find(is_said);
                let is_gone = goodbye.is_some() || reason == CloseReason::TimedOut;
                let rtt = connection.rtt().smoothed();
                let was_current = self.peers.remove_connection(self.now, id, number, rtt, is_gone, goodbye);
                if was_current && let Route::Direct(address) = connection.route() {
                    self.peers.note_last_address(self.now, id, address);
                }
                let is_warm = self.peers.get(id).is_some_and(|peer| peer.is_warm());
                if was_current && is_warm && reason == CloseReason::Reset {
                    self.warm(id);
                }
            }
            (None, Some(DialTarget::Peer(id))) => {
                self.peers.record_failed_dial(self.now, id);
                // These are retried, since a call that came late to this dial has not yet had a fair try.
                waiting.extend(self.peers.take_waiting(self.now, id));
            }
            (None, Some(DialTarget::Address(waiter))) => {
                let error = if let CloseReason::Refused(why) = reason { why } else { DialError::NoAnswer };
                let _ = waiter.send(Err(error));
            }
            (None, None) => self.connections.end_incoming_handshake(number),
        }
        waiting
    }

    /// The connections that have timed out or been idle for too long.
    pub fn expired_connections(&self) -> Vec<(ConnectionNumber, CloseReason)> {
        let expired = |(number, connection)| Some((number, self.reason_to_close(number, connection)?));
        self.connections.iter().filter_map(expired).collect()
    }

    fn reason_to_close(&self, number: ConnectionNumber, connection: &Connection) -> Option<CloseReason> {
        let Some(id) = connection.peer() else {
            return (self.now - connection.opened > HANDSHAKE_TIMEOUT).then_some(CloseReason::TimedOut);
        };
        if connection.path.unanswered_since.is_some_and(|since| self.now - since > SILENCE_MAX) {
            return Some(CloseReason::TimedOut);
        }
        let idle = self.now - connection.last_used;
        // QUIC may still be delivering the last reply.
        if idle < SIMULTANEOUS_DIAL_WINDOW || !connection.calls.is_idle() || connection.is_awaiting_ack() {
            return None;
        }
        let peer = self.peers.get(id);
        let is_warm = connection.quic.side().is_server() || peer.is_some_and(|peer| peer.is_warm());
        let is_superseded = peer.is_none_or(|peer| peer.connection() != Some(number));
        let timeout = if is_warm { WARM_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
        (is_superseded || idle > timeout).then_some(CloseCode::Idle.into())
    }

    /// Call it once a tick. Mappings are kept alive for the addresses whose packets our router `may_filter`.
    pub fn tick_connections(&mut self, may_filter: impl Fn(SocketAddr) -> bool) {
        // Their replies wait for an acknowledgement, and QUIC's own probes become rare.
        for number in self.connections.select(|one| one.is_live(self.now) && one.is_deaf(self.now)) {
            self.connections.get_mut(number).into_iter().for_each(|connection| connection.quic.ping());
            self.connections.mark_dirty(number);
        }
        let is_uplink_clear =
            self.connections.values().any(|one| one.transfers.choke.shows_clear_uplink(self.now));
        for connection in self.connections.values_mut() {
            connection.transfers.tick(connection.path.unacked_since.is_some(), is_uplink_clear);
            let needs_keep_alive = connection.is_relayed() || may_filter(connection.route().remote());
            if needs_keep_alive && self.now - connection.path.last_sent >= KEEP_ALIVE_PERIOD {
                connection.path.last_sent = self.now;
                self.link.send(self.now, connection.route(), Packet::KeepAlive, Purpose::Relay);
            }
        }
    }
}
