//! NAT traversal: finding the candidates that go into this node's contact.
//!
//! Peers report our reflexive address, as a STUN server would. A dial-back, as in libp2p's AutoNAT, tests whether
//! strangers can reach it. Both are done for IPv4 and for IPv6. If strangers can't reach us, we hold allocations on two
//! relays, as in TURN. If they can, we are a relay.

mod connectivity;
mod dial_back;
mod family;
mod far_relays;
mod light_flows;
mod offers;
mod reflexive;
mod relay_client;
mod relay_server;
mod scope;
mod strangers;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use crate::contact::{Candidates, RelayPath};
use crate::handles::ConnectionNumber;
use crate::transport::{Connection, Transport};
use crate::wire::envelope::Route;
use crate::{Contact, PublicAddress, Reachability};
pub use connectivity::{Connectivity, NatKind};
use dial_back::Exposure;
use family::Family;
pub use far_relays::FarRelays;
use reflexive::OBSERVATIONS_KEPT;
use relay_client::{RelayClient, Wanted};
use relay_server::RelayServer;
pub use scope::{is_public, network_of};
use strangers::Strangers;

/// How long a relay keeps an allocation that is neither refreshed nor used. A client avoids a relay that has refused
/// it for as long.
const ALLOCATION_LIFETIME: Duration = Duration::from_secs(40);

/// How long an open node keeps relays after a stranger has needed one to reach it.
const RELAYS_KEPT_FOR: Duration = Duration::from_secs(6 * 3600);

const IPV4: usize = 0;
const IPV6: usize = 1;

fn family_of(address: SocketAddr) -> usize {
    if address.is_ipv6() { IPV6 } else { IPV4 }
}

pub struct NatTraversal {
    /// It shares no state with the rest, so its packets go straight to it.
    pub server: RelayServer,
    pub far_relays: FarRelays,
    client: RelayClient,
    families: [Family; 2],
    /// The address from which the system last said that IPv6 packets leave.
    routed_ipv6: Option<SocketAddr>,
    /// When a dial last reached this node through a relay first, although the node had passed its test.
    was_missed: Option<Instant>,
}

impl NatTraversal {
    pub fn new(own: &Contact, now: Instant, probe_key: [u8; 32]) -> Self {
        let local = |family| own.addresses().find(|&address| family_of(address) == family);
        Self {
            far_relays: FarRelays::new(probe_key),
            was_missed: None,
            server: RelayServer::new(now),
            client: RelayClient::default(),
            families: [IPV4, IPV6].map(|family| Family::new(family == IPV6, local(family), now)),
            routed_ipv6: None,
        }
    }

    /// A family in which only this machine's own programs have called doesn't count beside one in which others have.
    fn counts(&self, family: usize) -> bool {
        !(self.families[family].is_loopback() && self.families.iter().any(Family::is_seen_from_outside))
    }

    fn exposure_in(&self, family: usize) -> Exposure {
        if self.counts(family) { self.families[family].exposure() } else { Exposure::Unknown }
    }

    /// That of the family in which the node is easier to reach.
    fn exposure(&self) -> Exposure {
        match [IPV4, IPV6].map(|family| self.exposure_in(family)) {
            [Exposure::Unknown, ipv6] | [_, ipv6 @ Exposure::Open] => ipv6,
            [ipv4, _] => ipv4,
        }
    }

    fn was_missed_lately(&self, now: Instant) -> bool {
        self.was_missed.is_some_and(|missed| now - missed < RELAYS_KEPT_FOR)
    }

    /// Whether our router may drop this peer's packets unless we keep writing to it.
    pub fn may_filter(&self, now: Instant, peer: SocketAddr) -> bool {
        self.exposure_in(family_of(peer)) != Exposure::Open || self.was_missed_lately(now)
    }

    /// A dial has arrived, and nothing has been sent in answer. Returns its path, if it is a stranger's that should
    /// have come directly. One such sign makes the node keep relays, but any member could fake it.
    pub fn on_dial(&mut self, transport: &mut Transport, route: Route) -> Option<RelayPath> {
        let (ip, family) = (route.remote().ip(), family_of(route.remote()));
        let is_stranger = is_public(ip) && transport.link.written_to.is_stranger(ip);
        match route {
            Route::Relayed(path) if self.exposure_in(family) == Exposure::Open => {
                self.was_missed = Some(transport.now);
                return is_stranger.then_some(path);
            }
            Route::Direct(_) if is_stranger => {
                self.families[family].strangers = Strangers::GetThrough;
                self.advertise(transport);
            }
            _ => {}
        }
        None
    }

