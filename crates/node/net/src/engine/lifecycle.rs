//! Opening and closing connections, and what that means for the calls that depend on them.

use std::net::SocketAddr;
use std::time::Instant;

use hivemesh_ids::PeerId;
use quinn_proto::Incoming;

use super::Engine;
use crate::calls::Service;
use crate::handles::ConnectionNumber;
use crate::transport::{CloseReason, DialTarget, DialWaiter, LearnOutcome, NextDial};
use crate::wire::envelope::{Preamble, Route};
use crate::wire::message::CloseCode;
use crate::{AccessPolicy, CallError, Contact, DialError};

/// Opening.
impl Engine {
    pub fn dial_address(&mut self, address: SocketAddr, waiter: DialWaiter) -> Result<(), DialError> {
        if self.closed {
            return Err(DialError::Closed);
        }
        if let Some(peer) = self.transport.live_peer_at(address) {
            let _ = waiter.send(Ok(peer));
            return Ok(());
        }
        self.connect(Route::Direct(address), DialTarget::Address(waiter), true).ok_or(DialError::NoAnswer)?;
        Ok(())
    }

    /// Starts as many queued dials as the uplink allows. If any are left, returns when to come back.
    pub(super) fn start_dials(&mut self) -> Option<Instant> {
        loop {
            match self.transport.next_dial()? {
                NextDial::NotBefore(due) => return Some(due),
                NextDial::Now(dial) if self.dial_peer(dial.peer, dial.urgent) => {
                    self.transport.charge_dial(dial)
                }
                NextDial::Now(_) => {}
            }
        }
    }

    /// Returns whether a handshake was started.
    fn dial_peer(&mut self, id: PeerId, urgent: bool) -> bool {
        if self.transport.peers.get(id).is_none_or(|peer| peer.connection_or_dial().is_some()) {
            return false;
        }
        if let Some(error) = self.transport.peers.why_not_callable(id) {
            self.calls.fail_waiting(&mut self.transport, id, error);
            return false;
        }
        let routes = self.transport.routes_to(id);
        tracing::debug!(peer = ?id, urgent, ?routes, "dialling");
        let dial = routes.first().and_then(|&route| self.connect(route, DialTarget::Peer(id), urgent));
        self.transport.peers.set_dial(self.transport.now, id, dial);
        if dial.is_none() {
            let error = if routes.is_empty() { CallError::Unreachable } else { CallError::Busy };
            self.calls.fail_waiting(&mut self.transport, id, error);
        }
        dial.is_some()
    }

    fn connect(&mut self, route: Route, target: DialTarget, urgent: bool) -> Option<ConnectionNumber> {
        self.make_room().then(|| self.transport.connect(route, target, urgent))?
    }

    pub(super) fn accept(&mut self, incoming: Incoming, route: Route, preamble: Option<Preamble>) {
        if self.transport.must_wait(route) {
            return self.transport.connections.ignore(incoming);
        }
        if let Some(displaced) = self.transport.connections.displaced_by(&incoming, route) {
            self.forget_connection(displaced, CloseReason::TimedOut);
        }
        if self.transport.connections.can_accept(&incoming) && self.make_room() {
            let missed_via = self.nat.on_dial(&mut self.transport, route);
            self.transport.accept(incoming, route, preamble, missed_via);
        } else {
            self.transport.turn_back(incoming, route);
        }
    }

    /// Returns whether there is room for one more connection, after evicting another if need be.
    fn make_room(&mut self) -> bool {
        if self.transport.connections.is_full() {
            let member_behind = |peer| self.transport.peers.member_behind(peer);
            let Some(victim) =
                self.transport.connections.eviction_candidate(self.transport.now, member_behind)
            else {
                return false;
            };
            self.close_connection(victim, CloseCode::Idle.into());
        }
        true
    }

    /// The TLS handshake is complete, so the peer's key is known.
    pub(super) fn on_connected(&mut self, number: ConnectionNumber) {
        let Self { transport, calls, .. } = self;
        let established = match transport.complete_handshake(number) {
            Ok(established) => established,
            Err(reason) => return self.close_connection(number, reason),
        };
        let id = established.peer;
        if let Some(expected) = established.expected.filter(|expected| *expected != id) {
            calls.fail_waiting(transport, expected, CallError::Unreachable);
        }
        if let Some(error) = established.why_not_callable {
            calls.fail_waiting(transport, id, error);
        }
        if let Some(code) = transport.peers.why_refused(id) {
            return self.close_connection(number, code.into());
        }
        let (displaced, waiting) = transport.activate(number, id);
        if let Some(displaced) = displaced {
            self.close_connection(displaced, CloseCode::Idle.into());
        }
        waiting.into_iter().for_each(|call| self.calls.dispatch(&mut self.transport, call));
        self.transport.on_route_changed(number);
        self.read_control_messages(number);
        self.nat.test_reachability(&mut self.transport);
    }
}

/// Closing.
impl Engine {
    /// Tells the peer, if the reason has a code for that, and then forgets the connection.
    pub(super) fn close_connection(&mut self, number: ConnectionNumber, reason: CloseReason) {
        if let CloseReason::Closed(code) = reason {
            self.transport.send_close(number, code);
        }
        self.forget_connection(number, reason);
    }

    /// There is no draining period. If the peer goes on using the connection, it gets a stateless reset.
    pub(super) fn forget_connection(&mut self, number: ConnectionNumber, reason: CloseReason) {
        let mut orphans = self.calls.drop_exchanges_on(&mut self.transport, number);
        orphans.extend(self.transport.remove(number, reason));
        for call in orphans {
            self.calls.retry_or_fail(&mut self.transport, call, reason);
        }
    }

    /// Disconnects the peers that the new policy refuses.
    pub fn set_access_policy(&mut self, policy: AccessPolicy) {
        for (id, code) in self.transport.peers.set_policy(policy) {
            self.nat.server.evict(id);
            for number in self.transport.connections.select(|connection| connection.peer() == Some(id)) {
                self.close_connection(number, code.into());
            }
            self.calls.fail_waiting(&mut self.transport, id, code.error());
        }
    }

    /// Keeps `contact` if it is newer than the one known. Returns false if it is newer but forged.
    pub fn learn(&mut self, contact: Contact) -> bool {
        let learned = self.transport.learn(contact);
        if learned == LearnOutcome::Superseded {
            // Peers would take `Leaving` to mean that the other node with this key has left as well.
            self.close(CloseCode::Idle);
        }
        learned != LearnOutcome::Forged
    }

    /// Fails every call, and closes every established connection.
    pub fn close(&mut self, code: CloseCode) {
        self.closed = true;
        self.calls.fail_all();
        for number in self.transport.connections.select(|connection| connection.peer().is_some()) {
            self.close_connection(number, code.into());
        }
        self.transport.link.report(self.world.meter());
    }

    /// Stops without telling any peer, as in a crash. Returns services that must be dropped outside the lock.
    pub fn stop(&mut self) -> Vec<Service> {
        self.closed = true;
        self.driver = None;
        let services = self.calls.stop();
        self.transport.connections.clear();
        self.transport.peers.clear();
        services
    }
}
