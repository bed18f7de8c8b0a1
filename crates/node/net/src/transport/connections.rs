//! The QUIC endpoint and the table of its connections, with their timers.

mod handshake_places;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use bytes::BytesMut;
use handshake_places::HandshakePlaces;
use hivemesh_ids::PeerId;
use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, Dir, Endpoint, EndpointEvent, Event, Incoming,
};

use super::connection::{Connection, Handshake};
use crate::handles::ConnectionNumber;
use crate::quic::PLACEHOLDER_ADDRESS;
use crate::wire::envelope::Route;
use crate::wire::message::{ControlMessage, encode};

/// A member with more pure clients than this loses their connections first. One for each core of a large computer.
const PURE_CLIENTS_USUAL: usize = 16;

pub struct ConnectionTable {
    endpoint: Endpoint,
    client_config: ClientConfig,
    capacity: usize,
    table: BTreeMap<ConnectionNumber, Box<Connection>>,
    last_number: u64,
    /// Indexed by quinn's handles, which are small and are reused.
    by_handle: Vec<ConnectionNumber>,
    incoming_handshakes: HandshakePlaces,
    timers: BTreeSet<(Instant, ConnectionNumber)>,
    /// Connections that may have packets to send.
    dirty: VecDeque<ConnectionNumber>,
}

/// The table.
impl ConnectionTable {
    pub(super) fn new(endpoint: Endpoint, client_config: ClientConfig, capacity: usize) -> Self {
        Self {
            endpoint,
            client_config,
            capacity,
            table: BTreeMap::new(),
            last_number: 0,
            by_handle: Vec::new(),
            incoming_handshakes: HandshakePlaces::default(),
            timers: BTreeSet::new(),
            dirty: VecDeque::new(),
        }
    }

    pub fn get(&self, number: ConnectionNumber) -> Option<&Connection> {
        self.table.get(&number).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, number: ConnectionNumber) -> Option<&mut Connection> {
        self.table.get_mut(&number).map(Box::as_mut)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionNumber, &Connection)> {
        self.table.iter().map(|(number, connection)| (*number, connection.as_ref()))
    }

    pub fn values(&self) -> impl Iterator<Item = &Connection> {
        self.table.values().map(Box::as_ref)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Connection> {
        self.table.values_mut().map(Box::as_mut)
    }

    pub fn select(&self, is_chosen: impl Fn(&Connection) -> bool) -> Vec<ConnectionNumber> {
        self.iter().filter(|(_, connection)| is_chosen(connection)).map(|(number, _)| number).collect()
    }

    pub fn count(&self) -> usize {
        self.table.len()
    }

    pub fn is_full(&self) -> bool {
        self.table.len() >= self.capacity
    }

    pub fn can_accept(&self, incoming: &Incoming) -> bool {
        self.incoming_handshakes.has_room(incoming.remote_address_validated())
    }

    /// Whether `route`'s network has many unfinished handshakes.
    pub(super) fn is_from_a_crowd(&self, route: Route) -> bool {
        self.incoming_handshakes.is_crowd(route)
    }

    pub(super) fn has_an_ordinary_place(&self) -> bool {
        self.incoming_handshakes.has_room(false)
    }

    pub(super) fn has_a_crowd(&self) -> bool {
        self.incoming_handshakes.has_crowd()
    }

    /// The handshake that must make way for this one. A recorded packet displaces none.
    pub fn displaced_by(&self, incoming: &Incoming, route: Route) -> Option<ConnectionNumber> {
        let has_a_claim = incoming.remote_address_validated() && !self.can_accept(incoming);
        has_a_claim.then(|| self.incoming_handshakes.yielding_to(route))?
    }

    /// QUIC's Retry packet, if its token would win the handshake a place.
    pub(super) fn retry(&mut self, incoming: Incoming, route: Route) -> Option<Vec<u8>> {
        let places = &self.incoming_handshakes;
        if !(incoming.may_retry() && (places.has_room(true) || places.yielding_to(route).is_some())) {
            self.ignore(incoming);
            return None;
        }
        let mut packet = Vec::new();
        self.endpoint.retry(incoming, &mut packet).ok().map(|_| packet)
    }

    #[cfg(test)]
    pub fn incoming_handshakes(&self) -> usize {
        self.incoming_handshakes.taken()
    }

    /// The newest of the connections that have been idle for at least half as long as any. Among peers that call in turn, the
    /// least recently used is the next to be needed, so closing that one would cost every call a handshake.
    ///
    /// If none is idle it is a busy one, since otherwise calls that never finish could lock everyone out. The member with the
    /// most pure clients, if they are many, loses one of those.
    pub fn eviction_candidate(
        &self,
        now: Instant,
        member_behind: impl Fn(PeerId) -> PeerId,
    ) -> Option<ConnectionNumber> {
        let patron = |one: &Connection| Some(member_behind(one.peer()?)).filter(|&id| Some(id) != one.peer());
        let mut clients = BTreeMap::new();
        self.values().filter_map(patron).for_each(|member| *clients.entry(member).or_insert(0) += 1);
        let most = clients.into_iter().max_by_key(|&(_, count)| count);
        let greediest = most.filter(|&(_, count)| count > PURE_CLIENTS_USUAL).map(|(member, _)| member);
        let candidates = || {
            self.iter()
                .filter(|(_, one)| one.peer().is_some() && (greediest.is_none() || patron(one) == greediest))
        };
        let (stalest, longest) = candidates().min_by_key(|(_, one)| (!one.calls.is_idle(), one.last_used))?;
        let is_long_idle =
            |one: &Connection| one.calls.is_idle() && now - one.last_used >= (now - longest.last_used) / 2;
        Some(candidates().filter(|(_, one)| is_long_idle(one)).last().map_or(stalest, |(number, _)| number))
    }

    pub fn clear(&mut self) {
        self.table.clear();
    }

    fn insert(&mut self, connection: Connection) -> ConnectionNumber {
        self.last_number += 1;
        let (number, slot) = (ConnectionNumber(self.last_number), connection.handle.0);
        self.by_handle.resize(self.by_handle.len().max(slot + 1), ConnectionNumber::default());
        self.by_handle[slot] = number;
        self.table.insert(number, Box::new(connection));
        number
    }

    pub(super) fn remove(&mut self, number: ConnectionNumber) -> Option<Box<Connection>> {
        let connection = self.table.remove(&number)?;
        self.endpoint.handle_event(connection.handle, EndpointEvent::drained());
        if let Some(due) = connection.sending.timer {
            self.timers.remove(&(due, number));
        }
        Some(connection)
    }
}

/// The endpoint.
impl ConnectionTable {
    pub(super) fn connect(
        &mut self,
        now: Instant,
        route: Route,
        handshake: Handshake,
    ) -> Option<ConnectionNumber> {
        let (handle, quic) =
            self.endpoint.connect(now, self.client_config.clone(), PLACEHOLDER_ADDRESS, "peer").ok()?;
        Some(self.insert(Connection::new(handle, quic, handshake, route, now)))
    }

