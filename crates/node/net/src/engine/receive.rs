//! The receive path: a UDP packet is unwrapped and given to QUIC, and each event that follows goes to its layer.

use std::net::SocketAddr;

use quinn_proto::{ConnectionError, Dir, Event, StreamEvent, StreamId};

use super::Engine;
use crate::contact::RelayPath;
use crate::handles::ConnectionNumber;
use crate::nat::FarRelays;
use crate::transport::{CloseReason, Received};
use crate::wire::envelope::{Packet, Preamble, Route, UnreadablePacket};
use crate::wire::message::{CloseCode, ControlMessage};
use crate::{DialError, Purpose};

/// Packets. Each private method returns the purpose under which the packet is counted, if that is known.
impl Engine {
    pub fn set_referable(&mut self, address: SocketAddr, is_referable: bool) {
        self.transport.set_referable(address, is_referable);
    }

    pub fn receive(&mut self, from: SocketAddr, bytes: &[u8]) {
        let purpose = match self.transport.link.envelope().read(bytes) {
            Ok(Packet::Half(half)) => match self.transport.link.halves.join(from, half) {
                Some(whole) => {
                    self.receive_whole(from, self.transport.link.envelope().read(&whole), whole.len())
                }
                None => Some(Purpose::Relay),
            },
            packet => self.receive_whole(from, packet, bytes.len()),
        };
        let purpose = purpose.unwrap_or(Purpose::Calls);
        self.transport.link.count_received(self.transport.now, from, bytes.len(), purpose);
    }

    fn receive_whole(
        &mut self,
        from: SocketAddr,
        packet: Result<Packet, UnreadablePacket>,
        bytes: usize,
    ) -> Option<Purpose> {
        match packet {
            Ok(Packet::Forward { to, inner }) => {
                self.nat.server.forward(&mut self.transport, from, to, inner);
                Some(Purpose::Relay)
            }
            Ok(Packet::Introduce { peer, inner }) => {
                self.nat.server.introduce(&mut self.transport, from, peer, inner);
                Some(Purpose::Relay)
            }
            Ok(Packet::Forwarded { from: remote, inner }) => {
                self.receive_relayed(RelayPath { relay: from, remote }, inner)
            }
            packet => self.receive_on(Route::Direct(from), packet, bytes),
        }
    }

    /// A packet may cross two relays, if its sender has no flow to spare for the receiver's relay and so goes through
    /// its own first. The receiver then answers through the sender's relay alone.
    fn receive_relayed(&mut self, path: RelayPath, bytes: &[u8]) -> Option<Purpose> {
        self.transport.link.relayed_bytes += bytes.len();
        let envelope = self.transport.link.envelope();
        match envelope.read(bytes) {
            Ok(Packet::Forward { to, inner }) => {
                let mut wrapped = Vec::new();
                envelope.write(Packet::Forwarded { from: path.remote, inner }, &mut wrapped);
                self.nat.server.forward(&mut self.transport, path.relay, to, &wrapped);
                Some(Purpose::Relay)
            }
            Ok(Packet::Forwarded { from: remote, inner }) => {
                let (back, packet) = (RelayPath { relay: path.remote, remote }, envelope.read(inner));
                // Probes need no proof, or two nodes that are both short of flows would wait for each other.
                let is_admitted = match packet {
                    Ok(Packet::Probe(_) | Packet::ProbeAnswer(_)) => FarRelays::may_probe(path.relay, back),
                    _ => self.nat.far_relays.admit(&mut self.transport, path.relay, back),
                };
                if !is_admitted {
                    return Some(Purpose::Relay);
                }
                self.receive_on(Route::Relayed(back), packet, inner.len())
            }
            packet => self.receive_on(Route::Relayed(path), packet, bytes.len()),
        }
    }

