//! From a connection's pending frames to UDP packets, with their parity and their retransmissions.

use super::connection::HolePunch;
use super::tail_loss::{HASTY_TIME, TAIL_PACKETS};
use super::{DialTarget, Transport};
use crate::handles::ConnectionNumber;
use crate::limits::{PARITY_GROUP, QUEUE_FULL, QUEUE_PROBING, QUIC_PACKET_BYTES, TICK};
use crate::quic::{self, is_handshake};
use crate::wire::envelope::{Packet, Route};
use crate::wire::parity;

/// The packets of one flush that carry data.
#[derive(Default)]
pub(super) struct SentBurst {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    scratch: Vec<u8>,
}

impl SentBurst {
    fn packets(&self) -> Vec<&[u8]> {
        let starts = [0].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(|(start, &end)| &self.bytes[start..end]).collect()
    }
}

/// What a connection's timer found due, to be sent once its events have been handled.
pub struct Overdue {
    route: Route,
    tail_packets: Vec<Vec<u8>>,
    path_probe: bool,
    hole_punch: Option<HolePunch>,
}

impl Transport {
    pub fn flush_dirty(&mut self) {
        while let Some(number) = self.connections.pop_dirty() {
            self.flush(number);
        }
    }

    /// Sends all that QUIC has ready. New data has been paced already, since the pacer decides what QUIC is given.
    /// Retransmissions have not, so they wait while the link is full or the peer is choked.
    pub fn flush(&mut self, number: ConnectionNumber) {
        if self.has_answered_in_vain(number) {
            if let Some(connection) = self.connections.get_mut(number) {
                (connection.sending.dirty, connection.sending.flush_due) = (false, Some(self.now + TICK));
            }
            return self.connections.update_timer(number);
        }
        let mut burst = std::mem::take(&mut self.burst);
        burst.bytes.clear();
        burst.ends.clear();
        // How many of the burst's last packets await their parity, which must follow them with nothing in between.
        let mut uncovered = 0;
        self.link.begin_batch();
        while let Some(connection) = self.connections.get_mut(number) {
            let before = connection.quic.stats().frame_tx;
            burst.scratch.clear();
            let queue = self.link.up.delay(self.now, 0);
            let is_link_full = queue > QUEUE_FULL;
            let unproven = connection.path.proof.wait(self.now, connection.route());
            let choked = connection.transfers.choke.packet_wait(self.now).max(unproven);
            self.acks.set_window_closed((is_link_full || !choked.is_zero()) && !connection.quic.is_closed());
            let sent = connection.quic.poll_transmit(self.now, 1, &mut burst.scratch);
            self.acks.set_window_closed(false);
            if sent.is_none() {
                if is_link_full {
                    connection.sending.flush_due = Some(self.now + queue - QUEUE_PROBING);
                } else if !choked.is_zero() {
                    connection.sending.flush_due = Some(self.now + choked);
                }
                break;
            }
            (connection.sending.unacknowledged, connection.sending.flush_due) = (0, None);
            let after = connection.quic.stats().frame_tx;
            if quic::ack_eliciting(&after) > quic::ack_eliciting(&before) {
                self.link.up.expect_ack(self.now, burst.scratch.len());
                connection.expect_ack(self.now);
            }
            let has_data =
                after.stream + after.crypto > before.stream + before.crypto || connection.quic.is_closed();
            let is_doubled = connection.handshake.urgent && connection.handshake.failed_dials == 0;
            let copies = if has_data && is_doubled && is_handshake(&burst.scratch) { 2 } else { 1 };
            let needs_parity = has_data && connection.sending.with_parity && !is_handshake(&burst.scratch);
            if has_data {
                connection.transfers.choke.sent(self.now, burst.scratch.len());
                connection.transfers.loss.sent(burst.scratch.len(), needs_parity);
            } else {
                self.link.tally.overhead("acks", burst.scratch.len());
            }
            if uncovered == PARITY_GROUP || !needs_parity {
                self.send_parity(number, &burst, std::mem::take(&mut uncovered));
            }
            uncovered += usize::from(needs_parity);
            if has_data {
                burst.bytes.extend_from_slice(&burst.scratch);
                burst.ends.push(burst.bytes.len());
            }
            (0..copies).for_each(|_| self.send_quic(number, &burst.scratch));
        }
        self.send_parity(number, &burst, uncovered);
        self.link.end_batch();
        if !burst.ends.is_empty() {
            self.keep_tail(number, &burst.packets());
        }
        // The last challenge may have been lost.
        let is_held = self.connections.get(number).is_some_and(|known| known.awaits_route_proof(self.now));
        if is_held || !burst.ends.is_empty() {
            self.challenge_route(number);
        }
        self.burst = burst;
        if let Some(connection) = self.connections.get_mut(number) {
            connection.sending.dirty = false;
            self.connections.update_timer(number);
        }
    }

    /// Whether this is a handshake that has had its answer, from a crowd that [must wait](Self::must_wait).
    fn has_answered_in_vain(&self, number: ConnectionNumber) -> bool {
        self.connections.get(number).is_some_and(|one| {
            let is_accepting = one.peer().is_none() && one.handshake.dial.is_none();
            is_accepting && !one.handshake.first_flight.is_empty() && self.must_wait(one.route())
        })
    }

    /// Sends the parity of the burst's last `count` packets, if there are any.
    fn send_parity(&mut self, number: ConnectionNumber, burst: &SentBurst, count: usize) {
        if count > 0
            && let Some(connection) = self.connections.get(number)
        {
            let mut packet = Vec::new();
            parity::write(&burst.packets()[burst.ends.len() - count..], &mut packet);
            self.link.tally.overhead("parity", packet.len());
            self.link.send(self.now, connection.route(), Packet::Parity(&packet), connection.purpose);
        }
    }

