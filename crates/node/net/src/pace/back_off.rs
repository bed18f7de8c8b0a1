//! When to leave the link to others' traffic (journal/backing-off.md).
//!
//! As in LEDBAT (RFC 6817), the sign is a standing queue. A peer's queue delays only that peer's acknowledgements,
//! so a queue that delays nearly all of them is on our link. That link is then full, and if we don't fill it,
//! somebody else does.

use std::time::{Duration, Instant};

use super::affected::AffectedConnections;
use crate::handles::ConnectionNumber;

/// An acknowledgement is late if it has queued for longer than delayed acknowledgements and jitter can explain.
const LATE: Duration = Duration::from_millis(60);
/// Fewer acknowledgements than this in a second prove nothing.
const ACKS_MIN: u32 = 8;
/// The share of acknowledgements that must be late to begin backing off, and to go on. In a busy swarm, others' queues
/// delay two thirds of them all the time.
const LATE_SHARE_TO_BEGIN: f64 = 0.95;
const LATE_SHARE_TO_GO_ON: f64 = 0.9;
/// If our own traffic takes this share of a direction's rate, the queue may be ours.
const OWN_SHARE_MAX: f64 = 0.95;
/// How many seconds in a row the queue must stand.
const SECONDS_TO_BEGIN: u32 = 3;
/// How long backing off goes on after the queue has gone. TCP mostly takes less to fill it again after a loss.
const HOLD: Duration = Duration::from_secs(5);
/// It goes on beyond that while the queue is coming back: this share is late, and it has risen by so much in two seconds.
const LATE_SHARE_RETURNING: f64 = 0.5;
const RISE_MIN: f64 = 0.03;

/// Whether a node keeps to a small share of its link, so that others' traffic comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BackOff {
    #[default]
    Never,
    /// While a queue stands in the link.
    OnDelay,
    Always,
}

#[derive(Default)]
pub struct StandingQueue {
    /// Since the last tick.
    acks: u32,
    late_acks: u32,
    late: AffectedConnections,
    /// In the last second, and the one before.
    late_shares: [f64; 2],
    seconds: u32,
    /// The link's rates before the queue appeared. They soon fall to what others' traffic leaves.
    rates: [f64; 2],
    until: Option<Instant>,
}

impl StandingQueue {
    pub fn acked(&mut self, now: Instant, connection: ConnectionNumber, queued: Duration) {
        self.acks += 1;
        if queued > LATE {
            self.late_acks += 1;
            self.late.note(now, connection);
        }
    }

    /// Call it once a second, with that second's bytes and the link's rates, up and down. `lag` is how long packets
    /// have waited to be read, which makes them late too.
    pub fn tick(&mut self, now: Instant, own_bytes: [u64; 2], rates: [f64; 2], lag: Duration) {
        let (acks, late_acks) = (std::mem::take(&mut self.acks), std::mem::take(&mut self.late_acks));
        let is_evidence = acks >= ACKS_MIN && lag < LATE / 2 && self.late.were_several(now);
        let late_share = if is_evidence { f64::from(late_acks) / f64::from(acks) } else { 0.0 };
        if self.seconds == 0 {
            self.rates = rates;
        }
        let is_ours =
            own_bytes.into_iter().zip(self.rates).any(|(own, rate)| own as f64 > rate * OWN_SHARE_MAX);
        self.seconds = if late_share >= LATE_SHARE_TO_BEGIN && !is_ours { self.seconds + 1 } else { 0 };
        if self.seconds >= SECONDS_TO_BEGIN || self.is_standing() && late_share >= LATE_SHARE_TO_GO_ON {
            self.until = Some(now + HOLD);
        }
        // Only now, so that the last second of the hold counts too.
        let [last, before] = self.late_shares;
        self.late_shares = [late_share, last];
        let rise = late_share - last.min(before);
        let is_returning = late_share >= LATE_SHARE_RETURNING && rise >= RISE_MIN;
        self.until.take_if(|until| *until <= now && !is_returning);
    }

    pub fn is_standing(&self) -> bool {
        self.until.is_some()
    }
}