    fn receive_on(
        &mut self,
        route: Route,
        packet: Result<Packet, UnreadablePacket>,
        bytes: usize,
    ) -> Option<Purpose> {
        if let Ok(
            Packet::Handshake { .. }
            | Packet::Refusal { .. }
            | Packet::Referral { .. }
            | Packet::ProbeAnswer(_),
        ) = packet
        {
            self.transport.end_silence(route.remote());
        }
        match packet {
            Ok(Packet::Quic(quic)) => {
                self.transport.link.recent_packets.remember(quic);
                return self.receive_quic(route, quic, None);
            }
            Ok(Packet::Handshake { preamble, quic }) => {
                if self.transport.admit_handshake(route, preamble, quic, bytes) {
                    return self.receive_quic(route, quic, Some(preamble));
                }
            }
            Ok(Packet::Parity(parity)) => {
                let rebuilt = self.transport.link.recent_packets.rebuild(parity)?;
                // A rebuilt handshake is ignored, or parity would be a way round its MAC.
                let Ok(Packet::Quic(quic)) = self.transport.link.envelope().read(&rebuilt) else {
                    return None;
                };
                return self.receive_quic(route, quic, None);
            }
            Ok(Packet::Refusal { why, mac }) => {
                for (number, error) in self.transport.on_refusal(route, why, mac) {
                    self.forget_connection(number, CloseReason::Refused(error));
                }
            }
            Ok(Packet::Referral { to, mac }) => {
                if let Some(number) = self.transport.referred_dial(mac) {
                    self.forget_connection(number, CloseReason::Refused(DialError::Crowded(to)));
                }
            }
            Ok(Packet::DialBack(nonce)) => self.nat.on_dial_back(&mut self.transport, route.remote(), nonce),
            Ok(Packet::Probe(nonce)) => self.transport.link.send(
                self.transport.now,
                route,
                Packet::ProbeAnswer(nonce),
                Purpose::Relay,
            ),
            Ok(Packet::ProbeAnswer(nonce)) => self.nat.far_relays.on_answer(nonce),
            Ok(Packet::Challenge { from, nonce }) => self.transport.on_challenge(from, nonce),
            Err(UnreadablePacket::Stranger { version, mac }) => {
                self.transport.refuse_stranger(route, version, mac, bytes)
            }
            Ok(
                Packet::KeepAlive
                | Packet::Half(_)
                | Packet::Introduce { .. }
                | Packet::Forward { .. }
                | Packet::Forwarded { .. },
            )
            | Err(UnreadablePacket::Noise) => {}
        }
        Some(Purpose::Relay)
    }

    fn receive_quic(&mut self, route: Route, packet: &[u8], preamble: Option<Preamble>) -> Option<Purpose> {
        match self.transport.receive_quic(route, packet)? {
            Received::Delivered(delivery) => {
                self.handle_events(delivery.connection);
                return self.transport.acknowledge(delivery);
            }
            Received::NewConnection(incoming)
                if preamble.is_some_and(|preamble| self.transport.refer(route, preamble, packet)) =>
            {
                self.transport.connections.ignore(incoming)
            }
            Received::NewConnection(incoming) => self.accept(incoming, route, preamble),
            Received::Stateless => {}
        }
        Some(Purpose::Dht)
    }
}

/// Events.
impl Engine {
    pub(super) fn handle_events(&mut self, number: ConnectionNumber) {
        while let Some(event) = self.transport.connections.poll_event(number) {
            match event {
                Event::Connected => self.on_connected(number),
                Event::ConnectionLost { reason } => self.on_connection_lost(number, reason),
                Event::Stream(event) => self.on_stream_event(number, event),
                _ => {}
            }
        }
    }

