//! Which route a connection's packets take.
//!
//! A connection answers by the route on which its peer's last authentic packet came, and prefers a direct one. So
//! hole punching, falling back on a relay and following a change of address all come down to sending a ping by
//! another route.

use std::net::SocketAddr;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;
use rand::seq::IteratorRandom;

use super::connection::HolePunch;
use super::contacts::HELPERS;
use super::{Connection, DialTarget, Transport};
use crate::Contact;
use crate::contact::RelayPath;
use crate::handles::ConnectionNumber;
use crate::limits::{INITIAL_RATE, REDIAL_PERIOD, RELAY_SHARE, TICK};
use crate::wire::envelope::{Packet, Route};
use crate::wire::message::{ControlMessage, encode};

/// The waits between attempts at hole punching, in milliseconds. The last repeats.
const HOLE_PUNCH_WAITS_MS: [u64; 5] = [300, 700, 1500, 4000, 60_000];
/// A packet on a worse route this soon after one on the present route was merely delayed.
const STRAGGLER_TIME: Duration = Duration::from_secs(1);
/// With more dials unanswered than this, the fault is more likely our own router's than each peer's.
const LATE_DIALS_MAX: usize = 16;
/// Copies of a dial-back. Bursts of loss average three packets.
const DIAL_BACK_COPIES: usize = 6;

/// Two peers favour the relay that has the lowest rank for them. This is rendezvous hashing: with one order for all
/// pairs, a single relay would carry most of the swarm's relayed traffic (journal/bugs/relayed-hosts-rows.md).
fn relay_rank(mut ends: [PeerId; 2], relay: SocketAddr) -> [u8; 32] {
    ends.sort();
    blake3::hash(&encode(&(ends, relay))).into()
}

impl Transport {
    /// Every route that the peer's contact offers, the direct ones first.
    pub fn routes_to(&self, id: PeerId) -> Vec<Route> {
        let Some(contact) = self.peers.contact_of(id) else { return Vec::new() };
        let relayed = contact.candidates().relays.into_iter().flatten().map(|path| self.route_through(path));
        // A peer that has moved may have been heard from before it could say so.
        let last_heard_at = self.peers.get(id).and_then(|peer| peer.moved_to()).map(Route::Direct);
        let mut routes: Vec<_> =
            contact.addresses().map(Route::Direct).chain(relayed).chain(last_heard_at).collect();
        // With none that we can take, a dial must still begin, since other members may pass it on.
        if routes.iter().any(|&route| self.can_take(route)) {
            routes.retain(|&route| self.can_take(route));
        }
        routes
    }

    fn route_through(&self, mut path: RelayPath) -> Route {
        // A relay reaches its own client directly.
        if self.peers.own().is_at(path.relay) {
            return Route::Direct(path.remote);
        }
        // Nor is a bridge needed on the way to a relay that we are connected to.
        if self.link.bridges.is_needed_for(path.relay)
            && let Some(relay) = self.peers.open_contact_at(path.relay)
            && let Some(Route::Direct(address)) = self.connection_to(relay.id()).map(Connection::route)
        {
            path.relay = address;
        }
        Route::Relayed(path)
    }

    /// A route that begins with IPv4 can always be tried, if need be through a bridge.
    fn can_take(&self, route: Route) -> bool {
        route.next_hop().is_ipv4() || self.peers.own().addresses().any(|own| own.is_ipv6())
    }

    /// Whether this node can send straight to addresses of that family.
    pub fn has_family_of(&self, address: SocketAddr) -> bool {
        self.can_take(Route::Direct(address)) && !self.link.bridges.is_needed_for(address)
    }

    /// The one address by which both ends of a connection know a relay, whichever family each reaches it by.
    fn relay_name(&self, relay: SocketAddr) -> SocketAddr {
        let contact =
            Some(relay).filter(SocketAddr::is_ipv6).and_then(|relay| self.peers.open_contact_at(relay));
        contact.and_then(Contact::address).unwrap_or(relay)
    }

    /// Whether our contact or the peer's names this relay. A pure client's doesn't count, since its peers never see it.
    fn is_relay_kept(&self, peer: PeerId, relay: SocketAddr) -> bool {
        let own = Some(self.peers.own()).filter(|_| self.peers.listens());
        let contacts = own.into_iter().chain(self.peers.contact_of(peer));
        let name = self.relay_name(relay);
        contacts
            .flat_map(|contact| contact.candidates().relays)
            .flatten()
            .any(|path| self.relay_name(path.relay) == name)
    }

    /// The peer has a new contact. If it has given up the relay between us, the search for a better route begins again.
    pub(super) fn follow_relays_of(&mut self, peer: PeerId) {
        if let Some(number) = self.peers.get(peer).and_then(|known| known.connection())
            && let Some(Route::Relayed(path)) = self.connections.get(number).map(Connection::route)
            && !self.is_relay_kept(peer, path.relay)
            && let Some(connection) = self.connections.get_mut(number)
        {
            connection.path.hole_punch = Some(HolePunch { due: self.now, attempts: 0 });
            self.connections.update_timer(number);
        }
    }

