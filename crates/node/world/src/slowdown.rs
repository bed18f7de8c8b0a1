//! Estimates how much longer work takes on the tasks' thread than the processor time that it costs.
//!
//! A thread with little to do shows no lag, however small its share of the processor. But its next long turn will stop
//! it for that many times the turn's cost, and no call can be given up meanwhile.

use std::time::{Duration, Instant};

/// A fall in speed must show well within a call's time.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// A sample costs a turn and two system calls.
const SAMPLE_EVERY: Duration = Duration::from_millis(10);
/// Counted as work that took no time, so that old samples fade though no new ones come.
const SPENT_PRIOR: Duration = Duration::from_micros(20);

pub struct Slowdown {
    /// Decaying sums, as of `summed_at`, over stretches in which the thread always had work.
    elapsed: Duration,
    spent: Duration,
    summed_at: Instant,
    /// `None` while a sample is being taken.
    next_sample: Option<Instant>,
}

impl Slowdown {
    pub fn new(now: Instant) -> Self {
        Self { elapsed: Duration::ZERO, spent: Duration::ZERO, summed_at: now, next_sample: Some(now) }
    }

    /// Whether a sample is due. If so, [`Self::end_sample`] must follow.
    pub fn begin_sample(&mut self, now: Instant) -> bool {
        self.next_sample.take_if(|due| *due <= now).is_some()
    }

    /// The thread has had work from `began` until now, and has been given `spent` for it.
    pub fn end_sample(&mut self, began: Instant, now: Instant, spent: Duration) {
        let kept = self.kept(now);
        self.elapsed = self.elapsed.mul_f64(kept) + now.saturating_duration_since(began);
        self.spent = self.spent.mul_f64(kept) + spent;
        (self.summed_at, self.next_sample) = (now, Some(began + SAMPLE_EVERY));
    }

    /// How long work that costs this much would now take.
    pub fn time_for(&self, cost: Duration, now: Instant) -> Duration {
        let kept = self.kept(now);
        cost.mul_f64(self.elapsed.mul_f64(kept).div_duration_f64(self.spent.mul_f64(kept) + SPENT_PRIOR))
    }

    fn kept(&self, now: Instant) -> f64 {
        (-now.saturating_duration_since(self.summed_at).div_duration_f64(HALF_LIFE)).exp2()
    }
}