    /// Such a dial counts once the direct way has begun to work, as it does when our answer opens a router. If the relay
    /// is the peer's own, it may be short of flows, and never have tried that way before.
    pub fn on_route_proven(&mut self, transport: &Transport, peer: PeerId, number: ConnectionNumber) {
        let connection = transport.connections.get(number).filter(|connection| !connection.is_relayed());
        if let Some(path) = connection.and_then(Connection::missed_via)
            && let Some((contact, origin)) = transport.peers.contact_of(peer).zip(transport.origin_of(peer))
            && contact.candidates().relays.iter().flatten().all(|own| own.relay != path.relay)
        {
            self.families[family_of(path.remote)].strangers.note_miss(origin);
        }
    }

    pub fn reachability(&self) -> Reachability {
        match self.exposure() {
            Exposure::Unknown => Reachability::Unknown,
            Exposure::Open => Reachability::Open,
            Exposure::Filtered => Reachability::BehindNat {
                symmetric: self.families.iter().any(|family| family.address.is_symmetric()),
                relays: self.client.paths().iter().flatten().count(),
            },
        }
    }

    pub fn connectivity(&self, transport: &Transport) -> Connectivity {
        let nat = match self.exposure_in(IPV4) {
            Exposure::Open => NatKind::Open,
            _ if self.families[IPV4].address.is_symmetric() => NatKind::Symmetric,
            _ => NatKind::Ordinary,
        };
        Connectivity {
            ipv4: (!transport.link.bridges.lacks_ipv4()).then_some(nat),
            has_ipv6: transport.peers.own().addresses().any(|own| own.is_ipv6() && is_public(own.ip())),
            flows_max: transport.link.flows.limit().map(|flows| flows.try_into().unwrap_or(u32::MAX)),
        }
    }

    pub fn tick(&mut self, transport: &mut Transport) {
        self.follow_the_system(transport);
        self.test_reachability(transport);
        self.maintain_relays(transport);
    }

    /// Peers can report an address only in a family that is in use. The system says which others there are. A run that
    /// stays on one machine has no need of them.
    fn follow_the_system(&mut self, transport: &mut Transport) {
        if !self.families.iter().any(Family::is_seen_from_outside) {
            return;
        }
        let ([routed_ipv4, routed_ipv6], [ipv4, ipv6]) =
            (transport.link.routed_addresses(), &mut self.families);
        match ipv4.address.current() {
            None => routed_ipv4
                .filter(|own| is_public(own.ip()))
                .into_iter()
                .for_each(|own| ipv4.address.adopt(own)),
            // No test can fail in a family that has stopped working.
            Some(own) if transport.link.bridges.is_needed_for(own) && ipv4.exposure() == Exposure::Open => {
                ipv4.test.forget_success();
                ipv4.retest(transport.now);
            }
            Some(_) => {}
        }
        let before = std::mem::replace(&mut self.routed_ipv6, routed_ipv6);
        if before != routed_ipv6
            && ipv6.address.current() != routed_ipv6
            && (before.is_some() || !ipv6.is_seen_from_outside())
        {
            *ipv6 = Family::new(true, routed_ipv6, transport.now);
            if before.is_some() {
                self.advertise(transport);
                self.on_moved(transport, IPV6);
            }
        }
        self.advertise(transport);
    }

    /// Concludes the tests that have had their time, and starts those that are due.
    pub fn test_reachability(&mut self, transport: &mut Transport) {
        for family in [IPV4, IPV6] {
            if self.families[family].test.check_timeout(transport, family == IPV6) {
                self.advertise(transport);
            }
            self.families[family].test_if_due(transport);
        }
        // A test would be spoiled if its connection changed family.
        if !self.families.iter().any(|family| family.test.is_pending()) {
            self.families.iter_mut().for_each(|family| family.seek_a_connection(transport));
        }
    }

    pub fn on_dial_back(&mut self, transport: &mut Transport, from: SocketAddr, nonce: [u8; 8]) {
        // A node with a limit on flows never counts as open, since each stranger would take an entry of its NAT's
        // table.
        if transport.link.flows.limit().is_none()
            && self.families[family_of(from)].test.on_dial_back(nonce, transport.now)
        {
            self.maintain_relays(transport);
            self.advertise(transport);
        }
    }

