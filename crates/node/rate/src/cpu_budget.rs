//! Keeps the whole node within its share of the processor, by giving training only what the rest leaves.
//!
//! It is a token bucket over the processor time that the system says the process has used. So hosting, saves and
//! the network count, and time in which the node was throttled or pushed aside doesn't.

use std::time::{Duration, Instant};

/// The rest of the cap is left for bursts, which a cap that the system enforces would otherwise stall.
const CAP_SHARE_USED: f64 = 0.9;
/// A step's work comes in bursts, so the bucket holds what a step's wait for the network leaves unused.
const BURST_MAX: Duration = Duration::from_secs(2);
/// The bucket's debt is bounded, so that a node whose other work kept it over its cap trains again soon after.
const DEBT_MAX: Duration = Duration::from_secs(10);
/// Training's arithmetic always gets this much of the cap, or a swarm whose upkeep filled its caps would never learn.
/// A small model's messages cost ten times its arithmetic, so its training then takes about a tenth of the cap.
const TRAINING_SHARE_MIN: f64 = 0.01;

pub struct CpuBudget {
    spent: Duration,
    /// The bucket's level, as a time: it has tokens if this is in the past, and is in debt if not.
    paid_at: Instant,
    last_step: Instant,
}

impl CpuBudget {
    pub fn new(now: Instant, spent: Duration) -> Self {
        Self { spent, paid_at: now, last_step: now }
    }

    /// Returns how long a step whose own arithmetic takes `step_cost` must wait. If that is zero, it counts as begun.
    /// `spent` is all the processor time that the process has used.
    ///
    /// A step that `overlaps` another needs a bucket that is half full, since most of that one's cost is still to come.
    pub fn try_begin(
        &mut self,
        now: Instant,
        spent: Duration,
        cores: f64,
        step_cost: Duration,
        overlaps: bool,
    ) -> Duration {
        let owed = spent.saturating_sub(std::mem::replace(&mut self.spent, spent));
        let full = now.checked_sub(BURST_MAX).unwrap_or(now);
        self.paid_at = (self.paid_at + owed.div_f64(cores * CAP_SHARE_USED)).clamp(full, now + DEBT_MAX);
        let begins_anyway_at = self.last_step + step_cost.div_f64(cores * TRAINING_SHARE_MIN);
        let wait = match overlaps {
            true => self.paid_at.saturating_duration_since(full + BURST_MAX / 2),
            false => self.paid_at.min(begins_anyway_at).saturating_duration_since(now),
        };
        if wait.is_zero() {
            self.last_step = now;
        }
        wait
    }
}
