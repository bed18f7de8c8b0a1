//! Peers' calls: admitting a request, and queueing its reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use hivemesh_ids::PeerId;
use quinn_proto::Dir;

use super::CallLayer;
use super::exchange::{CallSide, StreamExchange, Unsent};
use super::handlers::HandlerPlace;
use super::memory::HANDLER_BYTES;
use super::write::REPLY_HEAD_START;
use crate::Class;
use crate::handles::{ConnectionNumber, StreamKey};
use crate::limits::{CALL_TIME_MAX, QUANTUM_BYTES};
use crate::pace::QueuePosition;
use crate::rpc::Method;
use crate::transport::Transport;
use crate::wire::message::{MessageHeader, MessageKind, Rejection, encode};

/// A reply this short, such as a host's refusal, overtakes the rest of its class.
const SHORT_REPLY_BYTES: usize = 160;
/// So do a new connection's first replies to calls, up to this size in all, when the rest wait for this long. A
/// newcomer has no time to try until the queue is shorter.
const FIRST_REPLIES_BYTES: usize = 16 << 10;
const FIRST_REPLIES_BACKLOG: Duration = Duration::from_millis(700);
const NEW_CONNECTION_TIME: Duration = Duration::from_secs(10);
/// All new connections together get this share of the uplink in that way, and may be this far ahead of it.
const FIRST_REPLIES_SHARE: f64 = 0.125;
const FIRST_REPLIES_BURST: Duration = Duration::from_secs(2);

