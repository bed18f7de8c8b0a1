//! A limit on the pushes to a peer that loses most of them. What is over it is refused at the caller.
//!
//! The first bytes of a request keep to no grant. So many trainers together can send a shard's owner several times its
//! downlink, and it can't refuse what never reaches it. No push then arrives whole, and a newcomer's handshake is lost
//! among them. Each caller sees that loss for itself, and sends less until its requests get through.

use std::time::{Duration, Instant};

use super::time_for;
use crate::limits::{INITIAL_RATE, QUIC_PACKET_BYTES, RATE_MIN};

/// Shorter requests are never refused, so pulls go on.
pub const LONG_REQUEST_BYTES: usize = 3 * QUIC_PACKET_BYTES;
/// The limit in bytes a second after one lost request. A second takes it to the least.
const LIMIT_AT_FIRST: f64 = 2.0 * RATE_MIN;
/// At this, 300 callers fit 10 Mbps.
const LIMIT_MIN: f64 = RATE_MIN / 4.0;
/// However long a request was, the next may go about this long after it.
const GAP_MAX: Duration = Duration::from_secs(32);
/// A path may lose many packets with no flood. If no request has been lost for this long, any answer raises the limit.
const CALM_AFTER: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct RequestLimit {
    limit: Option<f64>,
    lost_at: Option<Instant>,
    /// All that the peer has acknowledged, and all that was found lost.
    delivery: Delivery,
    /// When the last long request was admitted, its size, and the random factor on the gap that follows it.
    last: Option<(Instant, usize, f64)>,
}

#[derive(Clone, Copy, Default)]
pub struct Delivery {
    acked: u64,
    lost: u64,
}

impl RequestLimit {
    pub fn count(&mut self, acked: usize, lost: usize) {
        self.delivery.acked += acked as u64;
        self.delivery.lost += lost as u64;
    }

    /// `None` if a long request may not go now. `draw` is uniform from 0 to 1, so that callers don't return in waves.
    pub fn admit(&mut self, now: Instant, bytes: usize, draw: f64) -> Option<Delivery> {
        if let Some(((last, bytes, factor), limit)) = self.last.zip(self.limit)
            && now < last + time_for(bytes, limit).min(GAP_MAX).mul_f64(factor)
        {
            return None;
        }
        self.last = Some((now, bytes, 0.5 + draw));
        Some(self.delivery)
    }

    /// A request's time has run out. If it arrived with little loss, it was the peer's processor or uplink that was slow.
    pub fn timed_out(&mut self, now: Instant, bytes: usize, admitted: Delivery) {
        let (acked, lost) = self.since(admitted);
        if acked < (8 * lost).max(bytes as u64) {
            (self.limit, self.lost_at) = (Some(self.limit.map_or(LIMIT_AT_FIRST, |_| LIMIT_MIN)), Some(now));
        }
    }

    /// One that needed few retransmissions shows that there is room. If callers slowed down only once their requests were
    /// lost altogether, they would keep the link so full that a newcomer's packets are lost too.
    pub fn answered(&mut self, now: Instant, admitted: Delivery) {
        let (acked, lost) = self.since(admitted);
        if acked > 32 * lost || self.lost_at.is_none_or(|then| now > then + CALM_AFTER) {
            self.limit = self.limit.map(|limit| 1.5 * limit).filter(|&limit| limit < INITIAL_RATE / 4.0);
        } else if acked < 16 * lost {
            self.limit = self.limit.map(|limit| (limit / 2.0).max(LIMIT_MIN));
        }
    }

    fn since(&self, earlier: Delivery) -> (u64, u64) {
        (self.delivery.acked - earlier.acked, self.delivery.lost - earlier.lost)
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn lost_requests_are_spaced_out_until_some_get_through_and_slow_answers_change_nothing() {
    let (mut limit, start, bytes) = (RequestLimit::default(), Instant::now(), 64_000);
    let admit = |limit: &mut RequestLimit, at_s| limit.admit(start + Duration::from_secs(at_s), bytes, 0.5);
    let arrived = admit(&mut limit, 0).unwrap();
    limit.count(bytes, 0);
    limit.timed_out(start, bytes, arrived);
    let lost = [(); 2].map(|()| admit(&mut limit, 0).unwrap());
    lost.into_iter().for_each(|admitted| limit.timed_out(start, bytes, admitted));
    assert!(admit(&mut limit, 15).is_none());
    for at_s in [16, 27, 35, 40, 44, 47, 49, 50, 51, 52, 53] {
        let admitted = admit(&mut limit, at_s).unwrap();
        limit.count(bytes, 0);
        limit.answered(start, admitted);
    }
    assert!(admit(&mut limit, 53).is_some());
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn a_request_that_gets_through_with_many_retransmissions_lowers_the_limit() {
    let (mut limit, start, bytes) = (RequestLimit::default(), Instant::now(), 64_000);
    let admit = |limit: &mut RequestLimit, at_s| limit.admit(start + Duration::from_secs(at_s), bytes, 0.5);
    let lost = admit(&mut limit, 0).unwrap();
    limit.timed_out(start, bytes, lost);
    let lossy = admit(&mut limit, 2).unwrap();
    limit.count(bytes, bytes / 10);
    limit.answered(start, lossy);
    assert!(admit(&mut limit, 5).is_none() && admit(&mut limit, 6).is_some());
}
