//! A node that a crowd is joining through sends newcomers on to other members (`journal/bugs/a-crowd-and-a-slow-founder.md`).
//!
//! A handshake costs it kilobytes, which a slow link loses and has to send again. A referral is one short packet.

use std::net::SocketAddr;

use rand::seq::IteratorRandom;

use super::{Connection, Transport};
use crate::Purpose;
use crate::handles::ConnectionNumber;
use crate::nat::is_public;
use crate::wire::envelope::{HandshakeMac, Packet, Preamble, Route};

/// Unfinished handshakes that make a crowd. Their first answers take two seconds of a link of 0.3 Mbps.
const CROWD: usize = 16;

impl Transport {
    /// Says whether any member will do in place of the one at this address.
    pub fn set_referable(&mut self, address: SocketAddr, is_referable: bool) {
        match is_referable {
            true => self.referable.insert(address),
            false => self.referable.remove(&address),
        };
    }

    pub(super) fn preamble_of(&self, number: ConnectionNumber) -> Preamble {
        let connection = self.connections.get(number);
        let is_referable = connection
            .is_some_and(|one| one.handshake.is_bootstrap && self.referable.contains(&one.route().remote()));
        let urgent = connection.is_some_and(|one| one.handshake.urgent);
        Preamble { is_referable, ..self.negotiation.preamble(urgent) }
    }

    /// Returns whether the sender of this new handshake has been referred to another member.
    pub fn refer(&mut self, route: Route, preamble: Preamble, quic: &[u8]) -> bool {
        let is_unfinished = |one: &&Connection| one.peer().is_none() && one.quic.side().is_server();
        if !preamble.is_referable || self.connections.values().filter(is_unfinished).count() < CROWD {
            return false;
        }
        let open = self.peers.open_peers().filter_map(|peer| self.connections.get(peer.connection()?));
        let addresses =
            open.filter(|one| one.is_live(self.now) && !one.is_relayed()).map(|one| one.route().remote());
        // It must be one that the newcomer can dial as it did this node.
        let is_alike = |to: &SocketAddr| {
            let from = route.remote();
            to.is_ipv4() == from.is_ipv4() && (is_public(to.ip()) || !is_public(from.ip()))
        };
        let Some(to) = addresses.filter(is_alike).choose(&mut self.rng) else { return false };
        let mac = self.link.envelope().handshake_mac(preamble, quic);
        self.link.send(self.now, route, Packet::Referral { to, mac }, Purpose::Dht);
        true
    }

    /// The dial that a referral answers, if any member will do for it.
    pub fn referred_dial(&self, mac: HandshakeMac) -> Option<ConnectionNumber> {
        let is_quoted =
            |one: &Connection| one.handshake.dial.as_ref().is_some_and(|dial| dial.mac == Some(mac));
        self.connections.select(is_quoted).into_iter().find(|&number| self.preamble_of(number).is_referable)
    }
}
