//! Peers' calls that travel as datagrams: admitting each, queueing its answer, and repeating that if asked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hivemesh_ids::PeerId;

use super::CallLayer;
use super::server::{Arrival, ReadyRequest, ReplyHandle, SHORT_REPLY_BYTES};
use super::write::{QueueEntry, REPLY_HEAD_START, quantum_bytes};
use crate::handles::{CallNumber, ConnectionNumber, UnitKey};
use crate::limits::{DEADLINE_MARGIN, HEADER_BYTES, UNIT_BURST_BYTES, UNIT_TIME_MAX};
use crate::pace::{QueuePosition, with_headers};
use crate::rpc::Method;
use crate::transport::Transport;
use crate::wire::message::Rejection;
use crate::wire::unit::{UnitHeader, UnitKind};
use crate::{Class, Purpose, UNIT_BYTES_MAX};

/// Answers to repeatable requests are kept until their callers stop waiting, within this much in all. It is three
/// seconds of them at 50 Mbps, each half full. Beyond it the oldest go, and a request may be served twice.
const KEPT_BYTES_MAX: usize = 24 << 20;
/// What an answer takes besides its body, in a queue or kept.
const ANSWER_BYTES: usize = 256;

#[derive(Default)]
pub struct Answers {
    handling: BTreeSet<UnitKey>,
    /// By connection, and the first number of the round. Each has one place in the send queue.
    unsent: BTreeMap<UnitKey, UnsentAnswers>,
    kept: BTreeMap<UnitKey, Answer>,
    kept_in_order: VecDeque<UnitKey>,
    kept_bytes: usize,
}

#[derive(Clone)]
struct Answer {
    body: Bytes,
    method: Method,
    member: PeerId,
    expires: Instant,
}

struct UnsentAnswers {
    answers: BTreeMap<CallNumber, Answer>,
    bytes: usize,
    class: Class,
    position: QueuePosition,
    since: Instant,
}

impl Answers {
    fn keep(&mut self, now: Instant, key: UnitKey, answer: Answer) {
        self.kept_bytes += answer.body.len() + ANSWER_BYTES;
        self.kept.insert(key, answer);
        self.kept_in_order.push_back(key);
        self.forget_old(now);
    }

    pub(super) fn forget_old(&mut self, now: Instant) {
        while let Some(oldest) = self.kept_in_order.front().and_then(|key| self.kept.get(key))
            && (oldest.expires < now || self.kept_bytes > KEPT_BYTES_MAX)
        {
            self.kept_bytes -= oldest.body.len() + ANSWER_BYTES;
            self.kept_in_order.pop_front().map(|key| self.kept.remove(&key));
        }
    }

    fn is_handling_round_of(&self, (connection, first): UnitKey) -> bool {
        let next = self.handling.range((connection, first)..).next();
        next.is_some_and(|&(other, number)| (other, number.first_of_round()) == (connection, first))
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.handling.is_empty() && self.unsent.is_empty() && self.kept.is_empty() && self.kept_bytes == 0
    }
}

impl CallLayer {
    pub fn read_datagrams(&mut self, transport: &mut Transport, number: ConnectionNumber) {
        while let Some(connection) = transport.connections.get_mut(number)
            && let Some(datagram) = connection.quic.datagrams().recv()
        {
            let (Some(peer), Some((header, body))) = (connection.peer(), UnitHeader::split(&datagram)) else {
                transport.link.tally.refusal("server_bad_request");
                continue;
            };
            transport.on_timestamp(peer, header.timestamp);
            let key = (number, CallNumber(header.number));
            match header.kind {
                UnitKind::Answer => self.on_answer(transport, key, Some(Ok(body)), false),
                UnitKind::LastAnswer => self.on_answer(transport, key, Some(Ok(body)), true),
                UnitKind::Rejected(why) => self.on_answer(transport, key, Some(Err(why.error())), false),
                UnitKind::Missing => self.on_answer(transport, key, None, false),
                request => self.on_unit(transport, peer, key, request, body),
            }
        }
    }