    pub(super) fn accept(
        &mut self,
        now: Instant,
        incoming: Incoming,
        route: Route,
        handshake: Handshake,
    ) -> Option<ConnectionNumber> {
        let (handle, quic) = self.endpoint.accept(incoming, now, &mut Vec::new(), None).ok()?;
        let number = self.insert(Connection::new(handle, quic, handshake, route, now));
        self.incoming_handshakes.take(number, route);
        Some(number)
    }

    pub fn ignore(&mut self, incoming: Incoming) {
        self.endpoint.ignore(incoming);
    }

    /// A handshake that a peer began has completed or failed.
    pub(super) fn end_incoming_handshake(&mut self, number: ConnectionNumber) {
        self.incoming_handshakes.free(number);
    }

    pub(super) fn handle_datagram(
        &mut self,
        now: Instant,
        packet: &[u8],
        response: &mut Vec<u8>,
    ) -> Option<DatagramEvent> {
        self.endpoint.handle(now, PLACEHOLDER_ADDRESS, None, None, BytesMut::from(packet), response)
    }

    pub(super) fn number_of(&self, handle: ConnectionHandle) -> Option<ConnectionNumber> {
        self.by_handle.get(handle.0).copied()
    }

    /// The connection's next event for the application. Those for the endpoint are handled on the way.
    pub fn poll_event(&mut self, number: ConnectionNumber) -> Option<Event> {
        let connection = self.table.get_mut(&number)?;
        while let Some(event) = connection.quic.poll_endpoint_events() {
            // `remove` tells the endpoint that a connection is drained.
            if !event.is_drained()
                && let Some(answer) = self.endpoint.handle_event(connection.handle, event)
            {
                connection.quic.handle_event(answer);
            }
        }
        connection.quic.poll()
    }
}

/// What is due.
impl ConnectionTable {
    /// Control messages are small and few, so they skip the send queue. One is dropped if the peer has stopped reading.
    pub fn send_control(&mut self, number: ConnectionNumber, message: &ControlMessage) {
        let Some(connection) = self.get_mut(number) else { return };
        let Some(id) = connection.quic.streams().open(Dir::Uni) else { return };
        connection.note_written(false);
        let (mut stream, bytes) = (connection.quic.send_stream(id), encode(message));
        let _ = stream.set_priority(1);
        if stream.write(&bytes) != Ok(bytes.len()) || stream.finish().is_err() {
            let _ = stream.reset(0u8.into());
        }
        self.mark_dirty(number);
    }

    /// Has the connection flushed before the driver's turn ends.
    pub fn mark_dirty(&mut self, number: ConnectionNumber) {
        if self.get_mut(number).is_some_and(|known| !std::mem::replace(&mut known.sending.dirty, true)) {
            self.dirty.push_back(number);
        }
    }

    pub(super) fn pop_dirty(&mut self) -> Option<ConnectionNumber> {
        self.dirty.pop_front()
    }

    pub(super) fn update_timer(&mut self, number: ConnectionNumber) {
        let Some(connection) = self.table.get_mut(&number) else { return };
        let due = connection.next_timeout();
        let old = std::mem::replace(&mut connection.sending.timer, due);
        if due != old {
            old.map(|old| self.timers.remove(&(old, number)));
            self.timers.extend(due.map(|due| (due, number)));
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.timers.first().map(|(due, _)| *due)
    }

    pub fn pop_expired_timer(&mut self, now: Instant) -> Option<ConnectionNumber> {
        self.next_timer().filter(|due| *due <= now)?;
        self.timers.pop_first().map(|(_, number)| number)
    }
}
