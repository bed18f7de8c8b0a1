//! Learns the downlink's rate from how fast packets arrive, and shares it out: replies reserve room
//! before their requests leave, and long transfers are granted what is left.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::affected::AffectedConnections;
use super::estimate::RateEstimate;
use super::reservations::Reservations;
use crate::handles::ConnectionNumber;
use crate::limits::{PACING_GAIN, TRANSFER_SHARE};

/// The share of the downlink that replies may reserve follows AIMD. Each second in which they flood the link multiplies
/// it by the first of these, and any other second adds the second.
const RESERVABLE_DECREASE: f64 = 0.8;
const RESERVABLE_INCREASE: f64 = 0.04;
const RESERVABLE_MIN: f64 = 0.4;
/// Replies that keep to the estimate never show that the link is faster. So, as in BBR's startup, they may reserve this
/// many times their share for as long as the estimate is rising and nothing queues.
const STARTUP_GAIN: f64 = 1.3;
/// The estimate is rising if it has grown by this factor in one of the last so many seconds.
const STARTUP_GROWTH: f64 = 1.02;
const STARTUP_SECONDS: u32 = 2;
/// Something queues if this share of acknowledgements is late.
const STARTUP_LATE_SHARE_MAX: f64 = 0.25;
/// Peers' requests are negligible below this share of the link. It is more than the DHT asks of a node, and less than
/// one full-size call a second.
const REQUESTS_SHARE_NEGLIGIBLE: f64 = 0.02;
/// A header can claim any size. So requests reserve no more than this many seconds of the link beyond what has really
/// come of them, and each second this share of the link is written off, for those that were given up.
const UNARRIVED_SECONDS_MAX: f64 = 4.0;
const UNARRIVED_SHARE_FORGIVEN: f64 = 0.03;
/// Calls come in bursts, so grants leave them this much more than they have just taken.
const CALLS_HEADROOM: f64 = 1.25;
/// A lower grant takes a round trip to act, which is too late for the next burst. So between bursts, grants leave calls
/// this many times their mean rate (journal/the-wire.md). What is steady and can be late, as the trunk's exchange, counts once.
const CALLS_MEAN_HEADROOM: f64 = 2.0;
/// A node whose calls take less of its link than this is taken to be in a swarm that isn't training.
const CALLS_SHARE_NEGLIGIBLE: f64 = 0.1;
/// The weights of the newest second in the moving averages. That of all calls has to span several rounds.
const REQUESTS_EWMA_WEIGHT: f64 = 0.25;
const CALLS_EWMA_WEIGHT: f64 = 0.125;

const SLOT: Duration = Duration::from_millis(32);
const SLOTS: usize = 16;
/// A rate is measured over at least this long.
const WINDOW_MIN: Duration = Duration::from_millis(128);
/// Added to every window, for jitter.
const MARGIN: Duration = Duration::from_millis(16);
/// Acknowledgements that are all this late have stood in a queue, perhaps ours.
const CONGESTED: Duration = Duration::from_millis(100);
/// The link counts as full once this share of about the last 16 acknowledgements were late.
const LATE_SHARE_FULL: f64 = 0.75;
const LATE_EWMA_WEIGHT: f64 = 1.0 / 16.0;
/// Whoever gives way to a full link would otherwise fill it again at once.
const FULL_REMEMBERED_FOR: Duration = Duration::from_secs(5);

pub struct Downlink {
    estimate: RateEstimate,
    /// The share of the estimate that the node may use.
    share: f64,
    /// The share of the rate that replies may reserve. What a flooded link drops is retransmitted without a
    /// reservation, so at the full rate a flood would never end.
    reservable: f64,
    /// The estimate at the last tick, and for how many more ticks it counts as rising.
    last_estimate: f64,
    rising_ticks: u32,
    reservations: Reservations,
    /// What requests have reserved, less what has come of them.
    unarrived_bytes: usize,
    /// When the last request that is being held back will leave.
    held_until: Instant,
    /// Bytes that arrived, newest slot first: in all, and as part of granted transfers.
    arrived: [usize; SLOTS],
    granted: [usize; SLOTS],
    slot_ends: Instant,
    /// When the socket was lately found empty, a slot or more apart, and the bytes that had been read by then. What has
    /// been read since must have arrived since, however long it then waited for the processor.
    emptied: VecDeque<(Instant, u64)>,
    read_bytes: u64,
    second: Second,
    /// Moving averages in bytes a second: of peers' requests, of all that keeps to no grant, and of what of that can be late.
    requests_rate: f64,
    calls_rate: f64,
    patient_rate: f64,
    acknowledging: AffectedConnections,
    late: AffectedConnections,
    /// A moving average, over acknowledgements, and when it was last high.
    late_share: f64,
    full_at: Option<Instant>,
}

