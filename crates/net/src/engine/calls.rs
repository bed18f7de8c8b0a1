//! This node's own calls, from being asked for to being answered.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::channel::oneshot;
use hivemesh_ids::PeerId;
use quinn_proto::Dir;

use super::Engine;
use super::connection::ConnectionNumber;
use super::exchange::{Exchange, Key, Outgoing};
use crate::rpc::Kind;
use crate::{CallError, Class, limits};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallNumber(u64);

type Caller = oneshot::Sender<Result<Bytes, CallError>>;

pub struct Call {
    peer: PeerId,
    kind: Kind,
    body: Bytes,
    deadline: Instant,
    caller: Caller,
    /// When the downlink will have room for the reply, if it has none now.
    not_before: Option<Instant>,
    exchange: Option<Key>,
    retried: bool,
}

impl Call {
    pub fn new(peer: PeerId, kind: Kind, body: Bytes, deadline: Instant, caller: Caller) -> Self {
        Self { peer, kind, body, deadline, caller, not_before: None, exchange: None, retried: false }
    }
}

impl Engine {
    pub fn call(&mut self, mut call: Call, reply_bytes: usize) -> Result<CallNumber, CallError> {
        if self.closed {
            return Err(CallError::Closed);
        }
        if self.banned.contains(&call.peer) {
            return Err(CallError::Banned);
        }
        if self.peers.get(&call.peer).is_none_or(|peer| peer.contact.is_none() && peer.connection.is_none()) {
            return Err(CallError::Unreachable);
        }
        if call.deadline <= self.now {
            return Err(CallError::Timeout);
        }
        // The rest of a long reply comes at the pace that we grant, and needs no booking.
        let booked = reply_bytes.min(limits::UNSCHEDULED_BYTES[call.kind.class as usize]);
        let books = booked > 0 && call.kind.class != Class::Control;
        let room_in = if books { self.link.down.wait(self.now) } else { Duration::ZERO };
        let trip = self.connection_to(call.peer).map(|connection| connection.round_trip.floor());
        let time_left = (call.deadline - self.now).saturating_sub(trip.unwrap_or_default());
        if self.calls.len() >= limits::CALLS
            || room_in > time_left
            || !self.can_leave_within(time_left, call.kind.class, call.body.len())
        {
            return Err(CallError::Busy);
        }
        self.link.down.book(self.now, booked);
        call.not_before = (!room_in.is_zero()).then(|| self.now + room_in);
        let number = CallNumber(self.next_serial());
        self.calls.insert(number, call);
        self.place_call(number);
        Ok(number)
    }

    /// A link with no backlog refuses nothing, since it may be faster than we know.
    pub(super) fn can_leave_within(&self, time: Duration, class: Class, bytes: usize) -> bool {
        self.queue.bytes_through(class, 0) == 0
            || self.link.up.delay(self.now, self.queue.bytes_through(class, bytes)) <= time
    }

    pub fn backlog(&self, class: Class) -> Duration {
        let up = self.link.up.delay(self.now, self.queue.bytes_through(class, 0));
        if class == Class::Control { up } else { up.max(self.link.down.wait(self.now)) }
    }

    /// Puts a call on its peer's connection, or has one made.
    pub(super) fn place_call(&mut self, number: CallNumber) {
        let Some(&Call { peer: id, kind, .. }) = self.calls.get(&number) else { return };
        let peer = self.peer_entry(id);
        let Some(chosen) = peer.connection else {
            peer.waiting.push(number);
            return self.hurry(id);
        };
        if let Some(connection) = self.connections.get_mut(&chosen) {
            match kind.class {
                Class::Control => connection.waiting.push_front(number),
                _ => connection.waiting.push_back(number),
            }
            self.open_waiting(chosen);
        }
    }

    pub(super) fn open_waiting(&mut self, number: ConnectionNumber) {
        while let Some(connection) = self.connections.get_mut(&number)
            && let Some(&next) = connection.waiting.front()
        {
            let Some(call) = self.calls.get_mut(&next) else {
                connection.waiting.pop_front();
                continue;
            };
            let Some(stream) = connection.quic.streams().open(Dir::Bi) else { return };
            connection.waiting.pop_front();
            let key = (number, stream);
            call.exchange = Some(key);
            // A round of calls ends with its slowest, so the farthest peer goes first.
            let head_start = connection.round_trip.usual().min(limits::TICK);
            let place = call.not_before.or(self.now.checked_sub(head_start)).unwrap_or(self.now);
            let exchange = Exchange {
                call: Some(next),
                kind: Some(call.kind),
                outgoing: Some(Outgoing::new(call.kind.class, call.body.clone())),
                ..Exchange::new(call.peer, call.deadline)
            };
            self.add_exchange(key, exchange);
            self.enqueue(key, place);
        }
    }

    pub(super) fn finish_call(&mut self, number: CallNumber, outcome: Result<Bytes, CallError>) {
        if let Some(call) = self.calls.remove(&number) {
            let _ = call.caller.send(outcome);
        }
    }

    /// The call's connection has gone, but its peer may not have.
    pub(super) fn retry_call(&mut self, number: CallNumber) {
        let Some(call) = self.calls.get_mut(&number) else { return };
        call.exchange = None;
        if std::mem::replace(&mut call.retried, true) {
            self.finish_call(number, Err(CallError::Unreachable));
        } else {
            self.place_call(number);
        }
    }

    pub(super) fn fail_waiting(&mut self, id: PeerId, error: CallError) {
        for number in std::mem::take(&mut self.peer_entry(id).waiting) {
            self.finish_call(number, Err(error));
        }
    }

    /// A short exchange that has left is allowed to finish, which is cheaper than stopping it.
    pub fn withdraw(&mut self, number: CallNumber) {
        let Some(call) = self.calls.remove(&number) else { return };
        let unsent = |key: &Key| self.exchanges.get(key).is_some_and(|exchange| exchange.outgoing.is_some());
        match call.exchange {
            Some(key) if unsent(&key) || call.kind.class == Class::Bulk || call.deadline <= self.now => {
                self.abandon(key);
            }
            Some(_) => {}
            None => {
                let Some(peer) = self.peers.get_mut(&call.peer) else { return };
                peer.waiting.retain(|other| *other != number);
                if let Some(connection) = peer.connection.and_then(|chosen| self.connections.get_mut(&chosen))
                {
                    connection.waiting.retain(|other| *other != number);
                }
            }
        }
    }
}
