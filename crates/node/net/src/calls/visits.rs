//! This node's calls that travel as datagrams, from when they leave until they end.
//!
//! A *visit* is the units of one round on one connection. It has one timer, which finds what has been lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::CallLayer;
use super::client::CallState;
use crate::handles::{CallNumber, ConnectionNumber, UnitKey};
use crate::limits::{DEADLINE_MARGIN, PACKETS_PER_TURN, UNIT_TIME_MAX};
use crate::pace::QueuePosition;
use crate::transport::Transport;
use crate::wire::unit::{UnitHeader, UnitKind};
use crate::{CallError, Resend};

/// How long after it was due an answer counts as lost. Routers hold about this much.
const GRACE: Duration = DEADLINE_MARGIN;
/// A peer that keeps saying that a unit is missing is not sent it more often than this.
const SENDS_MAX: u32 = 8;

/// Its connection, and the first number of its round.
type VisitKey = UnitKey;

#[derive(Default)]
pub struct Visits {
    open: BTreeMap<VisitKey, Visit>,
    timers: BTreeSet<(Instant, VisitKey)>,
}

struct Visit {
    units: BTreeSet<CallNumber>,
    last_sent: Instant,
    /// When its open units are overdue.
    due: Instant,
    /// The peer has said that it holds no more of them.
    is_finished: bool,
}

impl Visits {
    pub fn next_timer(&self) -> Option<Instant> {
        self.timers.first().map(|&(due, _)| due)
    }

    fn set_due(&mut self, key: VisitKey, due: Instant, is_finished: bool) {
        let Some(visit) = self.open.get_mut(&key) else { return };
        visit.is_finished = is_finished;
        self.timers.remove(&(std::mem::replace(&mut visit.due, due), key));
        self.timers.insert((due, key));
    }

    /// Returns the units that were open.
    fn end(&mut self, transport: &mut Transport, key: VisitKey) -> BTreeSet<CallNumber> {
        let Some(visit) = self.open.remove(&key) else { return BTreeSet::new() };
        self.timers.remove(&(visit.due, key));
        if let Some(connection) = transport.connections.get_mut(key.0) {
            (connection.calls.exchanges, connection.last_used) =
                (connection.calls.exchanges - 1, transport.now);
        }
        visit.units
    }

    pub(super) fn leave(&mut self, transport: &mut Transport, (connection, number): UnitKey) {
        let key = (connection, number.first_of_round());
        if self.open.get_mut(&key).is_some_and(|visit| visit.units.remove(&number) && visit.units.is_empty())
        {
            self.end(transport, key);
        }
    }

    /// Returns the units that were open on this connection.
    pub(super) fn end_all_on(
        &mut self,
        transport: &mut Transport,
        number: ConnectionNumber,
    ) -> Vec<CallNumber> {
        let on_it = self.open.range((number, CallNumber(0))..=(number, CallNumber(u64::MAX)));
        let keys: Vec<_> = on_it.map(|(&key, _)| key).collect();
        keys.into_iter().flat_map(|key| self.end(transport, key)).collect()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.timers.is_empty()
    }
}

