//! Learns the uplink's rate from acknowledgements on all connections together.
//!
//! A packet acknowledged at time `t` had left our link by `t` less its connection's shortest round
//! trip, and so had everything sent before it, to anyone. Bytes over that time are a lower bound on
//! the rate. A slow peer only loosens its own bounds; whenever our own link had a queue, the bound
//! through the best peer is exact.
//!
//! A connection's minimum round trip follows changes of route, and so it can mistake a queue for one. Bounds through
//! it are then too high. So the estimate stays under a [`Ceiling`], which the least round trips ever seen give.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scaled;

use super::affected::AffectedConnections;
use super::burst_rate::{BurstRate, OVERRUN_QUEUE, OVERRUN_SHARE_MIN, own_overrun_bytes};
use super::ceiling::{Ceiling, FullSecond};
use super::estimate::RateEstimate;
use super::{LeakyBucket, Rtt, Witnesses, time_for};
use crate::handles::ConnectionNumber;
use crate::limits::{HEADER_BYTES, INITIAL_RATE, PACING_GAIN, RATE_MIN};

const SLOT: Duration = Duration::from_millis(16);
/// They cover four seconds, after which no more acknowledgements are expected.
const SLOTS: u64 = 256;
const SLOTS_A_SECOND: u64 = 64;
/// Short windows catch a probe; long ones are exact in spite of jitter.
const WINDOWS: [u64; 3] = [6, 16, 80];
/// Added to every window, for the error in a shortest round trip.
const MARGIN: Duration = Duration::from_millis(8);
/// If every packet of a whole second, to any peer, has queued for this long, the queue is in our own link.
pub(super) const STANDING_QUEUE: Duration = Duration::from_millis(100);
/// A second in which less was sent says nothing about the rate.
const SAMPLE_BYTES_MIN: usize = 40_000;
/// The estimate falls no lower than this on the evidence of choked peers, or of one caller. If the link really is
/// slower, their connections' own limits relieve it.
const DOUBTFUL_RATE_MIN: f64 = INITIAL_RATE / 2.0;
/// Of a second's bytes, those that must have queued for longer than the estimate explains, for its losses to be our link's.
const OVERFLOW_SHARE_MIN: f64 = 0.5;
/// How often the bounds are worked out while the link is in demand.
const REVIEW_SLOTS: u64 = 4;

pub struct Uplink {
    estimate: RateEstimate,
    ceiling: Ceiling,
    pub bursts: BurstRate,
    limit: Option<f64>,
    /// The share of the estimate that the node may use.
    share: f64,
    bucket: LeakyBucket,
    origin: Instant,
    slots: Vec<SendSlot>,
    backlogged: Option<u64>,
    reviewed: u64,
    acknowledging: AffectedConnections,
    losing: AffectedConnections,
}

/// What was sent in one [`SLOT`] of time.
#[derive(Clone, Copy, Default)]
struct SendSlot {
    number: u64,
    sent: usize,
    /// Of `sent`, the bytes for which an acknowledgement is due.
    tracked: usize,
    queue: Duration,
    acked: usize,
    by_minimum: Departures,
    by_least: Departures,
    /// Some were acknowledged on a connection whose minimum RTT isn't known, so `passed` is no bound.
    untimed: bool,
    least_queued: Option<Duration>,
    /// The last connection on which any of it was acknowledged.
    connection: ConnectionNumber,
    /// Of `acked`, the bytes that went through relays.
    relayed: usize,
    /// More was waiting than the estimate allowed.
    backlogged: bool,
}

/// What a slot's acknowledgements show of our link.
#[derive(Clone, Copy, Default)]
struct Departures {
    /// By when it had finished with all earlier slots.
    reached: Option<Instant>,
    /// By when it had finished with this slot's acknowledged packets.
    passed: Option<Instant>,
}

