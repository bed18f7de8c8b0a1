//! Estimates how much longer work takes on the tasks' thread than the processor time that it costs.
//!
//! A thread with little to do shows no lag, however small its share of the processor. But its next long turn will stop
//! it for that many times the turn's cost, and no call can be given up meanwhile.

use std::time::{Duration, Instant};

/// A fall in speed must show well within a call's time.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// A sample costs a turn and two system calls.
const SAMPLE_EVERY: Duration = Duration::from_millis(10);
const LONG_SAMPLE: Duration = Duration::from_millis(100);
/// Counted as work that took no time, so that old samples fade though no new ones come.
const SPENT_PRIOR: Duration = Duration::from_micros(20);

pub struct Slowdown {
    /// Decaying sums, as of `summed_at`, over stretches in which the thread always had work.
    elapsed: Duration,
    spent: Duration,
    summed_at: Instant,
    next_sample: Instant,
    /// While a sample is being taken: when the thread's clock was last read, and what it showed.
    reading: Option<(Instant, Duration)>,
}

impl Slowdown {
    pub fn new(now: Instant) -> Self {
        Self {
            elapsed: Duration::ZERO,
            spent: Duration::ZERO,
            summed_at: now,
            next_sample: now,
            reading: None,
        }
    }

    /// Whether a sample is due. If so, the thread must have work until [`Self::end_sample`].
    pub fn begin_sample(&mut self, now: Instant, thread_time: impl FnOnce() -> Duration) -> bool {
        let is_due = self.reading.is_none() && self.next_sample <= now;
        if is_due {
            (self.reading, self.next_sample) = (Some((now, thread_time())), now + SAMPLE_EVERY);
        }
        is_due
    }

    /// A sample counts while it lasts. On a thread that has just been starved, the first can last for seconds.
    pub fn go_on(&mut self, now: Instant, thread_time: impl FnOnce() -> Duration) {
        if self.reading.is_some_and(|(read, _)| now >= read + LONG_SAMPLE) {
            let thread_time = thread_time();
            self.end_sample(now, thread_time);
            self.reading = Some((now, thread_time));
        }
    }

    pub fn end_sample(&mut self, now: Instant, thread_time: Duration) {
        let Some((read, spent_before)) = self.reading.take() else { return };
        let kept = self.kept(now);
        self.elapsed = self.elapsed.mul_f64(kept) + now.saturating_duration_since(read);
        self.spent = self.spent.mul_f64(kept) + thread_time.saturating_sub(spent_before);
        self.summed_at = now;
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
