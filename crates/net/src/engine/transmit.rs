//! From a connection's pending frames to UDP packets, with their parity and their repetitions.

use super::Engine;
use super::connection::ConnectionNumber;
use crate::wire::envelope::{Packet, Route};
use crate::wire::parity;
use crate::{limits, quic};

/// The packets of one flush that call for an acknowledgement.
#[derive(Default)]
pub struct Burst {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    scratch: Vec<u8>,
}

impl Burst {
    fn packets(&self) -> Vec<&[u8]> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(|(start, &end)| &self.bytes[start..end]).collect()
    }
}

fn is_handshake(quic: &[u8]) -> bool {
    quic.first().is_some_and(|first| first & 0x80 != 0)
}

impl Engine {
    pub(super) fn mark_dirty(&mut self, number: ConnectionNumber) {
        if self.connections.get_mut(&number).is_some_and(|known| !std::mem::replace(&mut known.dirty, true)) {
            self.dirty.push(number);
        }
    }

    pub(super) fn flush_dirty(&mut self) {
        let mut dirty = std::mem::take(&mut self.dirty);
        dirty.drain(..).for_each(|number| self.flush(number));
        self.dirty = dirty;
    }

    /// Sends all that QUIC has ready. The pacer has had its say: it decides what QUIC is given.
    pub(super) fn flush(&mut self, number: ConnectionNumber) {
        let mut burst = std::mem::take(&mut self.burst);
        burst.bytes.clear();
        burst.ends.clear();
        while let Some(connection) = self.connections.get_mut(&number) {
            let before = quic::eliciting(&connection.quic.stats().frame_tx);
            burst.scratch.clear();
            if connection.quic.poll_transmit(self.now, 1, &mut burst.scratch).is_none() {
                break;
            }
            (connection.unacknowledged, connection.ack_due) = (0, None);
            let elicits = quic::eliciting(&connection.quic.stats().frame_tx) > before;
            if elicits {
                self.link.up.expect_ack(self.now, burst.scratch.len());
                burst.bytes.extend_from_slice(&burst.scratch);
                burst.ends.push(burst.bytes.len());
            }
            let twice = elicits
                && !crate::rivals::on("handshake-once")
                && connection.hurried
                && is_handshake(&burst.scratch);
            (0..=u8::from(twice)).for_each(|_| self.send_quic(number, &burst.scratch));
        }
        if !burst.ends.is_empty() {
            let mut scratch = std::mem::take(&mut burst.scratch);
            self.protect(number, &burst.packets(), &mut scratch);
            burst.scratch = scratch;
        }
        self.burst = burst;
        if let Some(connection) = self.connections.get_mut(&number) {
            connection.dirty = false;
            self.set_timer(number);
        }
    }