/// Takes the caller and the request. Gives `None` if the request can't be read.
pub type Handler = Arc<dyn Fn(PeerId, Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

pub struct Service {
    method: Method,
    handler: Handler,
}

impl Service {
    pub fn new(method: Method, handler: Handler) -> Self {
        Self { method, handler }
    }
}

#[derive(Default)]
pub(super) struct Services {
    by_method: BTreeMap<u8, Service>,
    ready: Vec<ReadyRequest>,
}

impl Services {
    pub fn take_all(&mut self) -> Vec<Service> {
        std::mem::take(&mut self.by_method).into_values().collect()
    }
}

/// A complete request, whose handler the driver starts.
pub struct ReadyRequest {
    pub handler: Handler,
    pub body: Bytes,
    pub handle: ReplyHandle,
}

/// It holds a request's memory until its handler ends, even if the caller resets the stream.
pub struct ReplyHandle {
    pub caller: PeerId,
    place: HandlerPlace,
    key: StreamKey,
    held_bytes: usize,
}

impl CallLayer {
    /// Returns the service that it replaces.
    pub fn register(&mut self, service: Service) -> Option<Service> {
        self.services.by_method.insert(service.method.id, service)
    }

    pub fn handler(&self, method: u8) -> Option<Handler> {
        self.services.by_method.get(&method).map(|service| service.handler.clone())
    }

    pub fn take_ready(&mut self, requests: &mut Vec<ReadyRequest>) {
        std::mem::swap(requests, &mut self.services.ready);
    }

    /// Accepts the streams that the peer has opened, once its `Hello` has arrived.
    pub fn accept_requests(&mut self, transport: &mut Transport, number: ConnectionNumber) {
        while let Some(connection) = transport.connections.get_mut(number).filter(|known| known.is_greeted())
            && let Some(peer) = connection.peer()
            && let Some(stream) = connection.quic.streams().accept(Dir::Bi)
        {
            self.flow_control.on_stream_accepted(&mut connection.quic);
            let exchange = StreamExchange {
                member: transport.peers.member_behind(peer),
                ..StreamExchange::new(peer, CallSide::Server, transport.now + CALL_TIME_MAX)
            };
            self.add_exchange(transport, (number, stream), exchange);
            self.on_readable(transport, (number, stream));
        }
    }

    /// Decides from a request's header whether to keep its body.
    pub(super) fn admit(
        &mut self,
        transport: &mut Transport,
        key: StreamKey,
        header: MessageHeader,
    ) -> Result<Method, Rejection> {
        let (MessageKind::Request { method, time_left_ms }, Some(&StreamExchange { member, .. })) =
            (header.kind, self.exchanges.get(&key))
        else {
            return Err(Rejection::Malformed);
        };
        let method = self.services.by_method.get(&method).ok_or(Rejection::Unserved)?.method;
        let bytes = header.body_bytes as usize;
        if bytes > method.bytes_max {
            return Err(Rejection::TooLarge);
        }
        if !self.take_memory(transport, member, 0, bytes + HANDLER_BYTES) {
            return Err(Rejection::Busy);
        }
        // It held nothing, so it was not dropped.
        let exchange = self.exchanges.get_mut(&key).ok_or(Rejection::Busy)?;
        exchange.held_bytes = bytes + HANDLER_BYTES;
        exchange.method = Some(method);
        exchange.expires = transport.now + Duration::from_millis(time_left_ms.into()).min(CALL_TIME_MAX);
        Ok(method)
    }

    pub(super) fn on_request(&mut self, transport: &mut Transport, key: StreamKey, body: Bytes) {
        let Some(&StreamExchange { peer, member, held_bytes, method: Some(method), .. }) =
            self.exchanges.get(&key)
        else {
            return;
        };
        tracing::trace!(?peer, stream = u64::from(key.1), "request");
        let decoded_bytes = body.len() * (method.expansion - 1);
        let origin = transport.origin_of(peer);
        let Some(place) = self.handlers.enter(method.id, member, origin, HANDLER_BYTES + decoded_bytes)
        else {
            return self.reject(transport, key, Rejection::Busy);
        };
        if !self.take_memory(transport, member, held_bytes, decoded_bytes) {
            self.handlers.leave(place);
            return self.reject(transport, key, Rejection::Busy);
        }
        let Some(exchange) = self.exchanges.get_mut(&key) else { return self.handlers.leave(place) };
        exchange.held_bytes += decoded_bytes;
        let service = self.services.by_method.get(&method.id);
        let Some(service) = service.filter(|_| transport.connections.get(key.0).is_some()) else {
            return self.handlers.leave(place);
        };
        let handle =
            ReplyHandle { caller: peer, place, key, held_bytes: std::mem::take(&mut exchange.held_bytes) };
        self.services.ready.push(ReadyRequest { handler: service.handler.clone(), body, handle });
    }

    /// `body` is `None` if the handler could not read the request.
    pub fn reply(&mut self, transport: &mut Transport, handle: ReplyHandle, body: Option<Bytes>) {
        let (now, ReplyHandle { caller, place, key, held_bytes }) = (transport.now, handle);
        tracing::trace!(peer = ?caller, stream = u64::from(key.1), "reply");
        let member = place.member;
        self.handlers.leave(place);
        self.memory.release(member, held_bytes);
        let Some(&StreamExchange { method: Some(method), expires, .. }) = self.exchanges.get(&key) else {
            return;
        };
        let Some(body) = body.filter(|body| body.len() <= method.reply_bytes_max) else {
            return self.reject(transport, key, Rejection::Malformed);
        };
        let overtakes = body.len() <= SHORT_REPLY_BYTES
            || method.class == Class::Call && self.favour_newcomer(transport, key.0, body.len());
        let class = if overtakes { Class::Control } else { method.class };
        let rtt = transport.connections.get(key.0).map(|known| known.rtt().min()).unwrap_or_default();
        let time_left = (expires - now).saturating_sub(rtt) + self.overtaken_by_reply(transport, class);
        if !self.can_leave_within(transport, time_left, class, body.len())
            || !self.take_memory(transport, member, 0, body.len())
        {
            return self.reject(transport, key, Rejection::TooLate);
        }
        let may_begin =
            class != Class::Bulk || body.len() <= QUANTUM_BYTES || self.downloads.add(member, key);
        if let Some(exchange) = self.exchanges.get_mut(&key) {
            exchange.held_bytes = body.len();
            exchange.unsent = Some(Unsent::new(class, body, now));
        }
        if may_begin {
            let since = now.checked_sub(REPLY_HEAD_START).filter(|_| class == Class::Call);
            self.enqueue(key, QueuePosition::new(since.unwrap_or(now), rtt));
        }
    }

    /// Returns whether a reply of this size may overtake other calls, and if so counts it.
    fn favour_newcomer(&mut self, transport: &mut Transport, number: ConnectionNumber, bytes: usize) -> bool {
        let (now, backlog) = (transport.now, self.time_to_send(transport, Class::Call, 0));
        let Some(connection) = transport.connections.get_mut(number) else { return false };
        let is_favoured = backlog > FIRST_REPLIES_BACKLOG
            && connection.age(now) < NEW_CONNECTION_TIME
            && connection.calls.favoured_bytes + bytes <= FIRST_REPLIES_BYTES
            && self.first_replies.queue(now) < FIRST_REPLIES_BURST;
        if is_favoured {
            connection.calls.favoured_bytes += bytes;
            self.first_replies.charge(now, bytes, transport.link.up.rate() * FIRST_REPLIES_SHARE);
        }
        is_favoured
    }

    /// A rejection is smaller than the request that provoked it, so it skips the queue.
    pub(super) fn reject(&mut self, transport: &mut Transport, key: StreamKey, why: Rejection) {
        transport.link.tally.refusal(match why {
            Rejection::Busy => "server_memory",
            Rejection::TooLate => "server_reply_too_late",
            Rejection::Unserved => "server_unserved",
            _ => "server_bad_request",
        });
        self.remove_exchange(transport, key);
        let header = encode(&MessageHeader {
            kind: MessageKind::Rejected(why),
            timestamp: transport.timestamp(),
            body_bytes: 0,
        });
        let Some(connection) = transport.connections.get_mut(key.0) else { return };
        let mut stream = connection.quic.send_stream(key.1);
        if stream.write(&header) != Ok(header.len()) || stream.finish().is_err() {
            let _ = stream.reset(0u8.into());
        }
        transport.connections.mark_dirty(key.0);
    }
}
