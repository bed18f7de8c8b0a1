//! Using relays. A node that strangers can't reach keeps allocations on the two nearest peers that they can.
//! One that has little to [offer](super::offers) counts as farther.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::offers::Offers;
use super::{ALLOCATION_LIFETIME, is_public};
use crate::Contact;
use crate::contact::{RELAYS, RelayPath};
use crate::handles::ConnectionNumber;
use crate::transport::{Connection, Transport};
use crate::wire::envelope::Route;
use crate::wire::message::ControlMessage;

/// How often allocations are refreshed, which is also how a client learns that a relay has died.
const REFRESH_PERIOD: Duration = Duration::from_secs(3);
/// A nearer relay is worth a new contact if it saves this much of a round trip.
const WORTH_MOVING: Duration = Duration::from_millis(150);
/// A relay that only IPv6 reaches counts as this much farther, so any that all members can reach is preferred.
const IPV6_ONLY_HANDICAP: Duration = Duration::from_secs(60);

const _: () = assert!(REFRESH_PERIOD.as_secs() * 4 < ALLOCATION_LIFETIME.as_secs(), "refreshes may be lost");

/// Which relays are of use to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    Any,
    /// It needs relays only for peers that lack IPv6.
    OpenToIpv4,
}

impl Wanted {
    fn is_met_by(self, relay: &Contact) -> bool {
        relay.open_addresses().any(|address| self == Self::Any || address.is_ipv4())
    }
}

#[derive(Default)]
pub struct RelayClient {
    /// Granted or asked for.
    allocations: Vec<Allocation>,
    /// The relays that have lately refused us, and when.
    refusals: BTreeMap<ConnectionNumber, Instant>,
    pub offers: Offers,
}

struct Allocation {
    relay: ConnectionNumber,
    /// Known once it is granted.
    path: Option<RelayPath>,
    requested: Instant,
    /// Only one answer counts for each request, or a relay could make us sign new contacts without end.
    is_answered: bool,
}

impl RelayClient {
    pub fn paths(&self) -> [Option<RelayPath>; RELAYS] {
        let mut paths = self.allocations.iter().filter_map(|allocation| allocation.path);
        std::array::from_fn(|_| paths.next())
    }

    /// Says where the link may send the packets for which it has no flow, or no IPv4.
    pub fn tell_link(&self, transport: &mut Transport) {
        let granted = || {
            self.allocations.iter().filter_map(|allocation| {
                let (name, route) = (
                    allocation.path?.relay,
                    transport.connections.get(allocation.relay).map(Connection::route),
                );
                Some(match route {
                    Some(Route::Direct(address)) if address.is_ipv6() != name.is_ipv6() => (name, address),
                    _ => (name, name),
                })
            })
        };
        let mut addresses = granted().map(|(_, address)| address);
        transport.link.flows.set_relays(std::array::from_fn(|_| addresses.next()));
        let bridges = granted().filter(|(name, address)| name.is_ipv4() && address.is_ipv6());
        transport.link.bridges.addresses = bridges.map(|(_, address)| address).collect();
    }

    /// Returns whether there were any.
    pub fn release_all(&mut self) -> bool {
        !std::mem::take(&mut self.allocations).is_empty()
    }

    pub fn tick(&mut self, transport: &mut Transport) {
        let now = transport.now;
        self.offers.tick(now, std::mem::take(&mut transport.link.relayed_bytes));
        self.refusals.retain(|_, refused| now - *refused < ALLOCATION_LIFETIME);
    }

    /// Drops silent relays, asks new ones, and refreshes the rest when that is due.
    pub fn maintain(&mut self, transport: &mut Transport, wanted: Wanted) {
        let now = transport.now;
        let answers = |number| transport.connections.get(number).is_some_and(|relay| !relay.is_silent(now));
        self.allocations.retain(|allocation| answers(allocation.relay));
        self.request_more(transport, wanted);
        if self.allocations.len() < RELAYS {
            dial_an_open_peer(transport, wanted);
        } else if self.paths().iter().flatten().any(|path| path.relay.is_ipv6()) {
            dial_an_open_peer(transport, Wanted::OpenToIpv4);
        }
        if self.allocations.iter().any(|allocation| now - allocation.requested >= REFRESH_PERIOD) {
            self.refresh(transport);
            if self.offers.are_wanted() {
                self.ask_for_offers(transport, wanted);
            }
        }
    }

    /// Asks our relays, and the nearest candidate that has not been asked lately.
    fn ask_for_offers(&mut self, transport: &mut Transport, wanted: Wanted) {
        let unasked = self.candidates(transport, wanted).filter(|&(_, relay)| !self.offers.has_asked(relay));
        let nearest = unasked.min().map(|(_, relay)| relay);
        for relay in self.allocations.iter().map(|ours| ours.relay).chain(nearest) {
            self.offers.note_query(transport.now, relay);
            transport.connections.send_control(relay, &ControlMessage::OfferQuery);
        }
    }

