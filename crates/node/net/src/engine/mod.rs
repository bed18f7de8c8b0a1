//! The state machine behind [`crate::Net`]. It owns three layers, and passes events between them.
//!
//! ```text
//!   CallLayer                            NatTraversal
//!   requests, replies, the send queue    our public address, reachability, relays
//!            \                          /
//!             Transport: QUIC connections, their paths and their timers
//!            /                          \
//!   Peers                                Link
//!   contacts and the access policy       the socket and the pacer
//! ```
//!
//! A layer calls only those below it. Whatever must travel upwards, such as a new or a lost connection, is returned
//! to the engine, which hands it on. The driver gives the engine three kinds of input:
//!
//! - a packet: [`Engine::receive`];
//! - the time: [`Engine::tick_if_due`] and [`Engine::advance`];
//! - a request from the node, such as [`Engine::call`].

#[cfg(test)]
mod hostile_tests;
mod lifecycle;
mod receive;

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::channel::mpsc;
use hivemesh_ids::PeerId;
use hivemesh_world::{Socket, World};

use crate::calls::{CallLayer, Handler, OutgoingCall, ReadyRequest, ReplyHandle, Service};
use crate::handles::{CallNumber, ConnectionNumber};
use crate::limits::{PACKETS_PER_TURN, TICK};
use crate::link::Link;
use crate::nat::NatTraversal;
use crate::rpc::Method;
use crate::transport::Transport;
use crate::wire::message::CloseCode;
use crate::{CallError, Class, Connectivity, NetConfig, Reachability, TlsSetupError};

pub struct Engine {
    /// Wakes the driver, if it is waiting.
    pub driver: Option<Waker>,
    /// Since when the socket has had packets waiting, if the driver has fallen behind.
    pub unread_since: Option<Instant>,

    world: World,
    transport: Transport,
    calls: CallLayer,
    nat: NatTraversal,
    tick_due: Instant,
    closed: bool,
    /// Receives the proofs that peers send when they refuse this node as banned.
    ban_listener: Option<mpsc::Sender<Bytes>>,
}

/// The main loop.
impl Engine {
    pub fn new(world: World, socket: Arc<dyn Socket>, config: NetConfig) -> Result<Self, TlsSetupError> {
        // A hash of a signature is as secret as the node's key.
        let probe_key =
            blake3::hash(&crate::wire::message::encode(&config.identity.sign("hivemesh probes", &[]))).into();
        let transport = Transport::new(&world, socket, config)?;
        Ok(Self {
            driver: None,
            unread_since: None,
            calls: CallLayer::new(transport.now),
            nat: NatTraversal::new(transport.peers.own(), transport.now, probe_key),
            tick_due: transport.now + TICK,
            closed: false,
            ban_listener: None,
            transport,
            world,
        })
    }

    pub fn set_time(&mut self, now: Instant) {
        self.transport.now = now;
    }

    pub fn note_socket_emptied(&mut self) {
        self.transport.link.down.emptied(self.transport.now);
    }

    /// Does each layer's periodic work. Call it before reading a packet, so that a sleep is noticed first.
    pub fn tick_if_due(&mut self) {
        if self.transport.now < self.tick_due {
            return;
        }
        self.tick_due = self.transport.now + TICK;
        self.transport.detect_sleep(self.world.wall());
        self.transport.tick_link(self.world.lag(), self.world.meter());
        self.calls.expire(&mut self.transport);
        for (number, reason) in self.transport.expired_connections() {
            self.close_connection(number, reason);
        }
        for number in self.calls.hoarders(&mut self.transport) {
            self.close_connection(number, CloseCode::Idle.into());
        }
        self.calls.tick(&mut self.transport);
        let now = self.transport.now;
        self.transport.tick_connections(|peer| self.nat.may_filter(now, peer));
        self.nat.tick(&mut self.transport);
        self.transport.detect_isolation();
    }

