//! Handing queued messages to QUIC, a quantum at a time, as fast as the uplink allows.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use quinn_proto::WriteError;

use hivemesh_ids::stand_in::scale;

use super::CallLayer;
use super::exchange::{CallSide, StreamExchange, Unsent};
use super::hoards::Delivery;
use crate::Class;
use crate::handles::{CallNumber, StreamKey};
use crate::limits::{
    CALL_TIME_MAX, DEADLINE_MARGIN, GRANT_PERIOD, HEADER_BYTES, PACKET_DATA_BYTES, PACKETS_PER_TURN,
    PARITY_GROUP, PARITY_PACKETS_MIN, QUANTUM_BYTES, QUEUE_MAX, QUEUE_TARGET, QUIC_PACKET_BYTES,
};
use crate::pace::{QueuePosition, time_for, unscheduled_bytes, with_headers, with_parity};
use crate::transport::{Connection, Transport};
use crate::wire::message::{MessageHeader, MessageKind, Rejection, encode};

/// Short messages to one peer share packets. This much may be written before the pacer hears of it.
const UNFLUSHED_BYTES_MAX: usize = 4096;
/// Behind this backlog the link has nothing to spare, and only messages of half a group or more get parity.
const PARITY_BACKLOG_MAX: Duration = Duration::from_millis(300);
/// On an uplink that is fuller than this, parity takes room from calls, and has to be worth its bytes.
const PARITY_FREE_SHARE: f64 = 0.4;
/// QUIC alone takes about this many round trips over a call whose last packet is lost.
const TIMEOUTS_TO_REPAIR: u32 = 4;
/// A caller sets the rate of its long replies. If the backlog counted those that take less than this share of the
/// uplink, one caller could keep it long, and everyone else refused, at next to no cost.
const TRICKLE_SHARE: f64 = 0.25;
/// Calls may take the whole uplink for this long while transfers wait. It is about one round (journal/the-wire.md).
const CALL_BURST: Duration = Duration::from_millis(750);
/// A reply overtakes this node's requests that have waited less than this. Otherwise each of its rounds would delay
/// the rounds of all who call it.
pub(super) const REPLY_HEAD_START: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum QueueEntry {
    Exchange(StreamKey),
    /// One of our calls that has no stream yet.
    Call(CallNumber),
}

enum WriteProgress {
    Partly,
    Wholly,
}

/// The queue.
impl CallLayer {
    /// A link with no backlog refuses nothing, since it may be faster than we know.
    pub(super) fn can_leave_within(
        &self,
        transport: &Transport,
        time: Duration,
        class: Class,
        bytes: usize,
    ) -> bool {
        self.queue.bytes_through(class, 0) == 0
            || self.time_to_send(transport, class, bytes) + DEADLINE_MARGIN <= time
    }

    /// How long until `bytes` more of `class` would have left.
    pub fn time_to_send(&self, transport: &Transport, class: Class, bytes: usize) -> Duration {
        transport.link.up.delay(transport.now, with_parity(self.queue.bytes_through(class, bytes)))
    }

    /// How much of the queue a reply overtakes.
    pub fn overtaken_by_reply(&self, transport: &Transport, class: Class) -> Duration {
        let request_bytes =
            if class == Class::Call { self.queue.bytes_of(class) - self.queued_reply_bytes } else { 0 };
        time_for(with_parity(request_bytes), transport.link.up.rate()).min(REPLY_HEAD_START)
    }

    pub fn backlog(&self, transport: &Transport, class: Class) -> Duration {
        let up = self.time_to_send(transport, class, 0);
        if class == Class::Control { up } else { up.max(transport.link.down.wait(transport.now)) }
    }

    /// The peer has opened its window.
    pub fn on_writable(&mut self, transport: &Transport, key: StreamKey) {
        self.enqueue(key, QueuePosition::Front(transport.now));
    }

    pub(super) fn enqueue(&mut self, key: StreamKey, position: QueuePosition) {
        if let Some(StreamExchange { side, unsent: Some(unsent), .. }) = self.exchanges.get_mut(&key)
            && unsent.position.is_none()
        {
            unsent.position = Some(position);
            self.queue.insert(unsent.class, position, QueueEntry::Exchange(key), unsent.backlog_bytes());
            if (*side, unsent.class) == (CallSide::Server, Class::Call) {
                self.queued_reply_bytes += unsent.backlog_bytes();
            }
        }
    }

    pub(super) fn dequeue(&mut self, key: StreamKey) {
        if let Some(StreamExchange { side, unsent: Some(unsent), .. }) = self.exchanges.get_mut(&key)
            && let Some(position) = unsent.position.take()
        {
            self.queue.remove(unsent.class, position, QueueEntry::Exchange(key), unsent.backlog_bytes());
            if (*side, unsent.class) == (CallSide::Server, Class::Call) {
                self.queued_reply_bytes -= unsent.backlog_bytes();
            }
        }
    }
}