    /// Guards packets that were just sent against loss.
    fn protect(&mut self, number: ConnectionNumber, packets: &[&[u8]], scratch: &mut Vec<u8>) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        let guarded = std::mem::take(&mut connection.guarded);
        if guarded && crate::rivals::on("last-twice") {
            let last = packets[packets.len() - 1];
            self.link.send(self.now, connection.route, Packet::Quic(last), connection.purpose);
        } else if guarded && !crate::rivals::on("no-parity") {
            let bare = &packets[packets.iter().take_while(|packet| is_handshake(packet)).count()..];
            for group in bare.chunks(limits::PARITY_GROUP) {
                scratch.clear();
                parity::write(group, scratch);
                self.link.send(self.now, connection.route, Packet::Parity(scratch), connection.purpose);
            }
        }
        connection.asked.get_or_insert(self.now);
        if !connection.is_silent(self.now) || connection.repair.due.is_none() {
            connection.repair.due = Some(self.now + self.link.up.delay(self.now, 0) + connection.patience());
        }
        let last = &packets[packets.len().saturating_sub(limits::TAIL_PACKETS)..];
        let tail = &mut connection.repair.tail;
        // A ping that follows a message must not take its place.
        if tail.is_empty() || last.iter().any(|packet| packet.len() > PING_BYTES_MAX) {
            tail.clear();
        }
        if tail.len() < limits::TAIL_PACKETS {
            tail.extend(last.iter().map(|packet| packet.to_vec()));
        }
    }

    fn send_quic(&mut self, number: ConnectionNumber, quic: &[u8]) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        connection.spoke = self.now;
        let (route, purpose) = (connection.route, connection.purpose);
        if !is_handshake(quic) {
            return self.link.send(self.now, route, Packet::Quic(quic), purpose);
        }
        let packet = Packet::Handshake { hurried: connection.hurried, quic };
        if let Some(dial) = &mut connection.dial {
            dial.seal.get_or_insert_with(|| self.link.envelope.seal(quic));
        }
        for route in self.handshake_routes(number) {
            self.link.send(self.now, route, packet, purpose);
        }
    }

    /// Sends a packet that the peer will answer, over each of `routes`.
    pub(super) fn ping_over(&mut self, number: ConnectionNumber, routes: &[Route]) {
        self.flush(number);
        let Some(connection) = self.connections.get_mut(&number) else { return };
        connection.quic.ping();
        let mut packet = Vec::new();
        if connection.quic.poll_transmit(self.now, 1, &mut packet).is_some() && !is_handshake(&packet) {
            for &route in routes {
                self.link.send(self.now, route, Packet::Quic(&packet), connection.purpose);
            }
        }
        self.set_timer(number);
    }

    pub(super) fn repeat_tail(&mut self, number: ConnectionNumber) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        let tail = std::mem::take(&mut connection.repair.tail);
        tail.iter().for_each(|packet| self.send_quic(number, packet));
        if let Some(connection) = self.connections.get_mut(&number) {
            connection.repair.tail = tail;
        }
    }

    pub(super) fn set_timer(&mut self, number: ConnectionNumber) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        let due = connection.next_due();
        if due != connection.timer {
            std::mem::replace(&mut connection.timer, due).map(|old| self.timers.remove(&(old, number)));
            self.timers.extend(due.map(|due| (due, number)));
        }
    }

    /// A connection's timer has rung.
    pub(super) fn ring(&mut self, number: ConnectionNumber) {
        let now = self.now;
        let Some(connection) = self.connections.get_mut(&number) else { return };
        connection.timer = None;
        connection.ack_due.take_if(|due| *due <= now);
        let repair = connection.repair.due.take_if(|due| *due <= now).is_some();
        let punch = connection.punch.take_if(|(due, _)| *due <= now);
        connection.quic.handle_timeout(now);
        self.take_feedback(number);
        self.handle_events(number);
        if repair {
            self.repair(number);
        }
        if let Some((_, tries)) = punch {
            self.punch(number, tries);
        }
        self.mark_dirty(number);
    }

    /// Something has gone unacknowledged for too long.
    fn repair(&mut self, number: ConnectionNumber) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        let again = self.now + connection.patience();
        if connection.peer.is_none() {
            // Only the side that dials insists, so that a forged address can't aim our packets.
            if connection.dial.is_some() {
                connection.repair.due = Some(again);
                self.repeat_tail(number);
            }
        } else if connection.repair.tail.is_empty() || crate::rivals::on("no-repeat") {
            if connection.asked.is_some() {
                connection.repair.due = Some(again.max(self.now + limits::TICK));
                self.try_every_route(number);
            }
        } else {
            // If it was the acknowledgement that was lost, only a new packet brings another.
            let route = connection.route;
            connection.asked.get_or_insert(self.now);
            connection.repair.due = Some(again);
            self.repeat_tail(number);
            self.ping_over(number, &[route]);
            if let Some(connection) = self.connections.get_mut(&number) {
                connection.repair.tail.clear();
            }
        }
    }
}

/// A ping with an acknowledgement beside it.
const PING_BYTES_MAX: usize = 40;