/// What has happened since the last tick.
#[derive(Default)]
struct Second {
    bytes: usize,
    granted_bytes: usize,
    patient_bytes: usize,
    /// The bytes of peers' requests.
    request_bytes: usize,
    /// The same, by what has come and not by what their headers claim.
    arrived_request_bytes: usize,
    best_rate: f64,
    /// A request was held back.
    held: bool,
    granting: bool,
    acks: u32,
    late_acks: u32,
}

impl Downlink {
    pub fn new(now: Instant) -> Self {
        Self {
            estimate: RateEstimate::default(),
            share: 1.0,
            reservable: 1.0,
            last_estimate: RateEstimate::default().rate(),
            rising_ticks: 0,
            reservations: Reservations::new(now),
            unarrived_bytes: 0,
            held_until: now,
            arrived: [0; SLOTS],
            granted: [0; SLOTS],
            slot_ends: now + SLOT,
            emptied: VecDeque::new(),
            read_bytes: 0,
            second: Second::default(),
            requests_rate: 0.0,
            calls_rate: 0.0,
            patient_rate: 0.0,
            acknowledging: AffectedConnections::default(),
            late: AffectedConnections::default(),
            late_share: 0.0,
            full_at: None,
        }
    }

    pub fn rate(&self) -> f64 {
        self.estimate.rate() * PACING_GAIN * self.share
    }

    pub fn set_share(&mut self, share: f64) {
        self.share = share;
    }

    pub fn set_floor(&mut self, rate: f64) {
        self.estimate.set_floor(rate);
    }

    pub fn arrived(&mut self, now: Instant, bytes: usize) {
        self.advance(now);
        self.arrived[0] += bytes;
        self.second.bytes += bytes;
        self.read_bytes += bytes as u64;
    }

    /// The last packet that has arrived has just been read.
    pub fn emptied(&mut self, now: Instant) {
        if self.emptied.back().is_some_and(|&(last, _)| now < last + SLOT) {
            return;
        }
        for &(then, read_then) in &self.emptied {
            let rate =
                (self.read_bytes - read_then) as f64 / ((now - then).max(WINDOW_MIN) + MARGIN).as_secs_f64();
            self.estimate.sample(rate);
            self.second.best_rate = self.second.best_rate.max(rate);
        }
        if self.emptied.len() == SLOTS {
            self.emptied.pop_front();
        }
        self.emptied.push_back((now, self.read_bytes));
    }

    /// Says that `bytes` of what just arrived were sent at a granted rate.
    pub fn count_granted(&mut self, bytes: usize) {
        self.granted[0] += bytes;
        self.second.granted_bytes += bytes;
    }

    /// Says that `bytes` of what just arrived keep to no grant, but can be late.
    pub fn count_patient(&mut self, bytes: usize) {
        self.second.patient_bytes += bytes;
    }

    pub fn acked(&mut self, now: Instant, connection: ConnectionNumber, queued: Duration) {
        self.second.acks += 1;
        self.acknowledging.note(now, connection);
        if queued > CONGESTED {
            self.second.late_acks += 1;
            self.late.note(now, connection);
        }
        self.late_share += LATE_EWMA_WEIGHT * (f64::from(u8::from(queued > CONGESTED)) - self.late_share);
        // The next tick would be too late, as replies have reserved a round trip ahead.
        if self.late_share > STARTUP_LATE_SHARE_MAX {
            self.rising_ticks = 0;
        }
        if self.late_share > LATE_SHARE_FULL && self.late.were_several(now) {
            self.full_at = Some(now);
        }
    }

    /// It tells within a round trip, long before the estimate does.
    pub fn was_full(&self, now: Instant) -> bool {
        self.full_at.is_some_and(|then| now < then + FULL_REMEMBERED_FOR)
    }

    /// About how long a request would have to wait for its reply to find room.
    pub fn wait(&self, now: Instant) -> Duration {
        self.held_until.saturating_duration_since(now)
    }

    /// Reserves room for a reply that is a round trip away, and returns how long to hold its request back.
    /// Reserves nothing if that is longer than `delay_max`.
    pub fn reserve_reply(
        &mut self,
        now: Instant,
        rtt: Duration,
        bytes: usize,
        delay_max: Duration,
    ) -> Option<Duration> {
        // The requests that will arrive together with this reply have reserved nothing yet.
        let rate =
            self.rate() * (1.0 - self.requests_rate / self.rate()).clamp(RESERVABLE_MIN, self.reservable);
        let rate = if self.rising_ticks > 0 { rate * STARTUP_GAIN } else { rate };
        let delay = self.reservations.delay(now, now + rtt, bytes, rate);
        self.second.held |= !delay.is_zero();
        (delay <= delay_max).then(|| {
            self.reservations.reserve(now, now + rtt + delay, bytes, rate);
            self.held_until = self.held_until.max(now + delay);
            delay
        })
    }

    /// A request has begun to arrive.
    pub fn reserve_request(&mut self, now: Instant, bytes: usize) {
        let room = ((self.rate() * UNARRIVED_SECONDS_MAX) as usize).saturating_sub(self.unarrived_bytes);
        self.second.request_bytes += bytes;
        self.unarrived_bytes += bytes.min(room);
        self.reservations.reserve(now, now, bytes.min(room), self.rate());
    }