    pub fn on_observed_address(&mut self, transport: &mut Transport, observer: PeerId, address: SocketAddr) {
        let family = family_of(address);
        let Some(change) = self.families[family].address.observe(observer, address) else { return };
        let others = transport.sample_connections(OBSERVATIONS_KEPT, |other| {
            other.peer() != Some(observer) && family_of(other.route().next_hop()) == family
        });
        if change.is_credible || others.is_empty() {
            self.families[family].address.adopt(address);
            self.follow_the_system(transport);
            self.advertise(transport);
            if !change.is_first {
                self.on_moved(transport, family);
            }
        } else if change.is_new_ip {
            // If it is true, the peers that we ping will report the same.
            others.into_iter().for_each(|number| transport.probe_all_routes(number));
        }
    }

    /// A newcomer without IPv4 asks the first member that it meets to be its bridge, and doesn't wait for a tick.
    pub fn on_greeted(&mut self, transport: &mut Transport) {
        if transport.link.bridges.lacks_ipv4() && transport.link.bridges.addresses.is_empty() {
            self.client.request_more(transport, Wanted::OpenToIpv4);
        }
    }

    fn on_moved(&mut self, transport: &mut Transport, family: usize) {
        for number in transport.connections.select(|connection| connection.peer().is_some()) {
            transport.probe_all_routes(number);
        }
        self.client.refresh(transport);
        self.families[family].retest(transport.now);
        self.test_reachability(transport);
    }

    pub fn on_allocated(
        &mut self,
        transport: &mut Transport,
        relay: ConnectionNumber,
        address: Option<SocketAddr>,
    ) {
        self.client.on_allocated(transport, relay, address);
        self.advertise(transport);
    }

    pub fn on_offer(&mut self, relay: ConnectionNumber, bytes_per_s: u32) {
        self.client.offers.on_offer(relay, bytes_per_s);
    }

    /// Routers map ports only for IPv4.
    pub fn set_forwarded(&mut self, transport: &mut Transport, public: Option<SocketAddr>) {
        let (ipv4, port) = (&mut self.families[IPV4], public.map(|public| public.port()));
        if std::mem::replace(&mut ipv4.forwarded_port, port) != port {
            // A founder has no peer to ask, and needs an address for its invites.
            if let Some(public) = public.filter(|_| !ipv4.address.is_observed()) {
                ipv4.address.adopt(public);
            }
            self.advertise(transport);
            self.families[IPV4].retest(transport.now);
            self.test_reachability(transport);
        }
    }

    /// Stops advertising this node as open until a new test shows that it is.
    pub fn doubt_reachability(&mut self, transport: &mut Transport) {
        for family in &mut self.families {
            family.test.forget_success();
            family.retest(transport.now);
        }
        self.advertise(transport);
        self.test_reachability(transport);
    }

    fn wanted_relays(&self, transport: &Transport) -> Option<Wanted> {
        let is_dialled = transport.peers.listens() && self.exposure() != Exposure::Unknown;
        if is_dialled && (self.exposure() == Exposure::Filtered || self.was_missed_lately(transport.now)) {
            Some(Wanted::Any)
        } else {
            let is_closed_to_ipv4 = is_dialled && self.exposure_in(IPV4) != Exposure::Open;
            (is_closed_to_ipv4 || transport.link.bridges.lacks_ipv4()).then_some(Wanted::OpenToIpv4)
        }
    }

    fn maintain_relays(&mut self, transport: &mut Transport) {
        self.server.expire(transport.now);
        self.client.tick(transport);
        if let Some(wanted) = self.wanted_relays(transport) {
            self.client.maintain(transport, wanted);
            self.advertise(transport);
        } else if self.client.release_all() {
            self.advertise(transport);
        }
    }

    fn advertise(&self, transport: &mut Transport) {
        let direct = [IPV4, IPV6].map(|family| {
            // Peers that have both families reach a node that is open to IPv4 by that, so its IPv6 may never be tested
            // until those who need it are told of it.
            let exposure = match self.exposure_in(family) {
                Exposure::Unknown => self.exposure_in(IPV4),
                tested => tested,
            };
            let address = self.families[family].public_address().filter(|_| self.counts(family))?;
            Some(PublicAddress { address, open: transport.peers.listens() && exposure == Exposure::Open })
        });
        self.client.tell_link(transport);
        transport.advertise(Candidates { direct, relays: self.client.paths() });
    }
}