impl CallLayer {
    /// Sends a call that is in no queue and no visit, or only a reminder of it. Returns the bytes.
    pub(super) fn send_unit(
        &mut self,
        transport: &mut Transport,
        (chosen, number): UnitKey,
        is_reminder: bool,
    ) -> Option<usize> {
        let (now, call) = (transport.now, self.outgoing.get_mut(&number)?);
        let (method, time_left_ms) =
            (call.method, (call.deadline - now).min(UNIT_TIME_MAX).as_millis() as u16);
        let resends = call.as_datagram == Some(Resend::UntilAnswered);
        let (kind, body) = match resends {
            _ if is_reminder => (UnitKind::Reminder, &[][..]),
            true => (UnitKind::RepeatableRequest { method: method.id, time_left_ms }, &call.body[..]),
            false => (UnitKind::Request { method: method.id, time_left_ms }, &call.body[..]),
        };
        let header = UnitHeader { number: number.0, kind, timestamp: transport.timestamp() };
        if !transport.send_datagram(chosen, header.with_body(body), method.purpose) {
            transport.link.tally.refusal("caller_choked");
            self.finish(number, Err(CallError::Flooded));
            return None;
        }
        let bytes = body.len();
        if call.sends == 0 {
            transport.link.tally.count("request_bytes", method.name, bytes);
            transport.link.tally.count("requests", method.name, 1);
        } else {
            transport.link.tally.overhead("resent_units", bytes);
        }
        (call.state, call.sends) = (CallState::InDatagram { connection: chosen, sent: now }, call.sends + 1);
        let connection = transport.connections.get_mut(chosen)?;
        let key = (chosen, number.first_of_round());
        let visit = self.visits.open.entry(key).or_insert_with(|| {
            connection.calls.exchanges += 1;
            Visit { units: BTreeSet::new(), last_sent: now, due: now, is_finished: false }
        });
        visit.units.insert(number);
        visit.last_sent = now;
        let patience = (connection.ack_timeout() + GRACE) * (call.sends - 1).max(1);
        self.visits.set_due(key, now + patience, false);
        Some(bytes)
    }

    /// `outcome` is `None` if the peer has no such request.
    pub(super) fn on_answer(
        &mut self,
        transport: &mut Transport,
        (from, number): UnitKey,
        outcome: Option<Result<Bytes, CallError>>,
        is_last: bool,
    ) {
        let (now, Some(connection)) = (transport.now, transport.connections.get_mut(from)) else { return };
        let Some(call) = self.outgoing.get(&number) else { return };
        if call.sends == 0 || Some(call.peer) != connection.peer() {
            return;
        }
        connection.purpose = call.method.purpose;
        let (key, reply_bytes_max) = ((from, number.first_of_round()), call.method.reply_bytes_max);
        if let (CallState::InDatagram { sent, .. }, Some(visit)) = (call.state, self.visits.open.get(&key)) {
            // The visit's other units should take no longer than this one did.
            let patience = if is_last { visit.last_sent - sent } else { connection.ack_timeout() };
            self.visits.set_due(key, now + patience + GRACE, is_last);
        }
        self.withdraw(transport, number);
        match outcome {
            Some(Ok(body)) if body.len() > reply_bytes_max => self.finish(number, Err(CallError::Malformed)),
            Some(outcome) => self.finish(number, outcome),
            None => self.resend_or_give_up(transport, number),
        }
    }

    fn resend_or_give_up(&mut self, transport: &mut Transport, number: CallNumber) {
        match self.outgoing.get(&number) {
            Some(call) if call.as_datagram == Some(Resend::UntilAnswered) && call.sends < SENDS_MAX => {
                self.enqueue_call(transport.now, number, QueuePosition::Front(transport.now))
            }
            Some(call) => {
                transport.link.tally.count("lost_units", call.method.name, 1);
                self.finish(number, Err(CallError::Lost));
            }
            None => {}
        }
    }

    /// Deals with the units whose answers are overdue.
    pub fn find_lost_units(&mut self, transport: &mut Transport) {
        let now = transport.now;
        for _ in 0..PACKETS_PER_TURN {
            let Some(&(_, key)) = self.visits.timers.first().filter(|(due, _)| *due <= now) else { return };
            let is_finished = self.visits.open.get(&key).is_some_and(|visit| visit.is_finished);
            for number in self.visits.end(transport, key) {
                let Some(call) = self.outgoing.get_mut(&number) else { continue };
                let state = std::mem::replace(&mut call.state, CallState::Waiting);
                let has_arrived = matches!(state, CallState::InDatagram { sent, .. }
                    if transport.connections.get(key.0).is_some_and(|known| known.has_delivered(sent)));
                // The peer may only be slow, and the whole request would add to its load.
                let reminds =
                    if call.as_datagram == Some(Resend::Never) { !is_finished } else { has_arrived };
                match reminds {
                    true => drop(self.send_unit(transport, (key.0, number), true)),
                    false => self.resend_or_give_up(transport, number),
                }
            }
        }
    }
}
