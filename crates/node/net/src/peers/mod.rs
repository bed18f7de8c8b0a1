//! What this node knows about each peer, connected or not, and about itself. It sends nothing.

mod access;
mod own;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

pub use access::AccessPolicy;
pub use own::{Contest, Duplicate, OwnContact};

use crate::Contact;
use crate::contact::Incarnation;
use crate::handles::{CallNumber, ConnectionNumber};
use crate::online::PeerClock;
use crate::wire::message::Goodbye;
use access::Presented;

/// Several times a full swarm, so that those who have left fit too.
const PEERS_MAX: usize = 16_384;
/// How long a peer that we gave up on counts as silent, unless a newer contact for it arrives.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);

const _: () = assert!(PEERS_MAX > 2 * crate::limits::CONNECTIONS_MAX, "eviction spares connected peers");

pub struct Peers {
    own: OwnContact,
    table: BTreeMap<PeerId, Peer>,
    policy: AccessPolicy,
}

#[derive(Default)]
pub struct Peer {
    contact: Option<Contact>,
    /// The last two incarnations that have greeted this node with its key, the latest first.
    greeters: [Option<Incarnation>; 2],
    presented: Presented,
    /// The one that new calls use.
    connection: Option<ConnectionNumber>,
    /// An older one, which is finishing its calls.
    superseded: Option<ConnectionNumber>,
    dial: Option<ConnectionNumber>,
    /// Calls that are waiting for a connection.
    waiting: Vec<CallNumber>,
    is_warm: bool,
    /// When a dial last failed, or its connection ended because it had gone.
    failed: Option<Instant>,
    /// What it said as its last connection ended.
    goodbye: Option<Goodbye>,
    /// How many dials in a row have failed, with no news of it in between.
    failed_dials: u8,
    last_rtt: Option<Duration>,
    /// Where its last connection's packets came from, if its contact names another IP address.
    moved_to: Option<SocketAddr>,
    clock: Option<PeerClock>,
    last_used: Option<Instant>,
}

impl Peer {
    pub fn contact(&self) -> Option<&Contact> {
        self.contact.as_ref()
    }

    pub fn connection(&self) -> Option<ConnectionNumber> {
        self.connection
    }

    pub fn dial(&self) -> Option<ConnectionNumber> {
        self.dial
    }

    pub fn connection_or_dial(&self) -> Option<ConnectionNumber> {
        self.connection.or(self.dial)
    }

    pub fn all_connections(&self) -> impl Iterator<Item = ConnectionNumber> + use<> {
        [self.connection, self.superseded].into_iter().flatten()
    }

    pub fn moved_to(&self) -> Option<SocketAddr> {
        self.moved_to
    }

    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    pub fn has_failed(&self) -> bool {
        self.failed.is_some()
    }

    pub fn goodbye(&self) -> Option<Goodbye> {
        self.goodbye.filter(|_| self.connection.is_none())
    }

    pub fn failed_dials(&self) -> u8 {
        self.failed_dials
    }

    pub fn has_failed_lately(&self, now: Instant) -> bool {
        self.failed.is_some_and(|then| now - then < FAILURE_MEMORY)
    }

    /// The smoothed round-trip time of its last connection.
    pub fn last_rtt(&self) -> Option<Duration> {
        self.last_rtt
    }
}

/// The table, and contacts.
impl Peers {
    pub fn new(own: OwnContact) -> Self {
        Self { own, table: BTreeMap::new(), policy: AccessPolicy::default() }
    }

    pub fn own(&self) -> &Contact {
        self.own.contact()
    }

    pub fn own_mut(&mut self) -> &mut OwnContact {
        &mut self.own
    }

    pub fn get(&self, id: PeerId) -> Option<&Peer> {
        self.table.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        self.table.iter().map(|(id, peer)| (*id, peer))
    }

    /// Those that strangers can reach.
    pub fn open_peers(&self) -> impl Iterator<Item = &Peer> {
        self.table.values().filter(|peer| peer.contact().is_some_and(Contact::is_open))
    }

    /// It searches the whole table.
    pub fn open_contact_at(&self, address: SocketAddr) -> Option<&Contact> {
        self.open_peers().filter_map(Peer::contact).find(|contact| contact.is_at(address))
    }

    pub fn connected(&self) -> Vec<PeerId> {
        self.iter().filter(|(_, peer)| peer.connection.is_some()).map(|(id, _)| id).collect()
    }

