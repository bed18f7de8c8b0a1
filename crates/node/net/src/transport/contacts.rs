//! How contacts spread over connections.
//!
//! A node that moves sends its new contact to the peers that it is connected to. That is not always enough: a
//! newcomer may have an older contact from a DHT record, and two nodes that move at once each write to an address that
//! the other has left. So a node also asks other peers whether they have a newer contact for a silent one.

use hivemesh_ids::PeerId;

use super::Transport;
use super::connection::Misbehaviour;
use crate::Contact;
use crate::contact::Candidates;
use crate::handles::ConnectionNumber;
use crate::limits::TICK;
use crate::peers::Contest;
use crate::wire::message::ControlMessage;

/// How many peers are asked at a time for a silent peer's newer contact, or to pass a packet to it.
pub(super) const HELPERS: usize = 2;
/// Enough for a newcomer's eight owners, while a mass departure costs only 2 KB a second.
const CONTACT_QUERIES_PER_S: f64 = 8.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LearnOutcome {
    /// The contact was kept, or was no newer than the one known.
    Accepted,
    Forged,
    /// Another node is running with this node's key, and this one must stop.
    Superseded,
}

/// Our own contact.
impl Transport {
    /// Signs and sends a new contact if `candidates` differ from those in the present one.
    pub fn advertise(&mut self, candidates: Candidates) {
        if self.peers.own_mut().update(candidates) {
            self.greet_all();
        }
    }

    fn greet_all(&mut self) {
        if self.peers.listens() {
            // A connection that we are dialling is greeted once it is established.
            for number in self.connections.select(|connection| connection.handshake.dial.is_none()) {
                self.greet(number);
            }
        }
    }

    pub(super) fn greet(&mut self, number: ConnectionNumber) {
        self.connections.send_control(number, &ControlMessage::Hello(Box::new(self.peers.own().clone())));
    }
}

/// Peers' contacts.
impl Transport {
    pub fn on_hello(&mut self, number: ConnectionNumber, contact: Contact) -> Result<(), Misbehaviour> {
        let connection = self.connections.get_mut(number).filter(|known| known.peer() == Some(contact.id()));
        connection.ok_or(Misbehaviour)?.handshake.greeted = true;
        if self.peers.note_greeting(self.now, &contact) {
            self.connections.send_control(number, &ControlMessage::GreetedInTurn);
        }
        match self.peers.contact_of(contact.id()) {
            Some(known) if *known == contact => {}
            // The peer has restarted with an earlier wall clock, and must be told to count from higher up.
            Some(known) if known.sequence() >= contact.sequence() => {
                self.connections.send_control(number, &ControlMessage::NewerContact(Box::new(known.clone())));
            }
            _ if contact.is_authentic() => _ = self.store_contact(contact),
            _ => return Err(Misbehaviour),
        }
        Ok(())
    }

    pub fn learn(&mut self, contact: Contact) -> LearnOutcome {
        let id = contact.id();
        if !self.peers.is_newer(&contact) {
            return LearnOutcome::Accepted;
        }
        if !contact.is_authentic() {
            return LearnOutcome::Forged;
        }
        if id == self.peers.own().id() {
            match self.peers.own_mut().contest(self.now, &contact) {
                Contest::Lost => return LearnOutcome::Superseded,
                Contest::Outranked => self.greet_all(),
            }
            return LearnOutcome::Accepted;
        }
        let had_one = self.store_contact(contact);
        self.peers.forget_failure(id);
        // The peer has moved or restarted. Find out which now, rather than with the next call.
        if let Some(number) =
            self.peers.get(id).and_then(|peer| peer.connection_or_dial()).filter(|_| had_one)
        {
            self.probe_all_routes(number);
        }
        LearnOutcome::Accepted
    }

    /// Returns whether it replaced another. A contact of a new incarnation is also sent to whoever is still connected
    /// with that key, which is how a duplicate is detected.
    fn store_contact(&mut self, contact: Contact) -> bool {
        let old = self.peers.store_contact(self.now, contact.clone());
        self.follow_relays_of(contact.id());
        if old.as_ref().is_some_and(|old| old.incarnation() != contact.incarnation()) {
            let connections =
                self.peers.get(contact.id()).into_iter().flat_map(|peer| peer.all_connections());
            let message = ControlMessage::NewerContact(Box::new(contact));
            connections.for_each(|number| self.connections.send_control(number, &message));
        }
        old.is_some()
    }

    /// Pure clients are asked too, since they may be the only peers that two members still have in common.
    pub(super) fn query_contact(&mut self, id: PeerId) {
        if self.contact_queries.queue(self.now) >= TICK {
            return;
        }
        self.contact_queries.charge(self.now, 1, CONTACT_QUERIES_PER_S);
        let sequence = self.peers.contact_of(id).map_or(0, Contact::sequence);
        for helper in self.sample_connections(HELPERS, |other| other.peer() != Some(id)) {
            self.connections.send_control(helper, &ControlMessage::ContactQuery { id, sequence });
        }
    }

    pub fn on_contact_query(&mut self, number: ConnectionNumber, id: PeerId, sequence: u64) {
        if let Some(newer) = self.peers.contact_of(id).filter(|known| known.sequence() > sequence) {
            self.connections.send_control(number, &ControlMessage::NewerContact(Box::new(newer.clone())));
        }
    }
}
