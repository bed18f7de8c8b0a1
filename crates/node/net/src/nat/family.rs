//! What this node knows of itself in one address family. Its router may treat IPv4 and IPv6 quite differently.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::dial_back::{DialBackTest, Exposure};
use super::reflexive::ReflexiveAddress;
use super::strangers::Strangers;
use crate::transport::{Connection, Transport};
use crate::wire::envelope::Route;

/// How often a node that has no connection in a family tries to move one there.
const TRY_EVERY: Duration = Duration::from_secs(5);

pub struct Family {
    is_ipv6: bool,
    pub address: ReflexiveAddress,
    pub test: DialBackTest,
    pub strangers: Strangers,
    /// The port that the router says it forwards to us.
    pub forwarded_port: Option<u16>,
    try_due: Instant,
}

impl Family {
    pub fn new(is_ipv6: bool, local: Option<SocketAddr>, now: Instant) -> Self {
        Self {
            is_ipv6,
            address: ReflexiveAddress::new(local),
            test: DialBackTest::new(now),
            strangers: Strangers::default(),
            forwarded_port: None,
            try_due: now,
        }
    }

    pub fn exposure(&self) -> Exposure {
        match self.test.exposure() {
            Exposure::Open if self.strangers.are_filtered() => Exposure::Filtered,
            tested => tested,
        }
    }

    /// Where strangers should write.
    pub fn public_address(&self) -> Option<SocketAddr> {
        let port = self.forwarded_port.filter(|_| self.test.exposure() != Exposure::Filtered);
        self.address.current().map(|seen| SocketAddr::new(seen.ip(), port.unwrap_or(seen.port())))
    }

    pub fn is_loopback(&self) -> bool {
        self.address.current().is_some_and(|address| address.ip().is_loopback())
    }

    /// Whether a peer on another machine has seen this node.
    pub fn is_seen_from_outside(&self) -> bool {
        self.address.is_observed() && !self.is_loopback()
    }

    pub fn retest(&mut self, now: Instant) {
        self.strangers = Strangers::default();
        self.test.restart(now);
    }

    /// A peer dials back to the address at which it sees us, so the test needs a connection in this family.
    pub fn test_if_due(&mut self, transport: &mut Transport) {
        let is_in_family = |other: &Connection| matches!(other.route(), Route::Direct(at) if self.has(at));
        if self.test.is_due(transport.now)
            && let Some(&helper) = transport.sample_connections(1, is_in_family).first()
        {
            self.test.start(transport, helper, self.forwarded_port);
        }
    }

    /// A node that is short of connections in this family pings a peer at its address here. If the ping arrives, their
    /// connection may follow it.
    pub fn seek_a_connection(&mut self, transport: &mut Transport) {
        // It takes two to tell a symmetric NAT.
        let is_unsure =
            !self.is_ipv6 && self.exposure() == Exposure::Filtered && self.address.observers() < 2;
        let is_missing = self.is_ipv6 && self.address.current().is_none();
        if is_missing || transport.now < self.try_due || !(is_unsure || self.test.is_due(transport.now)) {
            return;
        }
        let is_in_other = |other: &Connection| matches!(other.route(), Route::Direct(at) if !self.has(at));
        let places = transport.connections.iter().filter(|(_, other)| is_in_other(other)).filter_map(
            |(number, other)| {
                let contact = transport.peers.contact_of(other.peer()?)?;
                Some((number, contact.public_addresses().find(|at| self.has(at.address))?))
            },
        );
        let (open, others): (Vec<_>, Vec<_>) = places.partition(|(_, at)| at.open);
        let likeliest = if open.is_empty() { others } else { open };
        if let Some((number, at)) = likeliest.into_iter().choose(&mut transport.rng) {
            self.try_due = transport.now + TRY_EVERY;
            transport.ping_over(number, &[Route::Direct(at.address)]);
        }
    }

    fn has(&self, address: SocketAddr) -> bool {
        address.is_ipv6() == self.is_ipv6
    }
}
