use std::time::{Duration, Instant};

use crate::limits::{INITIAL_RTT, QUEUE_TARGET};

/// The minimum is reconsidered this often. A busy connection may go a whole period without meeting
/// empty queues, so the minimum rises only by `CREEP`, unless a jump of `NEW_ROUTE` shows that the path has changed.
const PERIOD: Duration = Duration::from_secs(10);
const CREEP: Duration = Duration::from_millis(2);
const NEW_ROUTE: Duration = Duration::from_millis(150);
/// The base delay is the least of two such periods. RFC 6817 remembers as long.
const BASE_PERIOD: Duration = Duration::from_secs(300);
/// Until there are this many samples, the minimum may well include a peer's queue.
const SAMPLES_TO_SETTLE: u8 = 4;

/// One connection's round-trip time: its smoothed value, and its minimum, which is that with empty queues.
pub struct Rtt {
    smoothed: Duration,
    min: Duration,
    /// The shortest delay in our own uplink that any sample has included.
    least_own_queue: Duration,
    period_began: Instant,
    period_least: Duration,
    samples: u8,
    /// The least samples of the last base period and of this one.
    base: [Duration; 2],
    base_began: Instant,
    least: Duration,
}

impl Rtt {
    pub fn new(now: Instant) -> Self {
        let (initial, unknown) = (INITIAL_RTT, Duration::MAX);
        Self {
            smoothed: initial,
            min: initial,
            least_own_queue: unknown,
            period_began: now,
            period_least: unknown,
            samples: 0,
            base: [unknown; 2],
            base_began: now,
            least: unknown,
        }
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    pub fn min(&self) -> Duration {
        self.min
    }

    /// LEDBAT's base delay. It is like the minimum, but slower to mistake a standing queue for a new route.
    pub fn base(&self) -> Duration {
        self.base[0].min(self.base[1])
    }

    /// The least sample since the route was chosen. On a busy link even ten minutes may pass without an empty queue.
    pub fn least(&self) -> Duration {
        self.least
    }

    /// By how much the minimum may be too high. A trainer calls its hosts in the same order every
    /// round, so the last of them may never have been measured through an empty link.
    pub fn min_error(&self) -> Option<Duration> {
        (self.samples >= SAMPLES_TO_SETTLE).then(|| self.least_own_queue.saturating_sub(QUEUE_TARGET / 2))
    }

    pub fn sample(&mut self, now: Instant, took: Duration, own_queue: Duration) {
        if self.samples == 0 {
            *self = Self { smoothed: took, min: took, ..Self::new(now) };
        }
        // A retransmission makes a sample too long, but nothing makes one too short.
        self.smoothed = match took < self.smoothed {
            true => (self.smoothed + took) / 2,
            false => (self.smoothed * 3 + took.min(self.smoothed * 2)) / 4,
        };
        self.samples = self.samples.saturating_add(1);
        self.least_own_queue = self.least_own_queue.min(own_queue);
        self.period_least = self.period_least.min(took);
        (self.min, self.least) = (self.min.min(took), self.least.min(took));
        if now - self.base_began > BASE_PERIOD {
            (self.base, self.base_began) = ([self.base[1], took], now);
        }
        self.base[1] = self.base[1].min(took);
        if now - self.period_began > PERIOD {
            let least = std::mem::replace(&mut self.period_least, took);
            self.period_began = now;
            if least > self.min + NEW_ROUTE {
                (self.min, self.samples) = (least, 1);
            } else {
                self.min = least.min(self.min + CREEP);
            }
        }
    }

    /// After a change of route the next sample starts afresh.
    pub fn restart(&mut self) {
        self.samples = 0;
    }
}