    fn on_connection_lost(&mut self, number: ConnectionNumber, error: ConnectionError) {
        tracing::debug!(?number, %error, "connection lost");
        match (&error, &mut self.ban_listener) {
            // Only this error is ours to report. A peer that closed the connection has already forgotten it.
            (ConnectionError::TransportError(_), _) => self.transport.flush(number),
            (ConnectionError::ApplicationClosed(close), Some(listener)) if !close.reason.is_empty() => {
                let _ = listener.try_send(close.reason.clone());
            }
            _ => {}
        }
        self.forget_connection(number, error.into());
    }

    /// Unidirectional streams carry control messages, and bidirectional ones carry calls.
    fn on_stream_event(&mut self, number: ConnectionNumber, event: StreamEvent) {
        let Self { transport, calls, .. } = self;
        match event {
            StreamEvent::Opened { dir: Dir::Uni } => self.read_control_messages(number),
            StreamEvent::Readable { id } if id.dir() == Dir::Uni => self.read_control_messages(number),
            StreamEvent::Opened { dir: Dir::Bi } => {
                self.read_control_messages(number);
                self.calls.accept_requests(&mut self.transport, number);
            }
            StreamEvent::Readable { id } => calls.on_readable(transport, (number, id)),
            StreamEvent::Writable { id } => calls.on_writable(transport, (number, id)),
            StreamEvent::Stopped { id, .. } => calls.on_stopped(transport, (number, id)),
            StreamEvent::Available { dir: Dir::Bi } => calls.on_streams_available(transport, number),
            StreamEvent::Available { dir: Dir::Uni } | StreamEvent::Finished { .. } => {}
        }
    }

    pub(super) fn read_control_messages(&mut self, number: ConnectionNumber) {
        let Some(connection) = self.transport.connections.get_mut(number) else { return };
        let Ok(complete) = connection.read_control_streams(self.transport.now) else {
            return self.close_connection(number, CloseCode::Misbehaved.into());
        };
        for (stream, bytes) in complete {
            match postcard::from_bytes(&bytes) {
                Ok(message) => self.on_control_message(number, stream, message),
                Err(_) => self.close_connection(number, CloseCode::Misbehaved.into()),
            }
        }
    }

    fn on_control_message(&mut self, number: ConnectionNumber, stream: StreamId, message: ControlMessage) {
        let Self { transport, calls, nat, .. } = self;
        let Some(connection) = transport.connections.get_mut(number) else { return };
        let Some(peer) = connection.peer() else { return };
        match message {
            ControlMessage::Hello(contact) => {
                let is_first = !connection.is_greeted();
                if transport.on_hello(number, *contact).is_err() {
                    self.close_connection(number, CloseCode::Misbehaved.into());
                } else if is_first {
                    nat.on_greeted(transport);
                    calls.accept_requests(transport, number);
                }
            }
            ControlMessage::NewerContact(contact) => drop(self.learn(*contact)),
            ControlMessage::GreetedInTurn => transport.peers.own_mut().note_greeted_in_turn(transport.now),
            ControlMessage::ContactQuery { id, sequence } => transport.on_contact_query(number, id, sequence),
            ControlMessage::BackingOff(is_backing_off) => connection.calls.on_backing_off(is_backing_off),
            ControlMessage::Grant(rate) => connection.transfers.grant(rate.into()),
            ControlMessage::ObservedAddress(address) => {
                if connection.is_newest_observation(stream) {
                    nat.on_observed_address(transport, peer, address);
                }
            }
            ControlMessage::DialBack { nonce, port } => transport.dial_back(number, nonce, port),
            ControlMessage::ChallengeAnswer(nonce) => {
                if let Some(proven) = transport.on_challenge_answer(peer, nonce) {
                    nat.on_route_proven(transport, peer, proven);
                }
            }
            ControlMessage::Allocate => nat.server.on_allocate(transport, number),
            ControlMessage::Allocated(address) => nat.on_allocated(transport, number, address),
            ControlMessage::OfferQuery => nat.server.on_offer_query(transport, number),
            ControlMessage::Offer(bytes_per_s) => nat.on_offer(number, bytes_per_s),
        }
    }
}
