use std::time::{Duration, Instant};

use crate::limits::ROUND_TRIP_GUESS;

/// Routes change, so the floor is the least of this period's samples and the last one's.
const FLOOR_PERIOD: Duration = Duration::from_secs(20);
/// Until then the floor itself may include a queue.
const SAMPLES_TO_SETTLE: u8 = 4;

/// One connection's round trip: what to expect, and what it is with empty queues.
pub struct RoundTrip {
    usual: Duration,
    floors: [Duration; 2],
    floor_began: Instant,
    samples: u8,
}

impl RoundTrip {
    pub fn new(now: Instant) -> Self {
        Self { usual: ROUND_TRIP_GUESS, floors: [Duration::MAX; 2], floor_began: now, samples: 0 }
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn floor(&self) -> Duration {
        self.floors[0].min(self.floors[1]).min(self.usual)
    }

    pub fn is_settled(&self) -> bool {
        self.samples >= SAMPLES_TO_SETTLE
    }

    pub fn sample(&mut self, now: Instant, took: Duration) {
        // A repeated packet makes a sample too long, but nothing makes one too short.
        self.usual = match self.samples {
            0 => took,
            _ if took < self.usual => (self.usual + took) / 2,
            _ => (self.usual * 3 + took.min(self.usual * 2)) / 4,
        };
        self.samples = self.samples.saturating_add(1);
        if now - self.floor_began > FLOOR_PERIOD {
            (self.floors, self.floor_began) = ([took, self.floors[0]], now);
        }
        self.floors[0] = self.floors[0].min(took);
    }

    /// After a change of route the next sample starts afresh.
    pub fn forget(&mut self) {
        (self.floors, self.samples) = ([Duration::MAX; 2], 0);
    }
}