    fn on_unit(
        &mut self,
        transport: &mut Transport,
        peer: PeerId,
        key: UnitKey,
        kind: UnitKind,
        body: Bytes,
    ) {
        // It comes without a reservation, as any request does.
        transport.link.down.count_request(transport.now, with_headers(body.len()));
        let unsent = self.answers.unsent.get(&(key.0, key.1.first_of_round()));
        if self.answers.handling.contains(&key) || unsent.is_some_and(|it| it.answers.contains_key(&key.1)) {
            return;
        }
        if let Some(answer) = self.answers.kept.get(&key).cloned() {
            return self.queue_answer(transport, key, answer);
        }
        let is_greeted = transport.connections.get(key.0).is_some_and(|known| known.is_greeted());
        let (UnitKind::Request { method, time_left_ms }
        | UnitKind::RepeatableRequest { method, time_left_ms }) =
            (if is_greeted { kind } else { UnitKind::Reminder })
        else {
            return send_bare(transport, key, UnitKind::Missing);
        };
        let expires = transport.now + Duration::from_millis(time_left_ms.into()).min(UNIT_TIME_MAX);
        let arrival =
            Arrival::Datagram { key, is_repeatable: matches!(kind, UnitKind::RepeatableRequest { .. }) };
        match self.admit_unit(transport, peer, method, body, arrival, expires) {
            Ok(method) => {
                self.answers.handling.insert(key);
                if let Some(connection) = transport.connections.get_mut(key.0) {
                    (connection.purpose, connection.last_used) = (method.purpose, transport.now);
                }
            }
            Err(why) => reject_unit(transport, key, why),
        }
    }

    fn admit_unit(
        &mut self,
        transport: &mut Transport,
        caller: PeerId,
        method: u8,
        body: Bytes,
        arrival: Arrival,
        expires: Instant,
    ) -> Result<Method, Rejection> {
        let service = self.services.get(method).ok_or(Rejection::Unserved)?;
        let (method, handler) = (service.method, service.handler.clone());
        if body.len() > method.bytes_max {
            return Err(Rejection::TooLarge);
        }
        let place_bytes = service.handler_bytes + body.len() * (method.expansion - 1);
        let (member, held_bytes) = (transport.peers.member_behind(caller), place_bytes + body.len());
        let origin = transport.origin_of(caller);
        let place = self.handlers.enter(method.id, member, origin, place_bytes).ok_or(Rejection::Busy)?;
        if !self.take_memory(transport, member, 0, held_bytes) {
            self.handlers.leave(place);
            return Err(Rejection::Busy);
        }
        let handle = ReplyHandle { caller, expires, method, place, arrival, held_bytes };
        self.services.ready.push(ReadyRequest { handler, body, handle });
        Ok(method)
    }

    /// The handler has ended, and has given up its place.
    pub(super) fn answer_unit(
        &mut self,
        transport: &mut Transport,
        (key, is_repeatable): (UnitKey, bool),
        (member, method, expires): (PeerId, Method, Instant),
        outcome: Result<Bytes, Rejection>,
    ) {
        self.answers.handling.remove(&key);
        let answer = match outcome {
            Ok(body) if body.len() <= UNIT_BYTES_MAX => Answer { body, method, member, expires },
            outcome => return reject_unit(transport, key, outcome.err().unwrap_or(Rejection::Malformed)),
        };
        if is_repeatable {
            self.answers.keep(transport.now, key, answer.clone());
        }
        self.queue_answer(transport, key, answer);
    }

    fn queue_answer(&mut self, transport: &mut Transport, key: UnitKey, answer: Answer) {
        let (now, round, bytes) = (transport.now, (key.0, key.1.first_of_round()), answer.body.len());
        let Some(rtt) = transport.connections.get(key.0).map(|known| known.rtt().min()) else { return };
        let class = if bytes <= SHORT_REPLY_BYTES { Class::Control } else { answer.method.class };
        let time_left =
            (answer.expires - now).saturating_sub(rtt) + self.overtaken_by_reply(transport, class);
        if !self.can_leave_within(transport, time_left, class, bytes)
            || !self.take_memory(transport, answer.member, 0, bytes + ANSWER_BYTES)
        {
            return reject_unit(transport, key, Rejection::TooLate);
        }
        let mut unsent = self.dequeue_answers(round).unwrap_or_else(|| {
            let position = QueuePosition::new(now.checked_sub(REPLY_HEAD_START).unwrap_or(now), rtt);
            UnsentAnswers { answers: BTreeMap::new(), bytes: 0, class, position, since: now }
        });
        (unsent.bytes, unsent.class) = (unsent.bytes + bytes, unsent.class.max(class));
        unsent.answers.insert(key.1, answer);
        self.enqueue_answers(round, unsent);
    }

