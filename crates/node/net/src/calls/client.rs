//! This node's own calls, from being asked for until they get a stream, and how they end.
//!
//! A call waits first for a connection, then for its turn on the uplink, then for room on the downlink. Only then does
//! it open a stream, so that a backlog uses up none of those that the peer allows.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::channel::oneshot;
use hivemesh_ids::PeerId;
use quinn_proto::Dir;
use rand::Rng as _;

use super::CallLayer;
use super::exchange::{CallSide, StreamExchange, Unsent};
use super::write::QueueEntry;
use crate::handles::{CallNumber, ConnectionNumber, StreamKey};
use crate::limits::DEADLINE_MARGIN;
use crate::pace::{Delivery, LONG_REQUEST_BYTES, QueuePosition, reply_on_wire, unscheduled_bytes};
use crate::rpc::Method;
use crate::transport::{CloseReason, Transport};
use crate::wire::message::CloseCode;
use crate::{CallError, Class, Purpose};

/// Enough for eight rounds to 4,000 hosts.
const CALLS_MAX: usize = 32_768;
/// The span of the moving average of a method's replies.
const REPLIES_AVERAGED: usize = 64;

type Caller = oneshot::Sender<Result<Bytes, CallError>>;

pub struct OutgoingCall {
    peer: PeerId,
    method: Method,
    body: Bytes,
    deadline: Instant,
    caller: Caller,
    /// The part of the reply for which the downlink has yet to be reserved.
    unreserved_bytes: usize,
    /// Its caller has not said how long the reply will be.
    is_unsized: bool,
    state: CallState,
    is_retry: bool,
    /// For a long push: what its connection had delivered when it got its stream.
    admitted: Option<Delivery>,
}

#[derive(Clone, Copy)]
enum CallState {
    /// For a connection or a stream.
    Waiting,
    Queued {
        position: QueuePosition,
        since: Instant,
    },
    OnStream(StreamKey),
}

impl OutgoingCall {
    pub fn new(
        peer: PeerId,
        method: Method,
        body: Bytes,
        reply_bytes: usize,
        deadline: Instant,
        caller: Caller,
    ) -> Self {
        // The rest of a long reply comes at the rate that we grant, and needs no reservation.
        let unreserved_bytes = match method.class {
            Class::Control => 0,
            class => reply_bytes.min(unscheduled_bytes(class, false)),
        };
        let state = CallState::Waiting;
        Self {
            peer,
            method,
            body,
            deadline,
            caller,
            unreserved_bytes,
            is_unsized: reply_bytes == 0 && method.class == Class::Call,
            state,
            is_retry: false,
            admitted: None,
        }
    }

    /// Of what can flood a link, only pushes have no other brake. The client throttles forward calls, an expert's
    /// gradients follow those, and saves keep to grants.
    fn is_long_push(&self) -> bool {
        self.body.len() > LONG_REQUEST_BYTES && self.method.purpose == Purpose::Trunk
    }
}

impl CallLayer {
    /// Refuses a call at once if it can't succeed, or if the backlog ahead of it would make it late.
    pub fn start(
        &mut self,
        transport: &mut Transport,
        mut call: OutgoingCall,
    ) -> Result<CallNumber, CallError> {
        if let Some(error) = transport.peers.why_not_callable(call.peer) {
            return Err(error);
        }
        if transport
            .peers
            .get(call.peer)
            .is_none_or(|peer| peer.contact().is_none() && peer.connection().is_none())
        {
            return Err(CallError::Unreachable);
        }
        if call.deadline <= transport.now {
            return Err(CallError::Timeout);
        }
        let rtt = transport.connection_to(call.peer).map(|connection| connection.rtt().min());
        let time_left = (call.deadline - transport.now).saturating_sub(rtt.unwrap_or_default());
        if self.outgoing.len() >= CALLS_MAX
            || !self.can_leave_within(transport, time_left, call.method.class, call.body.len())
        {
            transport.link.tally.refusal("caller_uplink");
            return Err(CallError::Busy);
        }
        if call.is_unsized && transport.link.down.has_calls() {
            call.unreserved_bytes = self.usual_reply_bytes.get(&call.method.id).copied().unwrap_or(0);
        }
        self.last_number += 1;
        let number = CallNumber(self.last_number);
        tracing::trace!(?number, peer = ?call.peer, method = call.method.name, bytes = call.body.len(), "call");
        self.outgoing.insert(number, call);
        self.dispatch(transport, number);
        Ok(number)
    }

