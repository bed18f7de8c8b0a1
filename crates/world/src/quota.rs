//! Holds the thread that runs a node's tasks to the node's share of the processor.
//!
//! Training gives way first, so this acts only in bursts, and on a node that others ask too much of. It stops
//! ordinary tasks and not urgent ones. A cap that is enforced from outside would stop those too.

use std::time::{Duration, Instant};

/// The rest of the share is left for heavy jobs, which run on other threads.
const THREAD_SHARE: f64 = 0.9;
/// The thread may run this far ahead of its share: enough to send a round of calls at once.
const BURST: Duration = Duration::from_millis(300);
/// Reading the thread's clock is a system call, so it isn't done for every turn.
const READ_EVERY: Duration = Duration::from_millis(1);

/// A token bucket.
pub struct Quota {
    pub cores: f32,
    /// The last reading of the thread's clock, and when it was taken.
    reading: Option<(Duration, Instant)>,
    /// When all that the thread had spent by then will have been paid for.
    paid_at: Instant,
}

impl Quota {
    pub fn new(now: Instant) -> Self {
        Self { cores: 1.0, reading: None, paid_at: now }
    }

    /// When ordinary tasks may run again, if they may not now.
    pub fn exhausted_until(&mut self, now: Instant, thread_time: impl Fn() -> Duration) -> Option<Instant> {
        if self.cores >= 1.0 {
            self.reading = None;
            return None;
        }
        if self.reading.is_none_or(|(_, read)| now >= read + READ_EVERY) {
            let spent = thread_time();
            let (earlier, read) = self.reading.replace((spent, now)).unwrap_or((spent, now));
            let cost = spent.saturating_sub(earlier).div_f64(f64::from(self.cores) * THREAD_SHARE);
            self.paid_at = self.paid_at.max(read) + cost;
        }
        // Half of the burst is saved up again first, so that the thread doesn't wake for each turn.
        (self.paid_at > now + BURST).then(|| self.paid_at - BURST / 2)
    }
}
