//! A limit on everything that is sent to a peer that loses most of it, retransmissions included.
//!
//! Retransmissions are otherwise paced only by the uplink, and go before any new data. So a few such peers would take
//! the whole link, and make it seem as slow as they are.

use std::time::{Duration, Instant};

use super::LeakyBucket;
use super::affected::LATELY;
use super::transfer::OVERFLOW_LOSS;
use super::uplink::STANDING_QUEUE;
use crate::limits::{QUANTUM_BYTES, QUEUE_PROBING, QUIC_PACKET_BYTES, RATE_MIN};

/// Three packets a second.
const CHOKED_RATE_MIN: f64 = RATE_MIN / 4.0;
/// The limit doubles in each second without an overflow, and is lifted after this many in a row.
const SECONDS_TO_LIFT: u32 = 6;

pub struct Choke {
    /// In bytes a second.
    limit: Option<f64>,
    bucket: LeakyBucket,
    /// A peer that has had a long reply can be choked at any time, and any other only while the uplink is seen to be clear.
    /// Otherwise choking would hide a slow uplink, which the node's own traffic must reveal. So this is cleared once all
    /// replies have arrived and the losses have ended.
    pub has_had_long_reply: bool,
    lost_most: bool,
    good_seconds: u32,
    /// When an acknowledgement last showed a standing queue.
    late_at: Option<Instant>,
    /// An acknowledgement in this second showed none.
    was_prompt: bool,
    prompt_at: Option<Instant>,
    seconds_without_loss: u32,
}

/// What the connections say of a full uplink. Choked peers alone prove nothing of it, since anyone can lose packets.
#[derive(Clone, Copy, Default)]
pub struct Witnesses {
    pub some_are_choked: bool,
    pub others_were_late: bool,
    /// So were the packets to a peer that this node chose to dial, and that has not merely come to lose them.
    pub dialled_were_late: bool,
    /// Some packet has lately met no queue.
    pub some_were_prompt: bool,
    /// Some peer's packets have lately all arrived, and met none.
    pub some_were_spared: bool,
    /// Only one member's packets were late or lost, and it has had long replies. Nothing tells its link from ours.
    pub is_one_caller: bool,
}

impl Choke {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: None,
            bucket: LeakyBucket::new(now),
            has_had_long_reply: false,
            lost_most: false,
            good_seconds: 0,
            late_at: None,
            was_prompt: false,
            prompt_at: None,
            seconds_without_loss: u32::MAX,
        }
    }

    pub fn is_on(&self) -> bool {
        self.limit.is_some()
    }

    pub fn acked(&mut self, now: Instant, queued: Duration) {
        if queued > STANDING_QUEUE {
            self.late_at = Some(now);
        } else {
            (self.was_prompt, self.prompt_at) = (true, Some(now));
        }
    }

    /// Whether this peer's packets have just shown that what others lose is not lost in our own link.
    pub fn shows_clear_uplink(&self, now: Instant) -> bool {
        self.was_prompt && !self.has_suffered(now)
    }

    pub fn testify(&self, now: Instant, witnesses: &mut Witnesses) {
        let was_prompt = self.prompt_at.is_some_and(|then| now < then + LATELY);
        witnesses.some_were_prompt |= was_prompt;
        witnesses.some_were_spared |= was_prompt && !self.has_suffered(now);
        witnesses.some_are_choked |= self.is_on();
        witnesses.others_were_late |= !self.is_on() && self.was_late(now);
    }

    pub fn has_suffered(&self, now: Instant) -> bool {
        self.was_late(now) || u64::from(self.seconds_without_loss) < LATELY.as_secs()
    }

    /// Whether this peer has lately had no queue and no loss, and has answered promptly within the last second.
    ///
    /// A node pings idle peers when this is true of none. [`Witnesses::some_were_spared`] looks back three times as far, so the
    /// answers can arrive before that turns false too.
    pub fn was_just_spared(&self, now: Instant) -> bool {
        self.prompt_at.is_some_and(|then| now < then + LATELY / 3) && !self.has_suffered(now)
    }

    pub fn was_late(&self, now: Instant) -> bool {
        self.late_at.is_some_and(|then| now < then + LATELY)
    }

    pub fn sent(&mut self, now: Instant, bytes: usize) {
        if let Some(limit) = self.limit {
            self.bucket.charge(now, bytes, limit);
        }
    }

    /// How long until QUIC may send another packet.
    pub fn packet_wait(&self, now: Instant) -> Duration {
        self.bucket.queue(now).saturating_sub(QUEUE_PROBING)
    }

    /// How long until QUIC may be given more. It is longer, so that what QUIC has already goes first.
    pub fn data_wait(&self, now: Instant) -> Duration {
        self.bucket.wait_without_probing(now)
    }

    /// Call it once a second, with that second's bytes, and whether any packet is waiting to be acknowledged.
    pub fn tick(&mut self, acked: f64, lost: f64, is_ack_due: bool, is_uplink_clear: bool) {
        self.was_prompt = false;
        self.seconds_without_loss = if lost > 0.0 { 0 } else { self.seconds_without_loss.saturating_add(1) };
        self.has_had_long_reply &= is_ack_due || self.is_on() || self.seconds_without_loss < SECONDS_TO_LIFT;
        // An outage shows as one bad second, when it ends. A second without news says nothing, and nor does one
        // in which only a ping got through.
        let has_news = lost > 0.0 || acked > QUIC_PACKET_BYTES as f64 / 2.0;
        let lost_most = lost > acked.max(QUANTUM_BYTES as f64 / 2.0);
        let did_so_again = has_news && std::mem::replace(&mut self.lost_most, lost_most) && lost_most;
        if did_so_again && (self.has_had_long_reply || is_uplink_clear)
            || self.is_on() && lost > OVERFLOW_LOSS * (acked + lost)
        {
            (self.limit, self.good_seconds) = (Some((acked * 0.85).max(CHOKED_RATE_MIN)), 0);
        } else if let Some(limit) = self.limit.filter(|_| has_news || !is_ack_due) {
            self.good_seconds += 1;
            self.limit = (self.good_seconds < SECONDS_TO_LIFT).then_some(limit * 2.0);
        }
    }
}