    /// Handles the timers that have expired, sends what is ready, and returns when to come back.
    pub fn advance(&mut self) -> Instant {
        for _ in 0..PACKETS_PER_TURN {
            let Some(number) = self.transport.connections.pop_expired_timer(self.transport.now) else {
                break;
            };
            self.handle_timeout(number);
        }
        self.send_due()
    }

    /// Like [`Self::advance`], but retransmits nothing and gives nothing up, since its answer may still be unread.
    pub fn send_due(&mut self) -> Instant {
        let sending_due = self.send_queued();
        let due = self.transport.connections.next_timer().map_or(self.tick_due, |due| self.tick_due.min(due));
        let due = if due > self.transport.now { self.world.coalesce(due) } else { due };
        sending_due.map_or(due, |sending_due| sending_due.min(due))
    }

    /// Sends what the link has room for. If anything is left waiting, returns when there will be more room.
    pub fn send_queued(&mut self) -> Option<Instant> {
        let due = [
            self.calls.send_grants(&mut self.transport),
            self.start_dials(),
            self.calls.write_queued(&mut self.transport),
        ];
        self.transport.flush_dirty();
        due.into_iter().flatten().min()
    }

    fn handle_timeout(&mut self, number: ConnectionNumber) {
        let Some(expired) = self.transport.handle_timeout(number) else { return };
        self.handle_events(number);
        self.transport.retransmit(number, expired);
    }
}

/// Requests from the node.
impl Engine {
    pub fn call(&mut self, call: OutgoingCall) -> Result<CallNumber, CallError> {
        if self.closed { Err(CallError::Closed) } else { self.calls.start(&mut self.transport, call) }
    }

    pub fn cancel(&mut self, number: CallNumber) {
        self.calls.cancel(&mut self.transport, number);
    }

    /// Returns a service that must be dropped outside the lock.
    pub fn serve(&mut self, method: Method, handler: Handler) -> Option<Service> {
        let service = Service::new(method, handler);
        if self.closed { Some(service) } else { self.calls.register(service) }
    }

    pub fn handler(&self, method: u8) -> Result<Handler, CallError> {
        self.calls.handler(method).ok_or(if self.closed { CallError::Closed } else { CallError::Unserved })
    }

    /// Moves the complete requests into the empty `requests`, for the driver to start outside the lock.
    pub fn take_requests(&mut self, requests: &mut Vec<ReadyRequest>) {
        self.calls.take_ready(requests);
    }

    pub fn reply(&mut self, handle: ReplyHandle, body: Option<Bytes>) {
        self.calls.reply(&mut self.transport, handle, body);
    }

    pub fn warm(&mut self, peer: PeerId) {
        self.transport.warm(peer);
    }

    pub fn set_forwarded(&mut self, public: Option<SocketAddr>) {
        self.nat.set_forwarded(&mut self.transport, public);
    }

    pub fn set_flow_limit(&mut self, limit: Option<usize>) {
        if self.transport.link.flows.set_limit(limit) {
            self.nat.doubt_reachability(&mut self.transport);
        }
    }

    pub fn set_ban_listener(&mut self, listener: mpsc::Sender<Bytes>) {
        self.ban_listener = Some(listener);
    }

    pub fn link_mut(&mut self) -> &mut Link {
        &mut self.transport.link
    }

    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    pub fn backlog(&self, class: Class) -> Duration {
        self.calls.backlog(&self.transport, class)
    }

    pub fn uplink_backlog(&self, class: Class) -> Duration {
        let overtaken = self.calls.overtaken_by_reply(&self.transport, class);
        self.calls.time_to_send(&self.transport, class, 0).saturating_sub(overtaken)
    }

    pub fn reachability(&self) -> Reachability {
        self.nat.reachability()
    }

    pub fn connectivity(&self) -> Connectivity {
        self.nat.connectivity(&self.transport)
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }
}
