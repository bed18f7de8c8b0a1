//! One request and its reply on one stream, as either end sees them.

use std::time::Instant;

use bytes::Bytes;
use hivemesh_ids::PeerId;
use quinn_proto::{Dir, StreamId};

use super::CallLayer;
use crate::Class;
use crate::handles::{CallNumber, ConnectionNumber, StreamKey};
use crate::pace::{QueuePosition, unscheduled_bytes};
use crate::rpc::Method;
use crate::transport::{Connection, Transport};

pub struct StreamExchange {
    pub peer: PeerId,
    /// Whose share of the memory budget it draws on.
    pub member: PeerId,
    pub side: CallSide,
    /// A server doesn't know it until the request's header has arrived.
    pub method: Option<Method>,
    /// When its caller stops waiting.
    pub expires: Instant,
    pub unsent: Option<Unsent>,
    pub reading: Reading,
    /// What it has taken from the memory budget.
    pub held_bytes: usize,
}

/// Which end of the call this node is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallSide {
    Client(CallNumber),
    Server,
}

/// The part of our message that has not yet been handed to QUIC.
pub struct Unsent {
    pub class: Class,
    /// It is made when the first bytes are written, so that its timestamp and the time left are fresh.
    pub header: Option<Bytes>,
    pub body: Bytes,
    /// The length of the whole body.
    pub body_bytes: usize,
    pub created: Instant,
    /// `None` while it is out of the queue, as when the peer's window is shut.
    pub position: Option<QueuePosition>,
    /// It is a reply that its caller takes so slowly that it delays nobody else, so it is no part of the backlog.
    pub is_trickling: bool,
    /// It has no unscheduled part.
    pub keeps_to_grant: bool,
}

/// How much of the peer's message has arrived.
pub enum Reading {
    Header(Vec<u8>),
    /// It is filled in any order, so that QUIC never has to hold what follows a lost packet.
    Body {
        header_bytes: usize,
        body: Vec<u8>,
        filled: usize,
        began: Instant,
    },
    Done,
}

impl Unsent {
    pub fn new(class: Class, body: Bytes, created: Instant) -> Self {
        Self {
            class,
            header: None,
            body_bytes: body.len(),
            body,
            created,
            position: None,
            is_trickling: false,
            keeps_to_grant: false,
        }
    }

    pub fn backlog_bytes(&self) -> usize {
        if self.is_trickling { 0 } else { self.body.len() }
    }

    /// Whether what is left must keep to the rate that the receiver grants.
    pub fn is_scheduled(&self, connection: &Connection) -> bool {
        self.keeps_to_grant
            || self.body_bytes - self.body.len()
                >= unscheduled_bytes(self.class, connection.calls.is_peer_backing_off)
    }
}

impl StreamExchange {
    pub fn new(peer: PeerId, side: CallSide, expires: Instant) -> Self {
        Self {
            peer,
            member: peer,
            side,
            method: None,
            expires,
            unsent: None,
            reading: Reading::Header(Vec::new()),
            held_bytes: 0,
        }
    }

    pub fn call(&self) -> Option<CallNumber> {
        if let CallSide::Client(number) = self.side { Some(number) } else { None }
    }
}

impl CallLayer {
    pub(super) fn add_exchange(
        &mut self,
        transport: &mut Transport,
        key: StreamKey,
        exchange: StreamExchange,
    ) {
        if let Some(connection) = transport.connections.get_mut(key.0) {
            connection.calls.exchanges += 1;
            connection.last_used = transport.now;
            self.exchanges.insert(key, exchange);
        }
    }

    pub(super) fn has_unsent(&self, key: StreamKey) -> bool {
        self.exchanges.get(&key).is_some_and(|exchange| exchange.unsent.is_some())
    }

    /// Forgets an exchange, leaving QUIC to finish delivering what it was given.
    pub(super) fn remove_exchange(
        &mut self,
        transport: &mut Transport,
        key: StreamKey,
    ) -> Option<StreamExchange> {
        self.dequeue(key);
        self.flow_control.stop_granting(key);
        let exchange = self.exchanges.remove(&key)?;
        self.memory.release(exchange.member, exchange.held_bytes);
        if let Some(next) = self.downloads.remove(exchange.member, key) {
            self.enqueue(next, QueuePosition::Back(transport.now));
        }
        if let Some(connection) = transport.connections.get_mut(key.0) {
            connection.calls.exchanges -= 1;
            connection.last_used = transport.now;
            if !matches!(exchange.reading, Reading::Done) {
                let _ = connection.quic.recv_stream(key.1).stop(0u8.into());
            }
        }
        Some(exchange)
    }

    /// Forgets an exchange, and stops its stream in both directions.
    pub(super) fn abort(&mut self, transport: &mut Transport, key: StreamKey) -> Option<StreamExchange> {
        let exchange = self.remove_exchange(transport, key);
        reset_stream(transport, key);
        exchange
    }

    /// The peer has sent STOP_SENDING. If it has refused a request, its reason follows.
    pub fn on_stopped(&mut self, transport: &mut Transport, key: StreamKey) {
        // quinn miscounts a stream that is reset before it is accepted. Its reply will fail instead.
        let is_unaccepted =
            |known: &Connection| !known.is_greeted() && key.1.initiator() != known.quic.side();
        if transport.connections.get(key.0).is_none_or(is_unaccepted) {
            return;
        }
        self.dequeue(key);
        match self.exchanges.get_mut(&key) {
            Some(exchange) if exchange.side != CallSide::Server => exchange.unsent = None,
            _ => drop(self.remove_exchange(transport, key)),
        }
        reset_stream(transport, key);
    }

    /// Returns our own calls among them.
    pub fn drop_exchanges_on(
        &mut self,
        transport: &mut Transport,
        number: ConnectionNumber,
    ) -> Vec<CallNumber> {
        let first = StreamId::new(quinn_proto::Side::Client, Dir::Bi, 0);
        let keys = self.exchanges.range((number, first)..).map(|(key, _)| *key);
        let keys: Vec<_> = keys.take_while(|key| key.0 == number).collect();
        keys.into_iter().filter_map(|key| self.remove_exchange(transport, key)?.call()).collect()
    }

    /// Aborts the exchanges whose callers have stopped waiting.
    pub fn expire(&mut self, transport: &mut Transport) {
        let expired = self.exchanges.iter().filter(|(_, exchange)| exchange.expires < transport.now);
        for key in expired.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.abort(transport, key);
        }
    }
}

fn reset_stream(transport: &mut Transport, (number, stream): StreamKey) {
    if let Some(connection) = transport.connections.get_mut(number) {
        let _ = connection.quic.send_stream(stream).reset(0u8.into());
        transport.connections.mark_dirty(number);
    }
}
