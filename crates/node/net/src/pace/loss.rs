//! A path's loss, and which messages that makes worth a packet of parity (journal/the-wire.md).

use crate::limits::QUIC_PACKET_BYTES;

/// A new connection is taken to have lost one of this many packets, which is usual between homes.
const PRIOR_PACKETS: f64 = 200.0;
/// The counts are halved when they reach this many packets.
const PACKETS_MAX: f64 = 2000.0;
/// A late message wastes about this many times its own bytes: its call's other half, and some of a backward call.
const LATE_COST: f64 = 3.2;

/// The sender never hears of what parity repairs, so only packets without it count as sent. Both counts are in packets.
pub struct LossRate {
    sent: f64,
    lost: f64,
}

impl Default for LossRate {
    fn default() -> Self {
        Self { sent: PRIOR_PACKETS, lost: 1.0 }
    }
}

impl LossRate {
    pub fn sent(&mut self, bytes: usize, has_parity: bool) {
        let packets = bytes as f64 / QUIC_PACKET_BYTES as f64;
        if has_parity {
            // Old losses fade, or a path whose every message got parity would never be measured again.
            self.lost *= 1.0 - packets / PACKETS_MAX;
        } else {
            self.sent += packets;
        }
        if self.sent > PACKETS_MAX {
            (self.sent, self.lost) = (self.sent / 2.0, self.lost / 2.0);
        }
    }

    pub fn lost(&mut self, bytes: usize) {
        self.lost = (self.lost + bytes as f64 / QUIC_PACKET_BYTES as f64).min(self.sent);
    }

    /// Whether a message of this many packets would, on average, waste more than one packet by being late.
    pub fn is_worth_parity(&self, packets: usize) -> bool {
        let chance_of_loss = packets as f64 * self.lost.max(1.0) / self.sent;
        chance_of_loss * LATE_COST * packets as f64 >= 1.0
    }
}
