//! Being a relay. It passes packets to and from its clients, and can't read them.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;

use super::light_flows::LightFlows;
use super::{ALLOCATION_LIFETIME, is_public, network_of};
use crate::Purpose;
use crate::handles::ConnectionNumber;
use crate::limits::{CONNECTIONS_MAX, HEADER_BYTES, RELAY_SHARE};
use crate::pace::LeakyBucket;
use crate::transport::{Connection, Transport};
use crate::wire::envelope::{IdPrefix, Packet, Route};
use crate::wire::message::ControlMessage;

/// With one node in ten reachable, a relay has 18 clients.
/// Those that were only introduced don't count, since anyone who knows the run's secret can have that done.
const CLIENTS_MAX: usize = 64;
/// Of those, one member's. An honest one needs a single place.
const MEMBER_CLIENTS_MAX: usize = 4;
/// The bytes a second that a member's own work needs. Links of up to 12 Mbps lost their rows by relaying.
const OWN_RATE: f64 = 1_500_000.0;
/// A slower link still offers this share, so that clients spread out where all relays are slow.
const OFFERED_SHARE_MIN: f64 = 0.05;
/// For how long a burst may exceed [`RELAY_SHARE`].
const BURST_TIME: Duration = Duration::from_millis(250);
/// The same for a sender that offers less than the average one. Packets are passed on before anyone knows whose they
/// are, so this is all that keeps a banned key from taking the whole share.
const MODEST_BURST_TIME: Duration = Duration::from_millis(375);

struct Client {
    id: PeerId,
    /// The member behind it, if it has asked for its allocation.
    asker: Option<PeerId>,
    /// When it last refreshed or used its allocation.
    renewed: Instant,
}

pub struct RelayServer {
    clients: BTreeMap<SocketAddr, Client>,
    /// The bytes that each sender's network has offered, and their sum. They are halved each tick.
    offered: BTreeMap<IpAddr, usize>,
    offered_in_all: usize,
    /// Those on this machine or its LAN that have sent a client something, and when. Only they are sent its answers.
    local_senders: BTreeMap<SocketAddr, Instant>,
    light_flows: LightFlows,
    bucket: LeakyBucket,
}

impl RelayServer {
    pub(super) fn new(now: Instant) -> Self {
        let (clients, offered, local_senders) = Default::default();
        Self {
            clients,
            offered,
            offered_in_all: 0,
            local_senders,
            light_flows: LightFlows::new(now),
            bucket: LeakyBucket::new(now),
        }
    }

    pub fn on_allocate(&mut self, transport: &mut Transport, number: ConnectionNumber) {
        let Some(connection) = transport.connections.get_mut(number) else { return };
        let mut allocated = None;
        if let (Some(id), Route::Direct(address)) = (connection.peer(), connection.route()) {
            connection.last_used = transport.now;
            self.evict(id);
            let member = transport.peers.member_behind(id);
            let askers = || self.clients.values().filter_map(|client| client.asker);
            if transport.peers.own().is_open()
                && askers().count() < CLIENTS_MAX
                && askers().filter(|&asker| asker == member).count() < MEMBER_CLIENTS_MAX
            {
                self.clients.insert(address, Client { id, asker: Some(member), renewed: transport.now });
                allocated = Some(address);
            }
        }
        transport.connections.send_control(number, &ControlMessage::Allocated(allocated));
    }

    /// Offers an equal share of what the link has beyond [`OWN_RATE`]. The present load plays no part, since clients
    /// would then chase each other from relay to relay.
    pub fn on_offer_query(&self, transport: &mut Transport, number: ConnectionNumber) {
        let Some(id) = transport.connections.get(number).and_then(Connection::peer) else { return };
        let others = self.clients.values().filter(|client| client.asker.is_some() && client.id != id).count();
        let link = transport.link.up.rate().min(transport.link.down.rate());
        let share = (link - scaled(OWN_RATE)).max(link * OFFERED_SHARE_MIN) / (others + 1) as f64;
        transport.connections.send_control(number, &ControlMessage::Offer(share as u32));
    }

    /// Passes a packet to a connected peer, and gives that peer an allocation so that it can answer by the same route.
    pub fn introduce(&mut self, transport: &mut Transport, from: SocketAddr, peer: IdPrefix, inner: &[u8]) {
        let Some(id) = transport.peers.connected_with_prefix(&peer) else { return };
        let live = transport.connection_to(id).filter(|connection| !connection.is_silent(transport.now));
        let Some(Route::Direct(address)) = live.map(|connection| connection.route()) else { return };
        if transport.peers.own().is_open() && self.clients.len() < CONNECTIONS_MAX {
            let client = Client { id, asker: None, renewed: transport.now };
            self.clients.entry(address).or_insert(client).renewed = transport.now;
        }
        self.forward(transport, from, address, inner);
    }

    pub fn forward(&mut self, transport: &mut Transport, from: SocketAddr, to: SocketAddr, inner: &[u8]) {
        let (now, link) = (transport.now, &mut transport.link);
        // A packet to our own public address would pass for one from inside. In IPv6 the whole LAN has public ones.
        let is_local = |address: SocketAddr| {
            !is_public(address.ip())
                || transport
                    .peers
                    .own()
                    .addresses()
                    .any(|own| network_of(own.ip()) == network_of(address.ip()))
        };
        if is_local(to) && !self.clients.contains_key(&to) && !self.local_senders.contains_key(&to) {
            return;
        }
        if is_local(from) && self.local_senders.len() < CONNECTIONS_MAX {
            self.local_senders.insert(from, now);
        }
        // Use renews an allocation, since a client that has found a nearer relay keeps its old connections through
        // this one.
        let is_from_client = self.clients.get_mut(&from).map(|client| client.renewed = now).is_some();
        if !is_from_client && !self.clients.contains_key(&to) {
            return;
        }
        let (bytes, rate) = (inner.len() + HEADER_BYTES, link.up.rate() * RELAY_SHARE);
        let is_modest = self.note_offer(network_of(from.ip()), bytes)
            || is_from_client && self.light_flows.admit(now, (from, to), bytes, rate);
        if self.bucket.queue(now) < if is_modest { MODEST_BURST_TIME } else { BURST_TIME } {
            self.bucket.charge(now, bytes, rate);
            link.tally.overhead("relayed", inner.len());
            link.send(now, Route::Direct(to), Packet::Forwarded { from, inner }, Purpose::Relay);
        }
    }

    /// Returns whether the sender has lately offered less than the average one.
    fn note_offer(&mut self, sender: IpAddr, bytes: usize) -> bool {
        if self.offered.len() >= CONNECTIONS_MAX && !self.offered.contains_key(&sender) {
            return false;
        }
        let own = *self.offered.entry(sender).and_modify(|own| *own += bytes).or_insert(bytes);
        self.offered_in_all += bytes;
        own < self.offered_in_all / self.offered.len()
    }

    pub fn evict(&mut self, id: PeerId) {
        self.clients.retain(|_, client| client.id != id);
    }

    /// Call it once a tick.
    pub(super) fn expire(&mut self, now: Instant) {
        self.local_senders.retain(|_, heard| now - *heard < ALLOCATION_LIFETIME);
        self.clients.retain(|_, client| now - client.renewed < ALLOCATION_LIFETIME);
        self.offered.values_mut().for_each(|bytes| *bytes /= 2);
        self.offered.retain(|_, bytes| *bytes >= HEADER_BYTES);
        self.offered_in_all = self.offered.values().sum();
        self.light_flows.tick();
    }
}
