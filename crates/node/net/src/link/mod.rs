//! The node's socket and its pacer. Every byte in or out passes here, and is counted.

mod batch;
mod bridges;
mod flows;
mod tally;
mod written;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_world::{Meter, Socket};

pub use flows::Flows;

use crate::Purpose;
use crate::handles::ConnectionNumber;
use crate::limits::{PATH_MTU, header_bytes};
use crate::pace::{
    BackOff, Downlink, LinkLoad, Rtt, StandingQueue, Uplink, Utilisation, Witnesses, with_parity,
};
use crate::quic::AckReport;
use crate::wire::envelope::{Packet, PacketCodec, Route, id_prefix};
use crate::wire::halves::Halves;
use crate::wire::parity::RecentPackets;
use batch::Batch;
use bridges::Bridges;
use flows::FlowTable;
use tally::Tally;
use written::WrittenTo;

/// The share of each direction that a node keeps to while it backs off (journal/backing-off.md).
const BACKED_OFF_SHARE: f64 = 0.25;
/// Pings and acknowledgements are no longer than this.
const SHORT_PACKET_BYTES: usize = 128;

/// The one of our two relays that takes packets for `to`. Each has about half of the addresses.
fn relay_for<'a>(to: SocketAddr, relays: impl Iterator<Item = &'a SocketAddr> + Clone) -> Option<SocketAddr> {
    let last_byte = match to {
        SocketAddr::V4(to) => to.ip().octets()[3],
        SocketAddr::V6(to) => to.ip().octets()[15],
    };
    relays.cycle().nth(usize::from(last_byte % 2)).copied()
}

pub struct Link {
    pub up: Uplink,
    pub down: Downlink,
    pub up_used: Utilisation,
    pub down_used: Utilisation,
    pub flows: FlowTable,
    pub bridges: Bridges,
    pub halves: Halves,
    pub written_to: WrittenTo,
    pub recent_packets: RecentPackets,
    pub tally: Tally,
    /// What has been sent or received through relays since the last tick.
    pub relayed_bytes: usize,
    back_off: BackOff,
    standing_queue: StandingQueue,
    envelope: PacketCodec,
    socket: Arc<dyn Socket>,
    batch: Batch,
    /// Bytes by purpose, since they were last reported.
    sent: [u64; Purpose::ALL.len()],
    received: [u64; Purpose::ALL.len()],
    /// The packet that is being sent, and room to wrap it.
    packet: Vec<u8>,
    scratch: Vec<u8>,
}

/// Packets.
impl Link {
    pub fn new(socket: Arc<dyn Socket>, secret: &[u8; 32], now: Instant) -> Self {
        Self {
            up: Uplink::new(now),
            down: Downlink::new(now),
            up_used: Utilisation::default(),
            down_used: Utilisation::default(),
            flows: FlowTable::default(),
            bridges: Bridges::default(),
            halves: Halves::default(),
            written_to: WrittenTo::new(now),
            recent_packets: RecentPackets::default(),
            tally: Tally::default(),
            relayed_bytes: 0,
            back_off: BackOff::default(),
            standing_queue: StandingQueue::default(),
            envelope: PacketCodec::new(secret),
            socket,
            batch: Batch::default(),
            sent: Default::default(),
            received: Default::default(),
            packet: Vec::new(),
            scratch: Vec::new(),
        }
    }

    /// See [`Socket::routed_addrs`].
    pub fn routed_addresses(&self) -> [Option<SocketAddr>; 2] {
        self.socket.routed_addrs()
    }

    /// See [`Socket::doubt_source`].
    pub fn doubt_source(&self, route: Route) {
        self.socket.doubt_source(route.next_hop());
    }

    pub fn envelope(&self) -> &PacketCodec {
        &self.envelope
    }

    pub fn send(&mut self, now: Instant, route: Route, packet: Packet<'_>, purpose: Purpose) {
        self.packet.clear();
        self.envelope.write(packet, &mut self.packet);
        let mut to = match route {
            Route::Direct(to) => to,
            Route::Relayed(path) => {
                self.relayed_bytes += self.packet.len();
                self.wrap_for_relay(path.remote);
                path.relay
            }
        };
        if self.bridges.is_needed_for(to)
            && let Some(bridge) = relay_for(to, self.bridges.addresses.iter())
        {
            // An answer to this copy would show that we have IPv4 after all.
            if self.packet.len() <= SHORT_PACKET_BYTES && self.flows.admit(now, to) {
                self.transmit(now, to, purpose);
            }
            self.wrap_for_relay(std::mem::replace(&mut to, bridge));
        }
        if !self.flows.admit(now, to) {
            let Some(relay) =
                relay_for(to, self.flows.relays()).filter(|relay| self.flows.admit(now, *relay))
            else {
                return;
            };
            self.wrap_for_relay(std::mem::replace(&mut to, relay));
        }
        self.transmit(now, to, purpose);
    }

    /// Gives the socket the packet that is being sent.
    fn transmit(&mut self, now: Instant, to: SocketAddr, purpose: Purpose) {
        self.written_to.note(to.ip());
        if self.packet.len() + header_bytes(to) <= PATH_MTU {
            self.batch.push(&*self.socket, to, &self.packet);
            return self.count_sent(now, to, purpose);
        }
        let whole = std::mem::take(&mut self.packet);
        for half in self.halves.split(&whole) {
            self.packet.clear();
            self.envelope.write(Packet::Half(half), &mut self.packet);
            self.batch.push(&*self.socket, to, &self.packet);
            self.count_sent(now, to, purpose);
        }
    }

