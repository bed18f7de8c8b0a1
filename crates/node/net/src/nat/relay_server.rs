//! Being a relay. It passes packets to and from its clients, and can't read them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use super::{ALLOCATION_LIFETIME, is_public};
use crate::Purpose;
use crate::handles::ConnectionNumber;
use crate::limits::{CONNECTIONS_MAX, HEADER_BYTES, RELAY_SHARE};
use crate::pace::LeakyBucket;
use crate::transport::Transport;
use crate::wire::envelope::{Packet, Route};
use crate::wire::message::ControlMessage;

/// With one node in ten reachable, a relay has 18 clients.
const CLIENTS_MAX: usize = 64;
/// For how long a burst may exceed [`RELAY_SHARE`].
const BURST_TIME: Duration = Duration::from_millis(250);

pub struct RelayServer {
    /// By address: each client's id, and when it last refreshed or used its allocation.
    clients: BTreeMap<SocketAddr, (PeerId, Instant)>,
    /// Those on this machine or its LAN that have sent a client something, and when. Only they are sent its answers.
    local_senders: BTreeMap<SocketAddr, Instant>,
    bucket: LeakyBucket,
}

impl RelayServer {
    pub(super) fn new(now: Instant) -> Self {
        Self { clients: BTreeMap::new(), local_senders: BTreeMap::new(), bucket: LeakyBucket::new(now) }
    }

    pub fn on_allocate(&mut self, transport: &mut Transport, number: ConnectionNumber) {
        let Some(connection) = transport.connections.get_mut(number) else { return };
        let mut allocated = None;
        if let (Some(id), Route::Direct(address)) = (connection.peer(), connection.route()) {
            connection.last_used = transport.now;
            self.evict(id);
            allocated = self.allocate(transport, id, address).then_some(address);
        }
        transport.connections.send_control(number, &ControlMessage::Allocated(allocated));
    }

    /// Passes a packet to a connected peer, and gives that peer an allocation so that it can answer by the same route.
    pub fn introduce(&mut self, transport: &mut Transport, from: SocketAddr, id: PeerId, inner: &[u8]) {
        let live = transport.connection_to(id).filter(|connection| !connection.is_silent(transport.now));
        let Some(Route::Direct(address)) = live.map(|connection| connection.route()) else { return };
        self.allocate(transport, id, address);
        self.forward(transport, from, address, inner);
    }

    pub fn forward(&mut self, transport: &mut Transport, from: SocketAddr, to: SocketAddr, inner: &[u8]) {
        let (now, link) = (transport.now, &mut transport.link);
        // A packet to our own public address would pass for one from inside.
        let own_ip = transport.peers.own().address().map(|own| own.ip());
        let is_local = |address: SocketAddr| !is_public(address.ip()) || Some(address.ip()) == own_ip;
        if is_local(to) && !self.clients.contains_key(&to) && !self.local_senders.contains_key(&to) {
            return;
        }
        if is_local(from) && self.local_senders.len() < CONNECTIONS_MAX {
            self.local_senders.insert(from, now);
        }
        // Use renews an allocation, since a client that has found a nearer relay keeps its old connections through
        // this one.
        let is_from_client = self.clients.get_mut(&from).map(|(_, renewed)| *renewed = now).is_some();
        if (is_from_client || self.clients.contains_key(&to)) && self.bucket.queue(now) < BURST_TIME {
            self.bucket.charge(now, inner.len() + HEADER_BYTES, link.up.rate() * RELAY_SHARE);
            link.send(now, Route::Direct(to), Packet::Forwarded { from, inner }, Purpose::Relay);
        }
    }

    pub fn evict(&mut self, id: PeerId) {
        self.clients.retain(|_, (client, _)| *client != id);
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.local_senders.retain(|_, heard| now - *heard < ALLOCATION_LIFETIME);
        self.clients.retain(|_, (_, renewed)| now - *renewed < ALLOCATION_LIFETIME);
    }

    fn allocate(&mut self, transport: &Transport, id: PeerId, address: SocketAddr) -> bool {
        let is_granted = transport.peers.own().is_open() && self.clients.len() < CLIENTS_MAX;
        if is_granted {
            self.clients.insert(address, (id, transport.now));
        }
        is_granted
    }
}