    fn enqueue_answers(&mut self, round: UnitKey, unsent: UnsentAnswers) {
        self.queue.insert(unsent.class, unsent.position, QueueEntry::Answers(round), unsent.bytes);
        self.queued_reply_bytes += if unsent.class == Class::Call { unsent.bytes } else { 0 };
        self.answers.unsent.insert(round, unsent);
    }

    fn dequeue_answers(&mut self, round: UnitKey) -> Option<UnsentAnswers> {
        let unsent = self.answers.unsent.remove(&round)?;
        self.queue.remove(unsent.class, unsent.position, QueueEntry::Answers(round), unsent.bytes);
        self.queued_reply_bytes -= if unsent.class == Class::Call { unsent.bytes } else { 0 };
        Some(unsent)
    }

    /// Sends a burst of one round's answers, and returns its size. What the caller can't take is dropped.
    pub(super) fn write_answers(&mut self, transport: &mut Transport, round: UnitKey) -> Option<usize> {
        let (now, mut unsent) = (transport.now, self.dequeue_answers(round)?);
        let connection = transport.connections.get(round.0);
        // A caller that acknowledges nothing may have turned its answers on somebody else.
        let is_heard = connection.is_some_and(|known| !known.is_deaf(now));
        let arrival = now + connection.map(|known| known.rtt().min()).unwrap_or_default();
        let burst_bytes = quantum_bytes(transport.link.up.rate(), unsent.class).min(UNIT_BURST_BYTES);
        let is_last = unsent.bytes <= burst_bytes && !self.answers.is_handling_round_of(round);
        let kind = if is_last { UnitKind::LastAnswer } else { UnitKind::Answer };
        let (mut written, mut count) = (0, 0);
        while (written < burst_bytes || !is_heard)
            && let Some((number, Answer { body, method, member, expires })) = unsent.answers.pop_first()
        {
            unsent.bytes -= body.len();
            self.memory.release(member, body.len() + ANSWER_BYTES);
            if now - unsent.since > DEADLINE_MARGIN && expires < arrival {
                reject_unit(transport, (round.0, number), Rejection::TooLate);
                continue;
            }
            let header = UnitHeader { number: number.0, kind, timestamp: transport.timestamp() };
            if (is_heard || count == 0)
                && transport.send_datagram(round.0, header.with_body(&body), method.purpose)
            {
                transport
                    .connections
                    .get_mut(round.0)
                    .into_iter()
                    .for_each(|known| known.note_reply(body.len()));
                transport.link.tally.count("reply_bytes", method.name, body.len());
                (written, count) = (written + body.len(), count + 1);
            } else {
                transport.link.tally.refusal("server_choked");
            }
        }
        let class = unsent.class;
        if !unsent.answers.is_empty() {
            unsent.position = QueuePosition::Front(unsent.since);
            self.enqueue_answers(round, unsent);
        }
        let bytes = written + count * HEADER_BYTES;
        self.queue.served(now, class, bytes + HEADER_BYTES);
        Some(bytes)
    }
}

fn reject_unit(transport: &mut Transport, key: UnitKey, why: Rejection) {
    transport.link.tally.refusal(why.label());
    send_bare(transport, key, UnitKind::Rejected(why));
}

/// It is about as small as the least that can provoke it, so it skips the queue.
fn send_bare(transport: &mut Transport, (connection, number): UnitKey, kind: UnitKind) {
    let header = UnitHeader { number: number.0, kind, timestamp: transport.timestamp() };
    transport.send_datagram(connection, header.with_body(&[]), Purpose::Calls);
}