    /// What is sent from now on may wait for [`Self::end_batch`].
    pub fn begin_batch(&mut self) {
        self.batch.is_open = true;
    }

    pub fn end_batch(&mut self) {
        self.batch.close(&*self.socket);
    }

    /// Wraps the packet that is being sent, so that a relay will pass it on to `to`.
    fn wrap_for_relay(&mut self, to: SocketAddr) {
        self.scratch.clear();
        self.envelope.write(Packet::Forward { to, inner: &self.packet }, &mut self.scratch);
        std::mem::swap(&mut self.packet, &mut self.scratch);
    }

    /// Asks `helper` to pass `packet` on, if it is connected to `peer`.
    pub fn send_introduction(&mut self, now: Instant, helper: SocketAddr, peer: PeerId, packet: Packet<'_>) {
        let mut inner = Vec::new();
        self.envelope.write(packet, &mut inner);
        self.send(
            now,
            Route::Direct(helper),
            Packet::Introduce { peer: id_prefix(peer), inner: &inner },
            Purpose::Relay,
        );
    }

    pub fn send_dial_back(&mut self, now: Instant, to: SocketAddr, nonce: [u8; 8]) {
        // It leaves from another port, so it is a flow of its own.
        if !self.flows.admit(now, SocketAddr::new(to.ip(), 0)) {
            return;
        }
        self.packet.clear();
        self.envelope.write(Packet::DialBack(nonce), &mut self.packet);
        self.socket.send_aside(to, &self.packet);
        self.count_sent(now, to, Purpose::Relay);
    }

    fn count_sent(&mut self, now: Instant, to: SocketAddr, purpose: Purpose) {
        let bytes = self.packet.len() + header_bytes(to);
        self.up.sent(now, bytes);
        self.up_used.count(bytes);
        self.sent[purpose as usize] += bytes as u64;
    }

    pub fn count_received(&mut self, now: Instant, from: SocketAddr, payload_bytes: usize, purpose: Purpose) {
        let bytes = payload_bytes + header_bytes(from);
        self.bridges.note_packet(now, from);
        self.down.arrived(now, bytes);
        self.down_used.count(bytes);
        self.received[purpose as usize] += bytes as u64;
    }
}

/// Rates.
impl Link {
    /// Feeds one connection's acknowledgements to the estimators. A delay above its minimum RTT is taken for queueing.
    pub fn on_acks(
        &mut self,
        now: Instant,
        connection: ConnectionNumber,
        report: &AckReport,
        rtt: &Rtt,
        is_relayed: bool,
    ) {
        let Some(newest) = report.newest() else { return };
        for &(sent, bytes) in &report.acked {
            self.up.acked(now, sent, bytes, rtt, connection, is_relayed);
        }
        self.down.acked(now, connection, (now - newest).saturating_sub(rtt.min()));
        self.standing_queue.acked(now, connection, now - newest - rtt.base());
        self.up.note_connection(now, connection, report.lost_bytes > 0);
    }

    /// Call it once a second. Returns whether the uplink's own queue has lately been full.
    pub fn tick(&mut self, now: Instant, lag: Duration, witnesses: Witnesses, meter: &Meter) -> bool {
        let was_uplink_full = self.up.tick(now, witnesses);
        self.down.tick(now);
        let own_bytes = [self.sent, self.received].map(|totals| totals.iter().sum());
        self.standing_queue.tick(now, own_bytes, [self.up.rate(), self.down.rate()], lag);
        self.update_share();
        self.up_used.tick();
        self.down_used.tick();
        self.report(meter);
        self.flows.expire(now);
        self.written_to.expire(now);
        was_uplink_full
    }

    pub fn set_back_off(&mut self, back_off: BackOff) {
        self.back_off = back_off;
        self.update_share();
    }

    pub fn is_backing_off(&self) -> bool {
        match self.back_off {
            BackOff::Never => false,
            BackOff::OnDelay => self.standing_queue.is_standing(),
            BackOff::Always => true,
        }
    }

    /// While it backs off, the rest of the node sees only a slower link, and adapts to that as to any other.
    fn update_share(&mut self) {
        let share = if self.is_backing_off() { BACKED_OFF_SHARE } else { 1.0 };
        self.up.set_share(share);
        self.down.set_share(share);
    }

    /// Leaves one of the calls of this node's own training out of [`Self::used_share`].
    pub fn count_own_call(&mut self, request_bytes: usize, reply_bytes: usize) {
        self.up_used.count_as_own(with_parity(request_bytes));
        self.down_used.count_as_own(with_parity(reply_bytes));
    }

    pub fn loads(&self) -> [LinkLoad; 2] {
        [self.up_used.load(self.up.rate()), self.down_used.load(self.down.rate())]
    }

    /// The utilisation of the fuller direction.
    pub fn used_share(&self) -> f64 {
        self.up_used.share_of(self.up.rate()).max(self.down_used.share_of(self.down.rate()))
    }

    pub fn report(&mut self, meter: &Meter) {
        meter.set("uplink_bytes_per_s", self.up.rate());
        meter.set("downlink_bytes_per_s", self.down.rate());
        meter.set("link_used", self.used_share());
        self.tally.report(meter);
        if self.is_backing_off() {
            meter.count("backed_off_s", "", 1);
        }
        for (name, totals) in [("bytes_sent", &mut self.sent), ("bytes_received", &mut self.received)] {
            for (purpose, bytes) in Purpose::ALL.into_iter().zip(std::mem::take(totals)) {
                if bytes > 0 {
                    meter.count(name, purpose.name(), bytes);
                }
            }
        }
    }
}