    /// A dial takes every route at once: the direct copy opens our NAT, and a relayed one reaches the peer. The answer
    /// is also sent directly, so most connections never need the relay again.
    pub(super) fn handshake_routes(&self, number: ConnectionNumber) -> Vec<Route> {
        let Some(connection) = self.connections.get(number) else { return Vec::new() };
        match (connection.handshake.dial.as_ref().map(|dial| &dial.target), connection.route()) {
            (Some(DialTarget::Peer(id)), _) if connection.path.last_received.is_none() => self.routes_to(*id),
            // The peer can read no ping until the handshake's last packet arrives, so that must not depend on one
            // relay.
            (_, Route::Relayed(path)) => {
                let mut routes = vec![Route::Direct(path.remote), connection.route()];
                let others = connection.peer().into_iter().flat_map(|id| self.routes_to(id));
                routes
                    .extend(others.filter(|other| matches!(other, Route::Relayed(other) if *other != path)));
                routes.retain(|&route| route == connection.route() || self.can_take(route));
                routes
            }
            (_, direct) => vec![direct],
        }
    }

    /// A new and authentic packet has come by `route`, so the connection migrates to that.
    pub(super) fn on_authentic_packet(&mut self, number: ConnectionNumber, route: Route) {
        let is_worse =
            self.connections.get(number).is_some_and(|connection| self.is_worse(route, connection));
        let Some(connection) = self.connections.get_mut(number) else { return };
        connection.handshake.failed_dials = 0;
        let (peer, path) = (connection.peer(), &mut connection.path);
        self.online.on_packet(self.now);
        path.unanswered_since = None;
        // A straggler shows that the peer is alive, but not that the present route works.
        if is_worse && path.last_received.is_some_and(|received| self.now - received < STRAGGLER_TIME) {
            return;
        }
        // Half an answer doesn't end a dial. QUIC would wait three times as long as that half took, queues included.
        let is_dialling = connection.handshake.dial.is_some() && connection.quic.is_handshaking();
        (path.last_received, path.probe_due) =
            (Some(self.now), is_dialling.then(|| self.now + REDIAL_PERIOD));
        if std::mem::replace(&mut path.route, route) != route && peer.is_some() {
            tracing::debug!(?peer, ?route, "route changed");
            path.rtt.restart();
            self.on_route_changed(number);
        }
    }

    /// Both ends must put routes in the same order, or each would follow the other back and forth.
    fn is_worse(&self, route: Route, connection: &Connection) -> bool {
        match (connection.route(), route) {
            (Route::Direct(_), Route::Relayed(_)) => true,
            (Route::Relayed(_), Route::Direct(_)) => false,
            // IPv4's headers are shorter.
            (Route::Direct(ours), Route::Direct(theirs)) => ours.is_ipv4() && theirs.is_ipv6(),
            (Route::Relayed(ours), Route::Relayed(theirs)) => {
                let own = self.peers.own().id();
                let peer = connection.peer().unwrap_or(own);
                let rank = |relay| {
                    (!self.is_relay_kept(peer, relay), relay_rank([own, peer], self.relay_name(relay)))
                };
                ours.relay != theirs.relay && rank(ours.relay) < rank(theirs.relay)
            }
        }
    }

    pub fn on_route_changed(&mut self, number: ConnectionNumber) {
        self.challenge_route(number);
        let Some(connection) = self.connections.get_mut(number) else { return };
        match connection.route() {
            Route::Relayed(_) => {
                connection.path.hole_punch.get_or_insert(HolePunch { due: self.now, attempts: 0 });
                connection.transfers.set_ceiling(scaled(INITIAL_RATE) * RELAY_SHARE);
            }
            Route::Direct(address) => {
                connection.path.hole_punch = None;
                connection.transfers.set_ceiling(f64::INFINITY);
                if connection.path.reported_address.replace(address) != Some(address) {
                    self.connections.send_control(number, &ControlMessage::ObservedAddress(address));
                }
            }
        }
    }

    /// Both sides do this at about the same time, so each opens its NAT for the other. If neither keeps the relay between
    /// them, they also try each other's present relays.
    pub(super) fn punch_hole(&mut self, number: ConnectionNumber, attempts: usize) {
        let Some(connection) = self.connections.get_mut(number) else { return };
        let Route::Relayed(path) = connection.route() else { return };
        let wait = Duration::from_millis(HOLE_PUNCH_WAITS_MS[attempts.min(HOLE_PUNCH_WAITS_MS.len() - 1)]);
        connection.path.hole_punch = Some(HolePunch { due: self.now + wait, attempts: attempts + 1 });
        let contact = connection.peer().and_then(|id| self.peers.contact_of(id));
        let others =
            contact.into_iter().flat_map(Contact::addresses).filter(|address| *address != path.remote);
        let mut routes: Vec<_> = [path.remote].into_iter().chain(others).map(Route::Direct).collect();
        if let Some(id) = connection.peer().filter(|&id| !self.is_relay_kept(id, path.relay)) {
            routes.extend(self.routes_to(id).into_iter().filter(|route| matches!(route, Route::Relayed(_))));
        }
        routes.retain(|&route| self.can_take(route));
        if !routes.is_empty() {
            self.ping_over(number, &routes);
        }
    }