    /// The peers that could become our relays, each with its distance.
    fn candidates(
        &self,
        transport: &Transport,
        wanted: Wanted,
    ) -> impl Iterator<Item = (Duration, ConnectionNumber)> {
        let is_new = |number: &ConnectionNumber| {
            !self.refusals.contains_key(number) && self.allocations.iter().all(|ours| ours.relay != *number)
        };
        transport
            .peers
            .open_peers()
            .filter(move |peer| peer.contact().is_some_and(|contact| wanted.is_met_by(contact)))
            .filter_map(|peer| peer.connection())
            .filter(is_new)
            .filter_map(|number| Some((distance(transport, &self.offers, number)?, number)))
    }

    pub fn request_more(&mut self, transport: &mut Transport, wanted: Wanted) {
        while self.request_another(transport, wanted) {}
    }

    /// Asks the nearest open peer, if we lack a relay or it is much nearer than one of ours. Returns whether it did.
    fn request_another(&mut self, transport: &mut Transport, wanted: Wanted) -> bool {
        let nearest = self.candidates(transport, wanted).min();
        let count = self.allocations.len();
        let Some((rtt, relay)) = nearest else { return false };
        let farthest =
            self.allocations.iter().filter_map(|ours| distance(transport, &self.offers, ours.relay)).max();
        let is_wanted = count < RELAYS || count == RELAYS && farthest > Some(rtt + WORTH_MOVING);
        if is_wanted {
            self.allocations.push(Allocation {
                relay,
                path: None,
                requested: transport.now,
                is_answered: false,
            });
            transport.connections.send_control(relay, &ControlMessage::Allocate);
        }
        is_wanted
    }

    pub fn refresh(&mut self, transport: &mut Transport) {
        for allocation in &mut self.allocations {
            (allocation.requested, allocation.is_answered) = (transport.now, false);
            transport.connections.send_control(allocation.relay, &ControlMessage::Allocate);
        }
    }

    /// `address` is ours as the relay sees it, or `None` if it has refused.
    pub fn on_allocated(
        &mut self,
        transport: &mut Transport,
        number: ConnectionNumber,
        address: Option<SocketAddr>,
    ) {
        let allocations = &mut self.allocations;
        if let Some(index) = allocations.iter().position(|allocation| allocation.relay == number)
            && !std::mem::replace(&mut allocations[index].is_answered, true)
            && let Some(connection) = transport.connections.get_mut(number)
        {
            connection.last_used = transport.now;
            let contact = connection.peer().and_then(|id| transport.peers.contact_of(id));
            let relay = contact.and_then(|contact| address_for_others(contact, connection.route()));
            if let (Some(relay), Some(remote)) = (relay, address) {
                allocations[index].path = Some(RelayPath { relay, remote });
            } else {
                allocations.remove(index);
                self.refusals.insert(number, transport.now);
            }
        }
        if allocations.iter().filter(|allocation| allocation.path.is_some()).count() > RELAYS {
            allocations.sort_by_key(|allocation| {
                distance(transport, &self.offers, allocation.relay).unwrap_or(Duration::MAX)
            });
            allocations.truncate(RELAYS);
        }
    }
}

/// The relay's address that our contact names. Any member can write to IPv4, if need be through a bridge.
fn address_for_others(relay: &Contact, ours: Route) -> Option<SocketAddr> {
    let is_usable = |open: &SocketAddr| is_public(open.ip()) || open.is_ipv6() == ours.next_hop().is_ipv6();
    relay.open_addresses().find(is_usable).or(relay.address())
}

/// The minimum round-trip time of a connection that is direct and answering, and any handicap.
fn distance(transport: &Transport, offers: &Offers, number: ConnectionNumber) -> Option<Duration> {
    let connection = transport.connections.get(number)?;
    let relay = transport.peers.contact_of(connection.peer()?)?;
    let is_ipv6_only = relay.is_open() && !Wanted::OpenToIpv4.is_met_by(relay);
    (!connection.is_relayed() && !connection.is_silent(transport.now)).then(|| {
        connection.rtt().min() + offers.handicap(number) + IPV6_ONLY_HANDICAP * u32::from(is_ipv6_only)
    })
}

fn dial_an_open_peer(transport: &mut Transport, wanted: Wanted) {
    let unconnected =
        transport.peers.open_peers().filter(|peer| peer.connection().is_none() && !peer.has_failed());
    let is_of_use = |relay: &&Contact| {
        wanted.is_met_by(relay) && relay.addresses().any(|address| transport.has_family_of(address))
    };
    let ids: Vec<_> =
        unconnected.filter_map(|peer| peer.contact()).filter(is_of_use).map(Contact::id).collect();
    if let Some(id) = ids.into_iter().choose(&mut transport.rng) {
        transport.warm(id);
    }
}
