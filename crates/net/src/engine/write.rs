//! Handing queued messages to QUIC, a turn at a time, as fast as the uplink allows.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::WriteError;

use super::Engine;
use super::exchange::Key;
use super::read::with_headers;
use crate::wire::message::{Head, Subject, encode};
use crate::{Class, limits};

/// Short messages to one peer share packets, as long as the pacer isn't left far behind.
const UNFLUSHED_BYTES_MAX: usize = 4096;

impl Engine {
    pub(super) fn enqueue(&mut self, key: Key, place: Instant) {
        if let Some(outgoing) = self.exchanges.get_mut(&key).and_then(|exchange| exchange.outgoing.as_mut())
            && outgoing.place.is_none()
        {
            outgoing.place = Some(place);
            self.queue.insert(outgoing.class, place, key, outgoing.body.len());
        }
    }

    /// Returns the place that it had.
    pub(super) fn dequeue(&mut self, key: Key) -> Option<Instant> {
        let outgoing = self.exchanges.get_mut(&key)?.outgoing.as_mut()?;
        let place = outgoing.place.take()?;
        self.queue.remove(outgoing.class, place, key, outgoing.body.len());
        Some(place)
    }

    /// Returns when to come back.
    pub(super) fn write_queued(&mut self) -> Option<Instant> {
        let mut unflushed = 0;
        loop {
            let earliest = self.queue.earliest()?;
            if earliest > self.now {
                return Some(earliest);
            }
            let wait = self.link.up.wait(self.now);
            // Control traffic need not sit out the pause that follows a probe.
            let lowest = if wait.is_zero() { Class::Bulk } else { Class::Control };
            let hurry = self.link.up.delay(self.now, 0) < limits::QUEUE_PROBING / 2 + limits::QUEUE;
            let Some(key) = self.queue.next(self.now, lowest).filter(|_| wait.is_zero() || hurry) else {
                self.link.up.press(self.now, self.now + wait);
                return Some(self.now + wait);
            };
            unflushed += self.write_turn(key).unwrap_or(0) + limits::HEADER_BYTES * 2;
            if unflushed >= UNFLUSHED_BYTES_MAX {
                self.flush_dirty();
                unflushed = 0;
            }
        }
    }

    /// Returns how many bytes were written.
    fn write_turn(&mut self, key: Key) -> Option<usize> {
        let (now, place) = (self.now, self.dequeue(key)?);
        let (exchange, connection) = (self.exchanges.get_mut(&key)?, self.connections.get_mut(&key.0)?);
        let (outgoing, kind) = (exchange.outgoing.as_mut()?, exchange.kind?);
        let (class, time_left) = (outgoing.class, exchange.expires - now);
        if time_left.is_zero() {
            self.abandon(key);
            return None;
        }
        let scheduled =
            outgoing.body_bytes - outgoing.body.len() >= limits::UNSCHEDULED_BYTES[class as usize];
        // Pouring bytes at a silent peer only delays the others.
        let held_up = connection.is_silent(now) && outgoing.body_bytes > limits::TURN_BYTES;
        let wait = match (held_up, scheduled) {
            (true, _) => limits::GRANT_PERIOD,
            (false, true) => connection.shaper.wait(now),
            (false, false) => Default::default(),
        };
        if !wait.is_zero() {
            self.enqueue(key, now + wait);
            return None;
        }

        let head = outgoing.head.get_or_insert_with(|| {
            let time_left_ms = time_left.min(limits::CALL_TIME).as_millis() as u32;
            let request = Subject::Request { method: kind.method, time_left_ms };
            let subject = if exchange.call.is_some() { request } else { Subject::Reply };
            encode(&Head { subject, stamp: self.touch.stamp(now), body_bytes: outgoing.body_bytes as u32 })
                .into()
        });
        // On a slow link a whole turn would fill the router's queue.
        let turn_bytes = (self.link.up.rate() * limits::QUEUE.as_secs_f64()) as usize;
        let turn_bytes =
            turn_bytes.clamp(limits::QUIC_PACKET_BYTES, limits::TURN_BYTES).min(outgoing.body.len());
        let mut pieces = [std::mem::take(head), outgoing.body.slice(..turn_bytes)];
        let mut stream = connection.quic.send_stream(key.1);
        let written = stream.write_chunks(&mut pieces);
        let [head_left, turn_left] = pieces;
        let blocked = written == Err(WriteError::Blocked);
        let bytes = turn_bytes - turn_left.len();
        outgoing.body =
            if bytes == outgoing.body.len() { Bytes::new() } else { outgoing.body.slice(bytes..) };
        let done = head_left.is_empty() && outgoing.body.is_empty() && stream.finish().is_ok();
        *head = head_left;

        connection.purpose = kind.purpose;
        let packets = outgoing.body_bytes.div_ceil(limits::QUIC_PACKET_BYTES - 50);
        // Mending a loss each way takes three round trips in all.
        let no_time_to_mend = connection.round_trip.usual() * 7 / 2 > time_left;
        connection.guarded |=
            no_time_to_mend || packets >= limits::PARITY_PACKETS_MIN && (class != Class::Bulk || done);
        if scheduled {
            connection.shaper.charge(now, with_headers(bytes), connection.grant);
        }
        self.queue.served(class, bytes + limits::HEADER_BYTES * 2);
        match (done, exchange.call) {
            (true, Some(_)) => exchange.outgoing = None,
            (true, None) => drop(self.retire(key)),
            _ if blocked => {}
            _ if written.is_err() => self.stopped(key),
            // Transfers take turns; a call is finished before the next begins.
            _ => self.enqueue(key, if class == Class::Bulk { now } else { place }),
        }
        self.mark_dirty(key.0);
        Some(bytes)
    }
}
