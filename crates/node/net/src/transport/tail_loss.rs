//! Recovery from tail loss. QUIC takes two round trips or more to repair the loss of a message's last packets, since
//! no later acknowledgement shows the gap. Sending those packets again, unchanged, takes one.

use std::time::{Duration, Instant};

use crate::limits::QUIC_PACKET_BYTES;
use crate::quic::is_handshake;

/// How many of a burst's last packets are kept. Bursts of loss average three.
pub const TAIL_PACKETS: usize = 3;
const REPEATS_MAX: u8 = 2;
/// A newcomer's join waits on its first few packets to one node, whose downlink may be flooded. So it repeats those
/// more often: just less often than one overflow of a router's queue lasts.
const HASTY_REPEAT_EVERY: Duration = Duration::from_millis(300);
const HASTY_REPEATS_MAX: u8 = 12;
/// A join's whole time.
pub const HASTY_TIME: Duration = Duration::from_secs(10);

/// The ends of a connection's recent bursts, oldest first. They are at least a quarter of a round
/// trip apart, so there are few.
#[derive(Default)]
pub struct UnackedTails(Vec<BurstTail>);

struct BurstTail {
    sent: Instant,
    due: Instant,
    /// Of all that was sent at that instant.
    unacknowledged_bytes: usize,
    packets: Vec<Vec<u8>>,
    repeats_left: u8,
    is_hasty: bool,
}

impl UnackedTails {
    pub fn keep(&mut self, now: Instant, ack_timeout: Duration, burst: &[&[u8]], is_hasty: bool) {
        // This burst's acknowledgement will show any gap in one that left just before it. That doesn't hold for a
        // handshake's last packet, without which the peer can't read this burst at all.
        let superseded = self.0.pop_if(|tail| {
            now - tail.sent < ack_timeout / 4 && !tail.packets.iter().any(|packet| is_handshake(packet))
        });
        let earlier = superseded.filter(|tail| tail.sent == now).map_or(0, |tail| tail.unacknowledged_bytes);
        // Acknowledgements are matched by time, so those of a handshake's packet from this instant would pass for ours.
        let is_ambiguous = is_hasty && self.0.last().is_some_and(|tail| tail.sent == now);
        let earlier = if is_ambiguous { earlier.max(QUIC_PACKET_BYTES) } else { earlier };
        // A handshake's last packet is never acknowledged, but an acknowledgement of the rest shows that it arrived.
        let bytes = burst.iter().map(|packet| if is_handshake(packet) { 0 } else { packet.len() });
        let kept = burst
            .iter()
            .enumerate()
            .filter(|(index, packet)| index + TAIL_PACKETS >= burst.len() || is_handshake(packet));
        self.0.push(BurstTail {
            sent: now,
            due: now + period(ack_timeout, is_hasty),
            unacknowledged_bytes: earlier + bytes.sum::<usize>(),
            packets: kept.map(|(_, packet)| packet.to_vec()).collect(),
            repeats_left: if is_hasty { HASTY_REPEATS_MAX } else { REPEATS_MAX },
            is_hasty,
        });
    }

    /// Once anything later is acknowledged, QUIC can see for itself what is missing.
    pub fn on_ack(&mut self, sent: Instant, bytes: usize) {
        self.0.retain_mut(|tail| {
            if tail.sent == sent {
                tail.unacknowledged_bytes = tail.unacknowledged_bytes.saturating_sub(bytes);
            }
            tail.sent > sent || tail.sent == sent && tail.unacknowledged_bytes > 0
        });
    }

    pub fn due(&self) -> Option<Instant> {
        self.0.iter().map(|tail| tail.due).min()
    }

    pub fn take_overdue(&mut self, now: Instant, ack_timeout: Duration) -> Vec<Vec<u8>> {
        let mut overdue = Vec::new();
        for tail in self.0.iter_mut().filter(|tail| tail.due <= now) {
            (tail.due, tail.repeats_left) = (now + period(ack_timeout, tail.is_hasty), tail.repeats_left - 1);
            overdue.extend_from_slice(&tail.packets);
        }
        self.0.retain(|tail| tail.repeats_left > 0);
        overdue
    }
}

fn period(ack_timeout: Duration, is_hasty: bool) -> Duration {
    if is_hasty { ack_timeout.min(HASTY_REPEAT_EVERY) } else { ack_timeout }
}
