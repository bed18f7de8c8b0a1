//! Giving a packet to QUIC, learning from its acknowledgements, and deciding when to acknowledge it.

use quinn_proto::{ConnectionEvent, DatagramEvent, Incoming};

use super::Transport;
use super::tail_loss::{TAIL_PACKETS, UnackedTails};
use crate::handles::ConnectionNumber;
use crate::limits::{ACK_DELAY, INITIAL_PACKET_BYTES, QUIC_PACKET_BYTES};
use crate::wire::envelope::{Packet, Route};
use crate::{Purpose, quic};

/// An acknowledgement is sent at the latest after this many packets.
const PACKETS_PER_ACK: u8 = 16;

#[allow(clippy::large_enum_variant, reason = "it is matched at once, and never stored")]
pub enum Received {
    Delivered(DeliveredPacket),
    NewConnection(Incoming),
    /// The endpoint dealt with it alone, as by a stateless reset.
    Stateless,
}

/// A packet that a connection has processed. Its events are handled first, and then it is acknowledged.
pub struct DeliveredPacket {
    pub connection: ConnectionNumber,
    route: Route,
    is_initial: bool,
    is_ack_eliciting: bool,
    may_delay_ack: bool,
}

impl Transport {
    /// Returns `None` if the packet was dropped.
    pub fn receive_quic(&mut self, route: Route, packet: &[u8]) -> Option<Received> {
        let mut response = Vec::new();
        match self.connections.handle_datagram(self.now, packet, &mut response)? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                let number = self.connections.number_of(handle)?;
                let is_initial = packet.len() >= INITIAL_PACKET_BYTES && quic::is_handshake(packet);
                self.deliver(number, route, event, is_initial, packet.len()).map(Received::Delivered)
            }
            DatagramEvent::NewConnection(incoming) => Some(Received::NewConnection(incoming)),
            DatagramEvent::Response(_) => {
                if self.may_answer_strangers() {
                    self.link.send(self.now, route, Packet::Quic(&response), Purpose::Dht);
                }
                Some(Received::Stateless)
            }
        }
    }

    fn deliver(
        &mut self,
        number: ConnectionNumber,
        route: Route,
        event: ConnectionEvent,
        is_initial: bool,
        bytes: usize,
    ) -> Option<DeliveredPacket> {
        let quic = &mut self.connections.get_mut(number)?.quic;
        let before = quic.stats().frame_rx;
        quic.handle_event(event);
        let after = quic.stats().frame_rx;
        // QUIC counts frames only from packets that are authentic and new.
        let is_ack_eliciting = quic::ack_eliciting(&after) > quic::ack_eliciting(&before);
        if is_ack_eliciting || after.acks > before.acks {
            self.connections.get_mut(number)?.path.proof.received(route, bytes);
            self.on_authentic_packet(number, route);
        }
        let revealed_loss = self.process_acks(number);
        // A reply, or more of the same message, will probably follow and can share one acknowledgement.
        let may_delay_ack = after.stream > before.stream && after.crypto == before.crypto && !revealed_loss;
        Some(DeliveredPacket { connection: number, route, is_initial, is_ack_eliciting, may_delay_ack })
    }

    /// Schedules the acknowledgement, and returns the purpose under which the packet is counted.
    pub fn acknowledge(&mut self, delivery: DeliveredPacket) -> Option<Purpose> {
        let number = delivery.connection;
        let connection = self.connections.get_mut(number)?;
        let (purpose, sending) = (connection.purpose, &mut connection.sending);
        sending.unacknowledged = sending.unacknowledged.saturating_add(delivery.is_ack_eliciting.into());
        if delivery.may_delay_ack && sending.unacknowledged < PACKETS_PER_ACK {
            sending.flush_due.get_or_insert(self.now + ACK_DELAY);
            self.connections.update_timer(number);
        } else {
            self.connections.mark_dirty(number);
        }
        if delivery.is_initial {
            self.repeat_handshake_answer(number, delivery.route);
        }
        Some(purpose)
    }

    /// Passes on what QUIC has just found acknowledged or lost. Returns whether anything was lost.
    pub(super) fn process_acks(&mut self, number: ConnectionNumber) -> bool {
        let report = self.acks.take();
        let Some(connection) = self.connections.get_mut(number) else { return false };
        if let Some(newest) = report.newest() {
            connection.path.unacked_since = None;
            connection.path.rtt.sample(self.now, self.now - newest, self.link.up.queue_at(newest));
            report.acked.iter().for_each(|&(sent, bytes)| connection.sending.tails.on_ack(sent, bytes));
            self.link.on_acks(self.now, number, report, connection.rtt(), connection.is_relayed());
            let queued = (self.now - newest).saturating_sub(connection.rtt().min());
            connection.transfers.choke.acked(self.now, queued);
            self.online.on_ack(self.now, newest);
        }
        if report.all_acked {
            connection.sending.tails = UnackedTails::default();
        }
        connection.transfers.count(report.acked.iter().map(|(_, bytes)| bytes).sum(), report.lost_bytes);
        // A small retransmission gets parity, as there is no time to lose it again. After heavy loss we add nothing.
        connection.sending.with_parity |= !connection.purpose.can_be_late()
            && (1..=TAIL_PACKETS * QUIC_PACKET_BYTES).contains(&report.lost_bytes);
        report.lost_bytes > 0
    }
}