    pub fn connected_with_prefix(&self, prefix: &[u8]) -> Option<PeerId> {
        let first = PeerId(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(0)));
        let mut matches = self.table.range(first..).take_while(|(id, _)| id.0.starts_with(prefix));
        matches.find(|(_, peer)| peer.connection.is_some()).map(|(id, _)| *id)
    }

    pub fn contact_of(&self, id: PeerId) -> Option<&Contact> {
        if id == self.own().id() { Some(self.own()) } else { self.get(id)?.contact() }
    }

    pub fn is_newer(&self, contact: &Contact) -> bool {
        self.contact_of(contact.id()).is_none_or(|known| known.sequence() < contact.sequence())
    }

    /// Returns whether another incarnation has greeted this node since this one last did. Then both ran at once.
    pub fn note_greeting(&mut self, now: Instant, contact: &Contact) -> bool {
        let (greeters, greeter) = (&mut self.entry(now, contact.id()).greeters, Some(contact.incarnation()));
        let [latest, earlier] = *greeters;
        if latest != greeter {
            *greeters = [greeter, latest];
        }
        earlier == greeter
    }

    /// Returns the contact that it replaces.
    pub fn store_contact(&mut self, now: Instant, contact: Contact) -> Option<Contact> {
        let peer = self.entry(now, contact.id());
        peer.moved_to = None;
        peer.contact.replace(contact)
    }

    pub fn note_last_address(&mut self, now: Instant, id: PeerId, address: SocketAddr) {
        let peer = self.entry(now, id);
        let is_elsewhere = |contact: &Contact| {
            contact.address().is_some() && contact.addresses().all(|signed| signed.ip() != address.ip())
        };
        peer.moved_to = peer.contact().is_some_and(is_elsewhere).then_some(address);
    }

    pub fn clock_mut(&mut self, id: PeerId) -> Option<&mut Option<PeerClock>> {
        Some(&mut self.table.get_mut(&id)?.clock)
    }

    pub fn clear(&mut self) {
        self.table.clear();
    }

    fn entry(&mut self, now: Instant, id: PeerId) -> &mut Peer {
        if self.table.len() >= PEERS_MAX && !self.table.contains_key(&id) {
            self.evict();
        }
        let peer = self.table.entry(id).or_default();
        peer.last_used = Some(now);
        peer
    }

    /// Evicts an eighth of the table at once, to spread the cost of sorting it. Keys cost nothing to make, so peers
    /// that we have never been connected to go first.
    fn evict(&mut self) {
        let is_unused = |peer: &Peer| peer.connection_or_dial().is_none() && peer.waiting.is_empty();
        let mut ranked: Vec<_> = (self.iter().filter(|(_, peer)| is_unused(peer)))
            .map(|(id, peer)| (peer.last_rtt.is_some(), peer.last_used, id))
            .collect();
        ranked.sort_unstable();
        for (.., id) in ranked.into_iter().take(PEERS_MAX / 8) {
            self.table.remove(&id);
        }
    }
}

/// Each peer's connections, and the calls that wait for one.
impl Peers {
    pub fn mark_warm(&mut self, id: PeerId) -> Option<&Peer> {
        let peer = self.table.get_mut(&id)?;
        peer.is_warm = true;
        Some(peer)
    }

    pub fn set_dial(&mut self, now: Instant, id: PeerId, dial: Option<ConnectionNumber>) {
        self.entry(now, id).dial = dial;
    }

    pub fn record_failed_dial(&mut self, now: Instant, id: PeerId) {
        let peer = self.entry(now, id);
        peer.dial = None;
        peer.failed = peer.connection.is_none().then_some(now);
        peer.failed_dials = peer.failed_dials.saturating_add(peer.failed.is_some().into());
    }

    pub fn forget_failure(&mut self, id: PeerId) {
        if let Some(peer) = self.table.get_mut(&id) {
            (peer.failed, peer.failed_dials) = (None, 0);
        }
    }

    /// A peer keeps at most two connections. If this one makes three, the one to close is returned.
    pub fn add_connection(
        &mut self,
        now: Instant,
        id: PeerId,
        number: ConnectionNumber,
        is_preferred: bool,
    ) -> Option<ConnectionNumber> {
        let peer = self.entry(now, id);
        (peer.failed, peer.failed_dials) = (None, 0);
        let superseded = if is_preferred { peer.connection.replace(number)? } else { number };
        peer.superseded.replace(superseded)
    }

    /// Returns whether it was the connection that new calls used.
    pub fn remove_connection(
        &mut self,
        now: Instant,
        id: PeerId,
        number: ConnectionNumber,
        rtt: Duration,
        is_peer_gone: bool,
        goodbye: Option<Goodbye>,
    ) -> bool {
        let peer = self.entry(now, id);
        peer.last_rtt = Some(rtt);
        let was_current = peer.connection.take_if(|current| *current == number).is_some();
        if was_current {
            peer.failed = is_peer_gone.then_some(now);
            peer.goodbye = goodbye;
        }
        was_current
    }

    pub fn add_waiting(&mut self, now: Instant, id: PeerId, call: CallNumber) {
        self.entry(now, id).waiting.push(call);
    }

    pub fn remove_waiting(&mut self, id: PeerId, call: CallNumber) {
        if let Some(peer) = self.table.get_mut(&id) {
            peer.waiting.retain(|other| *other != call);
        }
    }

    pub fn take_waiting(&mut self, now: Instant, id: PeerId) -> Vec<CallNumber> {
        std::mem::take(&mut self.entry(now, id).waiting)
    }
}