    /// For a peer that may have moved or lost its relay, or after we have moved ourselves.
    pub fn probe_all_routes(&mut self, number: ConnectionNumber) {
        let Some(connection) = self.connections.get_mut(number) else { return };
        let is_overdue = connection
            .path
            .unanswered_since
            .is_some_and(|since| self.now - since >= connection.ack_timeout());
        connection.expect_ack(self.now);
        let current = connection.route();
        if let Some(id) = connection.peer() {
            let others = self.routes_to(id).into_iter().filter(|route| *route != current);
            let ping = self.ping_over(number, &[current].into_iter().chain(others).collect::<Vec<_>>());
            if let Some(ping) = ping.filter(|_| is_overdue) {
                self.send_through_members(id, Packet::Quic(&ping));
                self.query_contact(id);
            }
        } else if let Some(dial) = &connection.handshake.dial {
            let target = if let DialTarget::Peer(id) = dial.target { Some(id) } else { None };
            let preamble = self.negotiation.preamble(connection.handshake.urgent);
            for quic in &connection.handshake.first_flight.clone() {
                self.send_quic(number, quic);
                if let Some(id) = target {
                    self.note_handshake_by(number, None);
                    self.send_through_members(id, Packet::Handshake { preamble, quic });
                }
            }
            if let Some(id) = target {
                self.query_contact(id);
            }
            self.connections.update_timer(number);
        }
    }

    /// The peer is repeating its dial, perhaps by a better route, so our answer was lost. We answer only when asked,
    /// so that a forged address can't draw more bytes from us than were sent.
    pub(super) fn repeat_handshake_answer(&mut self, number: ConnectionNumber, route: Route) {
        if self.must_wait(route) {
            return;
        }
        let Some(connection) = self.connections.get_mut(number) else { return };
        let is_accepting = connection.peer().is_none() && connection.handshake.dial.is_none();
        if is_accepting && self.now - connection.path.last_sent > REDIAL_PERIOD / 2 {
            connection.path.route = route;
            connection.handshake.first_flight.clone().iter().for_each(|quic| self.send_quic(number, quic));
        }
    }

    /// Whether the peer has relays, and each has left a packet of ours unanswered for too long.
    pub(super) fn are_relays_overdue(&self, id: PeerId) -> bool {
        let Some(contact) = self.peers.contact_of(id) else { return false };
        let is_overdue = |relay| {
            self.connections.values().any(|one| {
                one.route() == Route::Direct(relay)
                    && one.path.unanswered_since.is_some_and(|since| self.now - since >= one.ack_timeout())
            })
        };
        let mut relays = contact.candidates().relays.into_iter().flatten().peekable();
        relays.peek().is_some() && relays.all(|path| is_overdue(path.relay))
    }

    /// A node behind a NAT may have lost all the relays that we know of. Its other connections are still open, and in a
    /// swarm where trainers call every host, most members have one. So may a node that only takes itself for open,
    /// which matters to a handshake.
    pub(super) fn send_through_members(&mut self, id: PeerId, packet: Packet<'_>) {
        let is_late =
            |dial: &&Connection| dial.handshake.dial.is_some() && self.now - dial.opened > REDIAL_PERIOD / 2;
        let may_be_mistaken = || {
            matches!(packet, Packet::Handshake { .. })
                && self.connections.values().filter(is_late).count() <= LATE_DIALS_MAX
        };
        let is_open = |contact: &Contact| contact.open_addresses().any(|open| self.has_family_of(open));
        if self.peers.contact_of(id).is_none_or(|contact| is_open(contact) && !may_be_mistaken()) {
            return;
        }
        let helpers = self.peers.open_peers().filter_map(|peer| self.connections.get(peer.connection()?));
        let helpers = helpers.filter(|helper| helper.peer() != Some(id) && !helper.is_silent(self.now));
        let routes = helpers.filter(|helper| !helper.is_relayed()).map(Connection::route);
        for route in routes.choose_multiple(&mut self.rng, HELPERS) {
            if let Route::Direct(helper) = route {
                self.link.send_introduction(self.now, helper, id, packet);
            }
        }
    }

    /// Helps a peer test whether strangers can reach it, at most twice a second.
    pub fn dial_back(&mut self, number: ConnectionNumber, nonce: [u8; 8], port: Option<u16>) {
        let Some(path) = self.connections.get_mut(number).map(|connection| &mut connection.path) else {
            return;
        };
        if let Route::Direct(mut address) = path.route
            && path.last_dial_back.is_none_or(|last| self.now - last >= TICK / 2)
        {
            address.set_port(port.unwrap_or(address.port()));
            path.last_dial_back = Some(self.now);
            (0..DIAL_BACK_COPIES).for_each(|_| self.link.send_dial_back(self.now, address, nonce));
        }
    }
}