    /// Queues a call, or has a connection made for it.
    pub fn dispatch(&mut self, transport: &mut Transport, number: CallNumber) {
        let Some(&OutgoingCall { peer, .. }) = self.outgoing.get(&number) else { return };
        match transport.connection_to(peer).map(|connection| connection.rtt().min()) {
            Some(rtt) => self.enqueue_call(transport.now, number, QueuePosition::new(transport.now, rtt)),
            None => transport.dial_for(peer, number),
        }
    }

    fn enqueue_call(&mut self, now: Instant, number: CallNumber, position: QueuePosition) {
        let Some(call) = self.outgoing.get_mut(&number) else { return };
        call.state = CallState::Queued { position, since: now };
        self.queue.insert(call.method.class, position, QueueEntry::Call(number), call.body.len());
    }

    /// The call has reached the front of the queue. Returns its stream, unless it fails or has to wait again.
    pub(super) fn open_stream(&mut self, transport: &mut Transport, number: CallNumber) -> Option<StreamKey> {
        let (now, call) = (transport.now, self.outgoing.get_mut(&number)?);
        let CallState::Queued { position, since } = std::mem::replace(&mut call.state, CallState::Waiting)
        else {
            return None;
        };
        self.queue.remove(call.method.class, position, QueueEntry::Call(number), call.body.len());
        let Some(chosen) = transport.peers.get(call.peer).and_then(|peer| peer.connection()) else {
            self.dispatch(transport, number);
            return None;
        };
        let connection = transport.connections.get_mut(chosen)?;
        if call.is_long_push() {
            call.admitted =
                connection.transfers.request_limit.admit(now, call.body.len(), transport.rng.random());
            if call.admitted.is_none() {
                transport.link.tally.refusal("caller_push_limit");
                self.finish(number, Err(CallError::Flooded));
                return None;
            }
        }
        let rtt = connection.rtt().min();
        let spare = (call.deadline - now).checked_sub(rtt + transport.link.up.delay(now, call.body.len()));
        let delay = match std::mem::take(&mut call.unreserved_bytes) {
            _ if spare.is_none() && now - since > DEADLINE_MARGIN => None,
            0 => Some(Duration::ZERO),
            bytes => {
                transport.link.down.reserve_reply(now, rtt, reply_on_wire(bytes), spare.unwrap_or_default())
            }
        };
        match delay {
            None => {
                transport.link.tally.refusal(if spare.is_some() {
                    "caller_downlink"
                } else {
                    "caller_uplink"
                });
                self.finish(number, Err(CallError::Busy));
            }
            Some(delay) if !delay.is_zero() => {
                self.enqueue_call(now, number, QueuePosition::Front(now + delay))
            }
            Some(_) => match connection.quic.streams().open(Dir::Bi) {
                None => connection.calls.waiting.push(number),
                Some(stream) => {
                    tracing::trace!(?number, stream = u64::from(stream), rtt_ms = rtt.as_millis(), "sent");
                    call.state = CallState::OnStream((chosen, stream));
                    let exchange = StreamExchange {
                        method: Some(call.method),
                        unsent: Some(Unsent::new(call.method.class, call.body.clone(), now)),
                        ..StreamExchange::new(call.peer, CallSide::Client(number), call.deadline)
                    };
                    self.add_exchange(transport, (chosen, stream), exchange);
                    return Some((chosen, stream));
                }
            },
        }
        None
    }