/// Writing.
impl CallLayer {
    /// Serves the queue until the pacer says stop. If anything is left, returns when to come back.
    pub fn write_queued(&mut self, transport: &mut Transport) -> Option<Instant> {
        let (now, mut unflushed) = (transport.now, 0);
        for _ in 0..PACKETS_PER_TURN {
            let earliest = self.queue.earliest()?;
            if earliest > now {
                return Some(earliest);
            }
            let uplink = &mut transport.link.up;
            let wait = uplink.wait(now);
            // Control traffic need not wait for a probe's burst to drain.
            let next = match wait.is_zero() {
                true => self.queue.next(now, uplink.rate() * CALL_BURST.as_secs_f64()),
                false => self.queue.next_urgent(now).filter(|_| uplink.delay(now, 0) < QUEUE_MAX),
            };
            let Some(entry) = next else {
                uplink.mark_backlogged(now, now + wait);
                return Some(now + wait);
            };
            unflushed += self.serve_entry(transport, entry).unwrap_or(0) + HEADER_BYTES * 2;
            if unflushed >= UNFLUSHED_BYTES_MAX {
                transport.flush_dirty();
                unflushed = 0;
            }
        }
        Some(now)
    }

    /// Writes one quantum of a message, if it is still worth sending and its receiver has room. Returns its size.
    fn serve_entry(&mut self, transport: &mut Transport, entry: QueueEntry) -> Option<usize> {
        let key = match entry {
            QueueEntry::Call(number) => self.open_stream(transport, number)?,
            QueueEntry::Exchange(key) => key,
        };
        self.dequeue(key);
        let (exchange, connection) = (self.exchanges.get(&key)?, transport.connections.get(key.0)?);
        let (now, unsent) = (transport.now, exchange.unsent.as_ref()?);
        let (side, class, created, time_left) =
            (exchange.side, unsent.class, unsent.created, exchange.expires - now);

        let is_delayed_reply =
            side == CallSide::Server && unsent.header.is_none() && now - created > DEADLINE_MARGIN;
        if is_delayed_reply
            && time_left < connection.rtt().min() + transport.link.up.delay(now, unsent.body_bytes)
        {
            self.reject(transport, key, Rejection::TooLate);
            return None;
        }
        // A caller that acknowledges nothing may have turned its replies on somebody else.
        let is_unheard = side == CallSide::Server
            && unsent.body_bytes > QUIC_PACKET_BYTES
            && (connection.is_deaf(now) || connection.awaits_route_proof(now));
        // A long message to a silent peer would only delay the others.
        let wait = if is_unheard || connection.is_silent(now) && unsent.body_bytes > QUANTUM_BYTES {
            GRANT_PERIOD
        } else if unsent.is_scheduled(connection) {
            connection.transfers.wait(now, !connection.calls.is_peer_backing_off)
        } else {
            Duration::ZERO
        };
        let (choke, is_long) = (&connection.transfers.choke, unsent.body_bytes > QUANTUM_BYTES);
        let wait = if is_long { wait.max(choke.data_wait(now)) } else { wait };
        let is_trickling = is_unheard
            || is_long && choke.is_on()
            || side == CallSide::Server
                && unsent.is_scheduled(connection)
                && connection.transfers.rate() < transport.link.up.rate() * TRICKLE_SHARE;
        self.exchanges.get_mut(&key)?.unsent.as_mut()?.is_trickling = is_trickling;
        if !wait.is_zero() {
            self.enqueue(key, QueuePosition::Back(now + wait));
            return None;
        }

        let unsent = self.exchanges.get(&key)?.unsent.as_ref()?;
        let can_be_late = class == Class::Bulk || self.exchanges.get(&key)?.method?.purpose.can_be_late();
        let needs_parity = !can_be_late && self.needs_parity(transport, unsent, connection, time_left);
        let is_patient = can_be_late && time_left > connection.ack_timeout() * TIMEOUTS_TO_REPAIR;
        let (bytes, outcome) = self.write_quantum(transport, key, needs_parity)?;
        transport.connections.get_mut(key.0)?.note_written(is_patient);

        transport.connections.mark_dirty(key.0);
        match outcome {
            Ok(WriteProgress::Wholly) if side == CallSide::Server => {
                drop(self.remove_exchange(transport, key))
            }
            Ok(WriteProgress::Wholly) => self.exchanges.get_mut(&key)?.unsent = None,
            // Bulk transfers are served round-robin. Any other message is finished before the next begins.
            Ok(WriteProgress::Partly) if class == Class::Bulk => self.enqueue(key, QueuePosition::Back(now)),
            Ok(WriteProgress::Partly) => self.enqueue(key, QueuePosition::Front(created)),
            Err(WriteError::Blocked) => {}
            Err(_) => self.on_stopped(transport, key),
        }
        if class == Class::Bulk {
            transport.link.up_used.count_as_transfer(with_parity(bytes));
        }
        self.queue.served(now, class, bytes + HEADER_BYTES * 2);
        Some(bytes)
    }

