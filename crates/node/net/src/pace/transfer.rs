use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scaled;

use super::LeakyBucket;
use super::choke::Choke;
use super::loss::LossRate;
use super::request_limit::RequestLimit;
use crate::limits::{INITIAL_RATE, PACING_GAIN, QUANTUM_BYTES, RATE_MIN};

/// Loss above this share means that a queue is overflowing. Random loss is only a few in a hundred.
pub(super) const OVERFLOW_LOSS: f64 = 0.08;
/// The factor by which a ceiling rises each second.
const RECOVERY: f64 = 1.04;
/// A grant that has not been used for this long says nothing of the peer's link now.
const GRANT_LIFETIME: Duration = Duration::from_secs(1);

/// The rate of long messages on one connection, in bytes a second: what the receiver grants, unless
/// something between us, such as a relay, has shown that it carries less.
pub struct TransferPacer {
    pub choke: Choke,
    pub request_limit: RequestLimit,
    pub loss: LossRate,
    grant: f64,
    last_sent: Option<Instant>,
    ceiling: f64,
    bucket: LeakyBucket,
    acked: usize,
    lost: usize,
    overflowed: bool,
}

impl TransferPacer {
    pub fn new(now: Instant) -> Self {
        let grant = scaled(INITIAL_RATE) * PACING_GAIN;
        Self {
            choke: Choke::new(now),
            request_limit: RequestLimit::default(),
            loss: LossRate::default(),
            grant,
            last_sent: None,
            ceiling: f64::INFINITY,
            bucket: LeakyBucket::new(now),
            acked: 0,
            lost: 0,
            overflowed: false,
        }
    }

    /// What was sent while the grant was awaited is charged again at the granted rate, so that it holds nothing up any longer.
    pub fn grant(&mut self, rate: f64) {
        let before = self.rate();
        self.grant = rate;
        if let Some(last) = self.last_sent.filter(|_| before <= scaled(RATE_MIN)) {
            let bytes = self.bucket.queue(last).as_secs_f64() * before;
            self.bucket = LeakyBucket::new(last);
            self.bucket.charge(last, bytes as usize, self.rate());
        }
    }

    /// Unless a transfer is under way, keeps to the lowest rate until the next grant. Many senders may begin at once.
    pub fn await_grant(&mut self, now: Instant) {
        if self.last_sent.is_none_or(|last| now - last > GRANT_LIFETIME) {
            self.grant = self.grant.min(scaled(RATE_MIN));
        }
    }

    pub fn rate(&self) -> f64 {
        self.grant.min(self.ceiling).max(scaled(RATE_MIN))
    }

    pub fn set_ceiling(&mut self, rate: f64) {
        (self.ceiling, self.overflowed) = (rate, false);
    }

    pub fn wait(&self, now: Instant, may_probe: bool) -> Duration {
        if may_probe { self.bucket.wait(now) } else { self.bucket.wait_without_probing(now) }
    }

    pub fn sent(&mut self, now: Instant, bytes: usize) {
        self.last_sent = Some(now);
        self.bucket.charge(now, bytes, self.rate());
    }

    pub fn count(&mut self, acked: usize, lost: usize) {
        self.request_limit.count(acked, lost);
        self.loss.lost(lost);
        self.acked += acked;
        self.lost += lost;
    }

    /// Call it once a second.
    pub fn tick(&mut self, is_ack_due: bool, is_uplink_clear: bool) {
        let (acked, lost) = (std::mem::take(&mut self.acked) as f64, std::mem::take(&mut self.lost) as f64);
        self.choke.tick(acked, lost, is_ack_due, is_uplink_clear);
        let overflowed =
            lost > OVERFLOW_LOSS * (acked + lost) && lost.min(acked) > QUANTUM_BYTES as f64 / 2.0;
        // One bad second may have been somebody else's burst.
        if std::mem::replace(&mut self.overflowed, overflowed) && overflowed {
            self.ceiling = acked * 0.85;
        } else {
            self.ceiling *= RECOVERY;
        }
    }
}