    pub fn on_streams_available(&mut self, transport: &mut Transport, number: ConnectionNumber) {
        let Some(connection) = transport.connections.get_mut(number) else { return };
        for call in connection.calls.take_waiting() {
            self.enqueue_call(transport.now, call, QueuePosition::Front(transport.now));
        }
    }

    /// Tells the limit on pushes how a call has fared on its stream, before it is finished or cancelled.
    pub(super) fn note_delivery(&self, transport: &mut Transport, number: CallNumber, is_answered: bool) {
        if let Some(call) = self.outgoing.get(&number)
            && let (Some(admitted), CallState::OnStream((chosen, _))) = (call.admitted, call.state)
            && let Some(connection) = transport.connections.get_mut(chosen)
        {
            match is_answered {
                true => connection.transfers.request_limit.answered(transport.now, admitted),
                false if call.deadline <= transport.now + DEADLINE_MARGIN => {
                    connection.transfers.request_limit.timed_out(transport.now, call.body.len(), admitted)
                }
                false => {}
            }
        }
    }

    /// Gives the caller its outcome. The call must not be in the queue.
    pub(super) fn finish(&mut self, number: CallNumber, outcome: Result<Bytes, CallError>) {
        if let Some(call) = self.outgoing.remove(&number) {
            tracing::trace!(?number, outcome = ?outcome.as_ref().map(Bytes::len), "answer");
            if let Some(reply) = outcome.as_ref().ok().filter(|_| call.is_unsized) {
                let usual = self.usual_reply_bytes.entry(call.method.id).or_default();
                let bytes = reply.len().min(unscheduled_bytes(Class::Call, false));
                *usual = (*usual * (REPLIES_AVERAGED - 1) + bytes) / REPLIES_AVERAGED;
            }
            let _ = call.caller.send(outcome);
        }
    }

    /// The call's connection has ended. If the peer may still be there, the call is sent once more.
    pub fn retry_or_fail(&mut self, transport: &mut Transport, number: CallNumber, reason: CloseReason) {
        let Some(call) = self.outgoing.get_mut(&number) else { return };
        let error = match reason {
            CloseReason::Reset | CloseReason::TimedOut | CloseReason::Closed(CloseCode::Idle)
                if !call.is_retry =>
            {
                (call.state, call.is_retry) = (CallState::Waiting, true);
                return self.dispatch(transport, number);
            }
            CloseReason::Closed(code) => code.error(),
            _ => CallError::Unreachable,
        };
        self.finish(number, Err(error));
    }

    /// Fails the calls that are waiting for a connection to this peer.
    pub fn fail_waiting(&mut self, transport: &mut Transport, peer: PeerId, error: CallError) {
        for number in transport.peers.take_waiting(transport.now, peer) {
            self.finish(number, Err(error));
        }
    }

    /// The caller has stopped waiting.
    pub fn cancel(&mut self, transport: &mut Transport, number: CallNumber) {
        self.note_delivery(transport, number, false);
        let Some(call) = self.outgoing.remove(&number) else { return };
        match call.state {
            CallState::Waiting => {
                transport.peers.remove_waiting(call.peer, number);
                let chosen = transport.peers.get(call.peer).and_then(|peer| peer.connection());
                if let Some(connection) = chosen.and_then(|chosen| transport.connections.get_mut(chosen)) {
                    connection.calls.waiting.retain(|other| *other != number);
                }
            }
            CallState::Queued { position, .. } => {
                self.queue.remove(call.method.class, position, QueueEntry::Call(number), call.body.len())
            }
            CallState::OnStream(key) => {
                // Letting a short exchange finish is cheaper than stopping it.
                if self.has_unsent(key) || call.method.class == Class::Bulk || call.deadline <= transport.now
                {
                    self.abort(transport, key);
                }
            }
        }
    }
}