    fn needs_parity(
        &self,
        transport: &Transport,
        unsent: &Unsent,
        connection: &Connection,
        time_left: Duration,
    ) -> bool {
        let packets = unsent.body_bytes.div_ceil(QUIC_PACKET_BYTES - 50);
        if self.time_to_send(transport, unsent.class, 0) > PARITY_BACKLOG_MAX {
            return packets >= PARITY_GROUP / 2;
        }
        let is_free = transport.link.up_used.bytes_per_s() < transport.link.up.rate() * PARITY_FREE_SHARE;
        // A shorter message is seldom lost twice, so it needs parity only if there is no time to retransmit it.
        packets >= PARITY_PACKETS_MIN && (is_free || connection.transfers.loss.is_worth_parity(packets))
            || connection.ack_timeout() + connection.rtt().smoothed() + DEADLINE_MARGIN > time_left && is_free
    }

    /// Returns how many bytes of the body were written, and whether any are left.
    fn write_quantum(
        &mut self,
        transport: &mut Transport,
        key: StreamKey,
        needs_parity: bool,
    ) -> Option<(usize, Result<WriteProgress, WriteError>)> {
        let (now, exchange) = (transport.now, self.exchanges.get_mut(&key)?);
        let (unsent, method) = (exchange.unsent.as_mut()?, exchange.method?);
        let begins_transfer = unsent.header.is_none()
            && unsent.class == Class::Bulk
            && unsent.body_bytes > unscheduled_bytes(Class::Bulk, false);
        let header = unsent.header.take().unwrap_or_else(|| {
            let time_left_ms = (exchange.expires - now).min(CALL_TIME_MAX).as_millis() as u32;
            let kind = match exchange.side {
                CallSide::Client(_) => MessageKind::Request { method: method.id, time_left_ms },
                CallSide::Server => MessageKind::Reply,
            };
            encode(&MessageHeader {
                kind,
                timestamp: transport.timestamp(),
                body_bytes: unsent.body_bytes as u32,
            })
            .into()
        });
        let connection = transport.connections.get_mut(key.0)?;
        // If this node is busy with calls, so are its peers.
        if begins_transfer && transport.link.down.has_calls() {
            connection.transfers.await_grant(now);
            unsent.keeps_to_grant = true;
        }
        let is_scheduled = unsent.is_scheduled(connection);
        let keeps_to_grant = is_scheduled || connection.calls.is_peer_backing_off;
        let granted = if keeps_to_grant { connection.transfers.rate() } else { f64::INFINITY };
        // On a slow link a whole quantum would fill the router's queue.
        let allowed = (transport.link.up.rate().min(granted) * QUEUE_TARGET.as_secs_f64()) as usize;
        // A stand-in's calls keep their size, and would need more parity if they were cut up further.
        let allowed = if unsent.class == Class::Bulk { allowed } else { allowed * scale() as usize };
        let whole_packets =
            (allowed - allowed % PACKET_DATA_BYTES).clamp(3 * PACKET_DATA_BYTES, QUANTUM_BYTES);
        let quantum_bytes = (whole_packets - header.len()).min(unsent.body.len());
        let is_long_reply = exchange.side == CallSide::Server && unsent.body_bytes > QUANTUM_BYTES;
        connection.transfers.choke.has_had_long_reply |= is_long_reply;
        if exchange.side == CallSide::Server {
            connection.note_reply(unsent.body_bytes);
        }
        // QUIC keeps what it is given until the peer acknowledges it. A slice would keep the whole of a long reply, even
        // after the memory budget had taken that back.
        let quantum = match is_long_reply {
            true => Bytes::copy_from_slice(&unsent.body[..quantum_bytes]),
            false => unsent.body.slice(..quantum_bytes),
        };
        let mut chunks = [header, quantum];
        let mut stream = connection.quic.send_stream(key.1);
        let result = stream.write_chunks(&mut chunks);
        let [header_left, quantum_left] = chunks;
        let bytes = quantum_bytes - quantum_left.len();
        let is_finished = header_left.is_empty() && bytes == unsent.body.len() && stream.finish().is_ok();
        if is_finished {
            let is_reply = exchange.side == CallSide::Server;
            tracing::trace!(peer = ?exchange.peer, stream = u64::from(key.1), is_reply, "written");
            let delivery = Delivery { stream: key.1, bytes: unsent.body_bytes, is_reply, since: now };
            connection.calls.deliveries.push(delivery);
        }
        if is_scheduled {
            connection.transfers.sent(now, with_headers(bytes));
        }
        unsent.header = Some(header_left);
        unsent.body.advance(bytes);
        connection.purpose = method.purpose;
        let tally = &mut transport.link.tally;
        if exchange.side == CallSide::Server {
            tally.count("reply_bytes", method.name, bytes);
        } else {
            tally.count("request_bytes", method.name, bytes);
            tally.count("requests", method.name, is_finished.into());
        }
        if needs_parity {
            connection.request_parity();
        }
        Some((bytes, result.map(|_| if is_finished { WriteProgress::Wholly } else { WriteProgress::Partly })))
    }
}
