use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::time_for;

const SLOT: Duration = Duration::from_millis(20);
/// How long a reserved reply may stand in the downlink's queue.
const SLACK: Duration = Duration::from_millis(100);
/// How far ahead reservations go.
const HORIZON: Duration = Duration::from_secs(10);

/// The downlink's reserved time. Peers are at different distances, so replies to requests that left one by one can
/// still arrive all at once (incast). Each reply therefore reserves the time at which it will arrive.
pub struct Reservations {
    /// When the first slot begins.
    from: Instant,
    /// How much of each slot is taken.
    taken: VecDeque<Duration>,
}

impl Reservations {
    pub fn new(now: Instant) -> Self {
        Self { from: now, taken: VecDeque::new() }
    }

    /// How much later than `arrival` these bytes must come if they are not to overfill the queue.
    pub fn delay(&mut self, now: Instant, arrival: Instant, bytes: usize, bytes_per_s: f64) -> Duration {
        let (first, needed) = (self.slot(now, arrival), time_for(bytes, bytes_per_s));
        let span = slots(needed + SLACK);
        let free = |slot: usize| SLOT - self.taken.get(slot).copied().unwrap_or_default();
        let (mut start, mut room) = (first, (first..first + span).map(free).sum::<Duration>());
        while room < needed {
            room = room + free(start + span) - free(start);
            start += 1;
        }
        SLOT * (start - first) as u32
    }

    pub fn reserve(&mut self, now: Instant, arrival: Instant, bytes: usize, bytes_per_s: f64) {
        let (mut slot, mut needed) = (self.slot(now, arrival), time_for(bytes, bytes_per_s));
        while !needed.is_zero() && slot < slots(HORIZON) {
            self.taken.resize(self.taken.len().max(slot + 1), Duration::ZERO);
            let share = needed.min(SLOT - self.taken[slot]);
            self.taken[slot] += share;
            (slot, needed) = (slot + 1, needed - share);
        }
    }

    fn slot(&mut self, now: Instant, time: Instant) -> usize {
        let past = slots(now - self.from);
        self.taken.drain(..past.min(self.taken.len()));
        self.from = if self.taken.is_empty() { now } else { self.from + SLOT * past as u32 };
        slots(time - self.from)
    }
}

fn slots(duration: Duration) -> usize {
    (duration.as_millis() / SLOT.as_millis()) as usize
}