    /// Says that so much of what requests reserved has come.
    pub fn count_reserved(&mut self, bytes: usize) {
        self.second.arrived_request_bytes += bytes;
        self.unarrived_bytes = self.unarrived_bytes.saturating_sub(bytes);
    }

    /// The rate to grant each of `senders`, in bytes a second.
    pub fn grant(&mut self, now: Instant, senders: usize) -> f64 {
        self.advance(now);
        self.second.granting = true;
        let others = self.arrived.iter().sum::<usize>().saturating_sub(self.granted.iter().sum());
        let others_rate = others as f64 / (SLOT * SLOTS as u32).as_secs_f64();
        let pressed_rate = (self.calls_rate - self.patient_rate).max(0.0);
        let for_bursts = self.calls_rate + (CALLS_MEAN_HEADROOM - 1.0) * pressed_rate;
        let left = self.rate()
            - f64::max(CALLS_HEADROOM * others_rate, if self.has_calls() { for_bursts } else { 0.0 });
        left.max(self.rate() * TRANSFER_SHARE) / senders.max(1) as f64
    }

    pub fn has_calls(&self) -> bool {
        self.calls_rate > self.rate() * CALLS_SHARE_NEGLIGIBLE
    }

    /// Call it once a second. A full link shows as a steady rate with a standing queue.
    pub fn tick(&mut self, now: Instant) {
        let Second {
            bytes,
            granted_bytes,
            patient_bytes,
            request_bytes,
            arrived_request_bytes,
            best_rate,
            held,
            granting,
            acks,
            late_acks,
        } = std::mem::take(&mut self.second);
        self.unarrived_bytes =
            self.unarrived_bytes.saturating_sub((self.rate() * UNARRIVED_SHARE_FORGIVEN) as usize);
        self.requests_rate += REQUESTS_EWMA_WEIGHT * (arrived_request_bytes as f64 - self.requests_rate);
        self.calls_rate += CALLS_EWMA_WEIGHT * (bytes.saturating_sub(granted_bytes) as f64 - self.calls_rate);
        self.patient_rate += CALLS_EWMA_WEIGHT * (patient_bytes as f64 - self.patient_rate);
        let has_grown = self.estimate.rate() > self.last_estimate * STARTUP_GROWTH;
        self.last_estimate = self.estimate.rate();
        self.rising_ticks = match has_grown {
            _ if self.late_share > STARTUP_LATE_SHARE_MAX || self.share < 1.0 => 0,
            true => STARTUP_SECONDS,
            false => self.rising_ticks.saturating_sub(1),
        };
        let saturated = late_acks * 4 > acks * 3 && bytes as f64 > 0.8 * best_rate;
        // A long-standing queue becomes part of the minimum RTT and stops showing as delay, so the bytes count too.
        let flooded = saturated && !granting || bytes.saturating_sub(granted_bytes) as f64 > self.rate();
        // Others' requests take whatever room is left, so among them reserving less would only starve our replies.
        let is_ours = request_bytes as f64 <= self.rate() * REQUESTS_SHARE_NEGLIGIBLE;
        let reservable = if held && flooded && is_ours && self.rising_ticks == 0 {
            self.reservable * RESERVABLE_DECREASE
        } else {
            self.reservable + RESERVABLE_INCREASE
        };
        self.reservable = reservable.clamp(RESERVABLE_MIN, 1.0);
        // A link that was offered only a share of its rate has not been tested.
        let was_tested = self.share == 1.0 && (held || granting);
        if saturated && was_tested && self.late.could_be_ours(&self.acknowledging, now) {
            self.estimate.saturated(best_rate);
        } else {
            self.estimate.unsaturated();
        }
    }

    fn advance(&mut self, now: Instant) {
        if now < self.slot_ends {
            return;
        }
        let passed = ((now - self.slot_ends).as_micros() / SLOT.as_micros()) as usize + 1;
        self.slot_ends = if passed < SLOTS { self.slot_ends + SLOT * passed as u32 } else { now + SLOT };
        for slots in [&mut self.arrived, &mut self.granted] {
            slots.rotate_right(passed.min(SLOTS));
            slots[..passed.min(SLOTS)].fill(0);
        }
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    fn reservable_after_a_flood(request_bytes: usize) -> f64 {
        let now = Instant::now();
        let mut link = Downlink::new(now);
        let full = link.rate() as usize;
        link.reserve_request(now, request_bytes);
        (0..2).for_each(|_| _ = link.reserve_reply(now, Duration::ZERO, full, Duration::MAX));
        link.arrived(now, full + 1000);
        link.tick(now);
        link.reservable
    }

    #[test]
    fn replies_reserve_less_after_a_flood_of_their_own_but_not_to_make_room_for_requests() {
        assert!(reservable_after_a_flood(2000) < 1.0);
        assert_eq!(reservable_after_a_flood(200_000), 1.0);
    }
}