    /// Keeps the end of a burst that was just sent, in case it has to be repeated.
    fn keep_tail(&mut self, number: ConnectionNumber, packets: &[&[u8]]) {
        let Some(connection) = self.connections.get_mut(number) else { return };
        connection.sending.with_parity = false;
        if connection.sending.is_patient.take() == Some(true)
            && !packets.iter().any(|packet| is_handshake(packet))
        {
            return;
        }
        let ack_timeout = connection.ack_timeout() + self.link.up.delay(self.now, 0);
        if connection.peer().is_some() {
            let is_hasty = connection.handshake.is_bootstrap
                && connection.age(self.now) < HASTY_TIME
                && packets.iter().map(|packet| packet.len()).sum::<usize>() <= QUIC_PACKET_BYTES;
            connection.sending.tails.keep(self.now, ack_timeout, packets, is_hasty);
        } else if connection.handshake.first_flight.is_empty() {
            connection.handshake.first_flight =
                packets.iter().take(TAIL_PACKETS).map(|packet| packet.to_vec()).collect();
        }
    }

    pub(super) fn send_quic(&mut self, number: ConnectionNumber, quic: &[u8]) {
        let preamble = is_handshake(quic).then(|| self.preamble_of(number));
        let Some(connection) = self.connections.get_mut(number) else { return };
        connection.path.last_sent = self.now;
        connection.path.proof.sent(self.now, connection.path.route, quic.len());
        let purpose = connection.purpose;
        let Some(preamble) = preamble else {
            return self.link.send(self.now, connection.route(), Packet::Quic(quic), purpose);
        };
        if let Some(dial) = &mut connection.handshake.dial {
            dial.mac.get_or_insert_with(|| self.link.envelope().handshake_mac(preamble, quic));
        }
        let first_try = match connection.handshake.dial.as_ref().map(|dial| &dial.target) {
            Some(&DialTarget::Peer(id)) if connection.handshake.first_flight.is_empty() => Some(id),
            _ => None,
        };
        let is_unanswered = connection.is_unanswered_dial();
        // The peer can read nothing else until it has the last packet, and all its relays may have gone meanwhile.
        let is_overdue = |since| self.now - since >= connection.ack_timeout();
        if let Some(id) =
            connection.peer().filter(|_| connection.path.unanswered_since.is_some_and(is_overdue))
        {
            self.send_through_members(id, Packet::Handshake { preamble, quic });
        }
        // Nor does a dial's first try rely on relays that have already stopped answering us.
        if let Some(id) = first_try.filter(|&id| self.are_relays_overdue(id)) {
            self.note_handshake_by(number, None);
            self.send_through_members(id, Packet::Handshake { preamble, quic });
        }
        for route in self.handshake_routes(number) {
            self.note_handshake_by(number, Some(route));
            match is_unanswered {
                true => self.send_sparingly(route, Packet::Handshake { preamble, quic }, purpose),
                false => self.link.send(self.now, route, Packet::Handshake { preamble, quic }, purpose),
            }
        }
    }

    pub(super) fn note_handshake_by(&mut self, number: ConnectionNumber, route: Option<Route>) {
        if let Some(connection) = self.connections.get_mut(number).filter(|known| known.peer().is_none()) {
            connection.path.proof.note_handshake_by(route);
        }
    }

    /// Sends one ack-eliciting packet over each of `routes`, and returns it.
    pub fn ping_over(&mut self, number: ConnectionNumber, routes: &[Route]) -> Option<Vec<u8>> {
        self.flush(number);
        let (connection, mut packet) = (self.connections.get_mut(number)?, Vec::new());
        connection.quic.ping();
        let is_made =
            connection.quic.poll_transmit(self.now, 1, &mut packet).is_some() && !is_handshake(&packet);
        for &route in routes.iter().filter(|_| is_made) {
            self.link.send(self.now, route, Packet::Quic(&packet), connection.purpose);
        }
        self.connections.update_timer(number);
        is_made.then_some(packet)
    }

    /// The connection's timer has expired. Handle its events next, and then call [`Self::retransmit`].
    pub fn handle_timeout(&mut self, number: ConnectionNumber) -> Option<Overdue> {
        let (now, connection) = (self.now, self.connections.get_mut(number)?);
        connection.sending.timer = None;
        connection.sending.flush_due.take_if(|due| *due <= now);
        let overdue = Overdue {
            route: connection.route(),
            tail_packets: connection.sending.tails.take_overdue(now, connection.ack_timeout()),
            path_probe: connection.path.probe_due.take_if(|due| *due <= now).is_some(),
            hole_punch: connection.path.hole_punch.take_if(|punch| punch.due <= now),
        };
        connection.quic.handle_timeout(now);
        self.process_acks(number);
        Some(overdue)
    }

    pub fn retransmit(&mut self, number: ConnectionNumber, overdue: Overdue) {
        let is_held = self.connections.get(number).is_some_and(|known| known.awaits_route_proof(self.now));
        if !overdue.tail_packets.is_empty() && !is_held {
            for packet in &overdue.tail_packets {
                self.link.tally.overhead("repeated_tails", packet.len());
                self.send_quic(number, packet);
            }
            // If it was the acknowledgement that was lost, only a new packet brings another.
            self.ping_over(number, &[overdue.route]);
        }
        if overdue.path_probe {
            self.probe_all_routes(number);
        }
        if let Some(punch) = overdue.hole_punch {
            self.punch_hole(number, punch.attempts);
        }
        self.connections.mark_dirty(number);
    }
}