impl Departures {
    fn note(&mut self, left: Instant) {
        self.reached = Some(self.reached.map_or(left, |reached| reached.min(left)));
        self.passed = self.passed.max(Some(left));
    }
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        Self {
            estimate: RateEstimate::default(),
            ceiling: Ceiling::default(),
            bursts: BurstRate::default(),
            limit: None,
            share: 1.0,
            bucket: LeakyBucket::new(now),
            origin: now,
            slots: vec![SendSlot::default(); SLOTS as usize],
            backlogged: None,
            reviewed: 0,
            acknowledging: AffectedConnections::default(),
            losing: AffectedConnections::default(),
        }
    }

    /// Bytes a second at which the node sends.
    pub fn rate(&self) -> f64 {
        (self.estimate.rate() * PACING_GAIN * self.share).min(self.limit.unwrap_or(f64::MAX))
    }

    pub fn set_share(&mut self, share: f64) {
        self.share = share;
    }

    pub fn set_limit(&mut self, bytes_per_s: Option<u64>) {
        self.limit = bytes_per_s.map(|limit| (limit as f64).max(RATE_MIN / 4.0));
    }

    pub fn wait(&self, now: Instant) -> Duration {
        if self.share == 1.0 { self.bucket.wait(now) } else { self.bucket.wait_without_probing(now) }
    }

    /// How long `bytes` more would take to leave, behind what has been sent.
    pub fn delay(&self, now: Instant, bytes: usize) -> Duration {
        self.bucket.queue(now) + time_for(bytes, self.rate())
    }

    pub fn sent(&mut self, now: Instant, bytes: usize) {
        let queue = self.bucket.queue(now);
        self.bucket.charge(now, bytes, self.rate());

        let slot = self.slot_at(self.number(now));
        slot.sent += bytes;
        slot.queue = slot.queue.max(queue);
    }

    /// The longest that a packet sent at `time` can have waited in our link, if the estimate is no higher than the
    /// truth.
    pub fn queue_at(&self, time: Instant) -> Duration {
        self.slot(self.number(time)).queue
    }

    pub fn expect_ack(&mut self, now: Instant, quic_bytes: usize) {
        self.slot_at(self.number(now)).tracked += quic_bytes + HEADER_BYTES;
    }

    /// Records that the sender is limited by the estimate until `until`, and not by a lack of data.
    pub fn mark_backlogged(&mut self, now: Instant, until: Instant) {
        if self.share == 1.0 && self.limit.is_none_or(|limit| limit > self.rate()) {
            let first = self.number(now);
            self.backlogged = Some(first);
            (first..=self.number(until).min(first + 8))
                .for_each(|number| self.slot_at(number).backlogged = true);
        }
    }

    pub fn acked(
        &mut self,
        now: Instant,
        sent: Instant,
        quic_bytes: usize,
        rtt: &Rtt,
        connection: ConnectionNumber,
        is_relayed: bool,
    ) {
        let (number, current) = (self.number(sent), self.number(now));
        let slot = &mut self.slots[(number % SLOTS) as usize];
        if slot.number == number {
            slot.acked += quic_bytes + HEADER_BYTES;
            let beyond = |least| rtt.min_error().map(|error| (now - sent).saturating_sub(least) + error);
            let queued = beyond(rtt.min());
            queued.inspect(|&queued| slot.by_minimum.note(sent + queued));
            beyond(rtt.least()).inspect(|&queued| slot.by_least.note(sent + queued));
            slot.connection = connection;
            slot.relayed += if is_relayed { quic_bytes + HEADER_BYTES } else { 0 };
            slot.untimed |= queued.is_none();
            slot.least_queued = slot.least_queued.into_iter().chain(queued).min();
        }
        let in_demand = self.backlogged.is_some_and(|backlogged| current < backlogged + SLOTS);
        if in_demand && current >= self.reviewed + REVIEW_SLOTS {
            self.reviewed = current;
            let first = current.saturating_sub(2 * SLOTS_A_SECOND);
            let bound = self.best_bound(first, current, |slot| slot.by_minimum);
            if bound > self.ceiling.rate() {
                self.ceiling.prove(self.best_bound(first, current, |slot| slot.by_least));
            }
            self.estimate.sample(bound.min(self.ceiling.rate()));
        }
    }

    /// Says that acknowledgements came on a connection, and whether they revealed a loss.
    pub fn note_connection(&mut self, now: Instant, connection: ConnectionNumber, has_lost: bool) {
        self.acknowledging.note(now, connection);
        if has_lost {
            self.losing.note(now, connection);
        }
    }

    /// Whether enough has left in the last second for [`Self::tick`] to judge by.
    pub fn has_sent_a_sample(&self, now: Instant) -> bool {
        let second = self.number(now).saturating_sub(SLOTS_A_SECOND)..self.number(now);
        second.map(|number| self.slot(number).tracked).sum::<usize>() >= scaled(SAMPLE_BYTES_MIN)
    }

    /// Call it once a second. It judges the second that ended two seconds ago, and returns whether
    /// our own link's queue was full then.
    pub fn tick(&mut self, now: Instant, witnesses: Witnesses) -> bool {
        let Some(first) = self.number(now).checked_sub(3 * SLOTS_A_SECOND) else { return false };
        let second = || (first..first + SLOTS_A_SECOND).map(|number| self.slot(number));
        let (tracked, acked) = second().fold((0, 0), |sum, slot| (sum.0 + slot.tracked, sum.1 + slot.acked));
        let standing = second().filter_map(|slot| slot.least_queued).min() > Some(STANDING_QUEUE);
        // Next to nothing was sent, or we were cut off. Neither says anything about the rate. But a link that has only
        // collapsed lets a few packets through, and they have all queued.
        let has_collapsed = standing && witnesses.dialled_were_late && !witnesses.some_were_prompt;
        if tracked < scaled(SAMPLE_BYTES_MIN) || acked * 30 < tracked && !has_collapsed {
            return false;
        }
        let backlogged_slots = second().filter(|slot| slot.backlogged).count() as u64;
        let backlogged = backlogged_slots >= SLOTS_A_SECOND * 3 / 4;
        let lossy = acked * 100 < tracked * 96 && self.losing.could_be_ours(&self.acknowledging, now);
        // Each sign has other causes: a busy processor, a dead peer. Two together seldom do.
        let saturated = [backlogged, standing, lossy].into_iter().filter(|sign| *sign).count() >= 2;
        let overrun = second().filter(|slot| slot.least_queued > Some(slot.queue + OVERRUN_QUEUE));
        let peers: BTreeSet<_> = second().filter(|slot| slot.acked > 0).map(|slot| slot.connection).collect();
        let has_queued = overrun.clone().map(|slot| slot.tracked).sum::<usize>() as f64
            >= OVERRUN_SHARE_MIN * tracked as f64;
        let relayed_share = second().map(|slot| slot.relayed).sum::<usize>() as f64 / tracked as f64;
        let overrun = own_overrun_bytes(overrun.map(|slot| (slot.connection, slot.tracked)), relayed_share);
        let overrun_share = overrun as f64 / tracked as f64;
        let carried = self.best_bound(first, first + SLOTS_A_SECOND, |slot| slot.by_minimum);
        self.bursts.note(carried, if witnesses.is_one_caller { 0.0 } else { overrun_share }, self.rate());
        if backlogged_slots > WINDOWS[0] {
            let by_least = self.best_bound(first, first + SLOTS_A_SECOND, |slot| slot.by_least);
            // Bounds are loose, so only a queue speaks against the estimate.
            let by_least = if has_queued { by_least } else { by_least.max(self.estimate.rate()) };
            self.ceiling.note(FullSecond { peers: peers.len(), by_least, by_minimum: carried });
            self.estimate.cap(self.ceiling.rate());
        }
        // Bursts overflow a slow link without keeping it full, and get its peers choked. But they spare no peer.
        let overflows = lossy
            && overrun_share >= OVERFLOW_SHARE_MIN
            && witnesses.dialled_were_late
            && !(witnesses.some_were_spared || witnesses.is_one_caller);
        if !saturated && !overflows {
            self.estimate.unsaturated();
            return false;
        }
        let all_were_late = standing && witnesses.others_were_late && !witnesses.some_were_prompt;
        let is_doubtful =
            witnesses.is_one_caller || witnesses.some_are_choked && !all_were_late && !overflows;
        let least = if is_doubtful { scaled(DOUBTFUL_RATE_MIN) } else { 0.0 };
        self.estimate.saturated(carried.max(least));
        standing && carried >= least
    }

    /// The best lower bound from windows that end in these slots.
    fn best_bound(&self, first: u64, last: u64, departures: impl Fn(&SendSlot) -> Departures) -> f64 {
        let start = first.saturating_sub(WINDOWS[WINDOWS.len() - 1]);
        let mut delivered_before = vec![0.0];
        let mut best = 0.0;
        for number in start..=last {
            let slot = self.slot(number);
            // Acknowledgements, parity and relayed packets are taken to fare as the others did.
            let share = if slot.tracked == 0 { 1.0 } else { slot.acked as f64 / slot.tracked as f64 };
            let before = delivered_before[(number - start) as usize];
            let through = before + slot.sent as f64 * share.min(1.0);
            delivered_before.push(through);
            if number < first {
                continue;
            }
            let Departures { reached, passed } = departures(&slot);
            for begin in WINDOWS.iter().filter_map(|window| number.checked_sub(*window)) {
                let began = self.origin + Duration::from_micros(SLOT.as_micros() as u64 * begin);
                for (total, by) in [(before, reached), (through, passed.filter(|_| !slot.untimed))] {
                    let bytes = total - delivered_before[(begin - start) as usize];
                    best = by.map_or(best, |by| f64::max(best, bytes / (by - began + MARGIN).as_secs_f64()));
                }
            }
        }
        best
    }

    fn number(&self, time: Instant) -> u64 {
        ((time - self.origin).as_micros() / SLOT.as_micros()) as u64
    }

    fn slot(&self, number: u64) -> SendSlot {
        Some(self.slots[(number % SLOTS) as usize]).filter(|slot| slot.number == number).unwrap_or_default()
    }

    fn slot_at(&mut self, number: u64) -> &mut SendSlot {
        let slot = &mut self.slots[(number % SLOTS) as usize];
        if slot.number != number {
            *slot = SendSlot { number, ..SendSlot::default() };
        }
        slot
    }
}
