//! NAT traversal: finding the candidates that go into this node's contact.
//!
//! Peers report our reflexive address, as a STUN server would. A dial-back, as in libp2p's AutoNAT, tests whether
//! strangers can reach it. If they can't, we hold allocations on two relays, as in TURN. If they can, we are a relay.

mod dial_back;
mod far_relays;
mod reflexive;
mod relay_client;
mod relay_server;
mod scope;
mod strangers;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use crate::Reachability;
use crate::contact::Candidates;
use crate::handles::ConnectionNumber;
use crate::transport::{Connection, Transport};
use crate::wire::envelope::Route;
use dial_back::{DialBackTest, Exposure};
pub use far_relays::FarRelays;
use reflexive::{OBSERVATIONS_KEPT, ReflexiveAddress};
use relay_client::RelayClient;
use relay_server::RelayServer;
pub use scope::is_public;
use strangers::Strangers;

/// How long a relay keeps an allocation that is neither refreshed nor used. A client avoids a relay that has refused
/// it for as long.
const ALLOCATION_LIFETIME: Duration = Duration::from_secs(40);

/// How long an open node keeps relays after a stranger has needed one to reach it.
const RELAYS_KEPT_FOR: Duration = Duration::from_secs(6 * 3600);

pub struct NatTraversal {
    /// It shares no state with the rest, so its packets go straight to it.
    pub server: RelayServer,
    pub far_relays: FarRelays,
    client: RelayClient,
    address: ReflexiveAddress,
    test: DialBackTest,
    strangers: Strangers,
    /// The port that the router says it forwards to us.
    forwarded_port: Option<u16>,
    /// When a dial last reached this node through a relay first, although the node had passed its test.
    was_missed: Option<Instant>,
}

impl NatTraversal {
    pub fn new(local: Option<SocketAddr>, now: Instant, probe_key: [u8; 32]) -> Self {
        Self {
            far_relays: FarRelays::new(probe_key),
            was_missed: None,
            server: RelayServer::new(now),
            client: RelayClient::default(),
            address: ReflexiveAddress::new(local),
            test: DialBackTest::new(now),
            strangers: Strangers::default(),
            forwarded_port: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.exposure() == Exposure::Open
    }

    fn exposure(&self) -> Exposure {
        match self.test.exposure() {
            Exposure::Open if self.strangers.are_filtered() => Exposure::Filtered,
            tested => tested,
        }
    }

    /// Whether strangers may be unable to reach this node without a relay.
    pub fn may_be_filtered(&self, now: Instant) -> bool {
        !self.is_open() || self.was_missed.is_some_and(|missed| now - missed < RELAYS_KEPT_FOR)
    }

    /// A dial has arrived, and nothing has been sent in answer. Returns its relay, if it is a stranger's that should
    /// have come directly. One such sign makes the node keep relays, but any member could fake it.
    pub fn on_dial(&mut self, transport: &mut Transport, route: Route) -> Option<SocketAddr> {
        let ip = route.remote().ip();
        let is_stranger = is_public(ip) && transport.link.written_to.is_stranger(ip);
        match route {
            Route::Relayed(path) if self.is_open() => {
                self.was_missed = Some(transport.now);
                return is_stranger.then_some(path.relay);
            }
            Route::Direct(_) if is_stranger => {
                self.strangers = Strangers::GetThrough;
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
        if let Some(relay) = connection.and_then(Connection::missed_via)
            && let Some((contact, origin)) = transport.peers.contact_of(peer).zip(transport.origin_of(peer))
            && contact.candidates().relays.iter().flatten().all(|own| own.relay != relay)
        {
            self.strangers.note_miss(origin);
        }
    }

    pub fn reachability(&self) -> Reachability {
        match self.exposure() {
            Exposure::Unknown => Reachability::Unknown,
            Exposure::Open => Reachability::Open,
            Exposure::Filtered => Reachability::BehindNat {
                symmetric: self.address.is_symmetric(),
                relays: self.client.paths().iter().flatten().count(),
            },
        }
    }

    pub fn tick(&mut self, transport: &mut Transport) {
        self.test_reachability(transport);
        self.maintain_relays(transport);
    }

    /// Concludes a test that has had its time, and starts one that is due.
    pub fn test_reachability(&mut self, transport: &mut Transport) {
        if self.test.check_timeout(transport) {
            self.advertise(transport);
        }
        self.test.start_if_due(transport, self.forwarded_port);
    }

    pub fn on_dial_back(&mut self, transport: &mut Transport, nonce: [u8; 8]) {
        // A node with a limit on flows never counts as open, since each stranger would take an entry of its NAT's
        // table.
        if !transport.link.flows.is_limited() && self.test.on_dial_back(nonce, transport.now) {
            self.maintain_relays(transport);
            self.advertise(transport);
        }
    }

    pub fn on_observed_address(&mut self, transport: &mut Transport, observer: PeerId, address: SocketAddr) {
        let Some(change) = self.address.observe(observer, address) else { return };
        let others = transport.sample_connections(OBSERVATIONS_KEPT, |other| other.peer() != Some(observer));
        if change.is_credible || others.is_empty() {
            self.address.adopt(address);
            self.advertise(transport);
            if !change.is_first {
                self.on_moved(transport);
            }
        } else if change.is_new_ip {
            // If it is true, the peers that we ping will report the same.
            others.into_iter().for_each(|number| transport.probe_all_routes(number));
        }
    }

    fn on_moved(&mut self, transport: &mut Transport) {
        for number in transport.connections.select(|connection| connection.peer().is_some()) {
            transport.probe_all_routes(number);
        }
        self.client.refresh(transport);
        self.retest(transport);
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

    pub fn set_forwarded(&mut self, transport: &mut Transport, public: Option<SocketAddr>) {
        let port = public.map(|public| public.port());
        if std::mem::replace(&mut self.forwarded_port, port) != port {
            // A founder has no peer to ask, and needs an address for its invites.
            if let Some(public) = public.filter(|_| !self.address.is_observed()) {
                self.address.adopt(public);
            }
            self.advertise(transport);
            self.retest(transport);
        }
    }

    /// Stops advertising this node as open until a new test shows that it is.
    pub fn doubt_reachability(&mut self, transport: &mut Transport) {
        self.test.forget_success();
        self.advertise(transport);
        self.retest(transport);
    }

    fn retest(&mut self, transport: &mut Transport) {
        self.strangers = Strangers::default();
        self.test.restart(transport.now);
        self.test_reachability(transport);
    }

    fn maintain_relays(&mut self, transport: &mut Transport) {
        self.server.expire(transport.now);
        self.client.expire_refusals(transport.now);
        if transport.peers.listens()
            && self.test.exposure() != Exposure::Unknown
            && self.may_be_filtered(transport.now)
        {
            self.client.maintain(transport);
            self.advertise(transport);
        } else {
            if self.client.release_all() {
                self.advertise(transport);
            }
        }
    }

    fn advertise(&self, transport: &mut Transport) {
        let open = transport.peers.listens() && self.is_open();
        let port = self.forwarded_port.filter(|_| self.test.exposure() != Exposure::Filtered);
        let address =
            self.address.current().map(|seen| SocketAddr::new(seen.ip(), port.unwrap_or(seen.port())));
        let relays = self.client.paths();
        transport.link.flows.set_relays(relays.map(|path| Some(path?.relay)));
        transport.advertise(Candidates { address, open, relays });
    }
}
