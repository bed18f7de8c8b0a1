//! How many messages a second a trainer may send. Among many hosts, messages take most of the processor, here and at
//! every host, and their cost shows only after the step has begun.
//!
//! This is congestion control with the processor as the bottleneck, by multiplicative increase and decrease (MIMD).
//! The rate starts low, so that trainers who begin together don't swamp each other, and grows until work waits for a
//! core.

use std::time::Duration;

use hivemesh_ids::stand_in::scaled;

/// A message costs its two ends about 0.7 ms, so this many about fill a core.
const PER_CORE_S: f64 = 1500.0;
/// Nobody starts with more than this. However congested, the rate never falls below half of where it started.
const INITIAL_PER_S_MAX: f64 = 120.0;
const PER_S_MAX: f64 = 3200.0;
/// The rate is multiplied by the first of these each second, and by the second on congestion.
const INCREASE: f64 = 1.02;
const DECREASE: f64 = 0.8;
/// The network's thread is congested if its work waits this long.
const CONGESTED_LAG: Duration = Duration::from_millis(30);
/// The machine is congested if a step's arithmetic spends this share of its time waiting for a core, which it does
/// when about 90% busy. Lag shows only later, since schedulers favour threads that mostly sleep.
const STALLED_SHARE_MAX: f64 = 0.7;

#[derive(Default)]
pub struct MessageRate {
    /// `None` until the trainer has begun.
    per_s: Option<f64>,
    was_stalled: bool,
    /// Since the last step ended.
    has_decreased: bool,
}

impl MessageRate {
    pub fn per_s(&self, cores: f32) -> f64 {
        self.per_s.unwrap_or(initial(cores))
    }

    /// The least time between steps of so many messages. Those that cost less than the step's own arithmetic,
    /// `cpu_time`, are not what fills a processor, and don't count.
    pub fn spacing(&self, messages: f64, cpu_time: Duration, cores: f32) -> Duration {
        let beyond = (messages - cpu_time.as_secs_f64() * scaled(PER_CORE_S)).max(0.0);
        Duration::from_secs_f64(beyond / scaled(self.per_s(cores)))
    }

    /// Call it once a second while training.
    pub fn note_lag(&mut self, lag: Duration, cores: f32) {
        if lag > CONGESTED_LAG && !is_capped(cores) {
            self.decrease(cores);
        } else if !self.was_stalled {
            self.scale(INCREASE, cores);
        }
    }

    pub fn note_step(&mut self, stalled_share: f64, cores: f32) {
        self.was_stalled = stalled_share > STALLED_SHARE_MAX && !is_capped(cores);
        if self.was_stalled {
            self.decrease(cores);
        }
        self.has_decreased = false;
    }

    /// At most once a step, as TCP decreases once a round trip: no sooner can the last decrease have had an effect.
    fn decrease(&mut self, cores: f32) {
        if !std::mem::replace(&mut self.has_decreased, true) {
            self.scale(DECREASE, cores);
        }
    }

    fn scale(&mut self, factor: f64, cores: f32) {
        self.per_s = Some((self.per_s(cores) * factor).clamp(initial(cores) / 2.0, PER_S_MAX));
    }
}

fn initial(cores: f32) -> f64 {
    (PER_CORE_S * f64::from(cores)).min(INITIAL_PER_S_MAX)
}

/// Under a cap a node waits even on an idle machine, so waiting is no signal. `cpu_budget.rs` limits it instead.
fn is_capped(cores: f32) -> bool {
    cores < 1.0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(rate: &mut MessageRate, seconds: u32, lag: Duration, stalled_share: f64, cores: f32) -> f64 {
        for second in 0..seconds {
            if second % 5 == 0 {
                rate.note_step(stalled_share, cores);
            }
            rate.note_lag(lag, cores);
        }
        rate.per_s(cores)
    }

    #[test]
    fn the_rate_grows_until_the_thread_lags_or_the_arithmetic_waits_for_a_core() {
        for (lag, stalled_share) in [(4 * CONGESTED_LAG, 0.0), (Duration::ZERO, 0.8)] {
            let mut rate = MessageRate::default();
            assert!(after(&mut rate, 60, Duration::ZERO, 0.1, 2.0) > 3.0 * INITIAL_PER_S_MAX);
            assert_eq!(after(&mut rate, 60, lag, stalled_share, 2.0), INITIAL_PER_S_MAX / 2.0);
            assert!(after(&mut rate, 60, Duration::ZERO, 0.1, 2.0) > INITIAL_PER_S_MAX);
        }
    }

    #[test]
    fn one_slow_moment_decreases_the_rate_once() {
        let mut rate = MessageRate::default();
        (0..5).for_each(|_| rate.note_lag(4 * CONGESTED_LAG, 2.0));
        rate.note_step(0.8, 2.0);
        assert_eq!(rate.per_s(2.0), DECREASE * INITIAL_PER_S_MAX);
    }

    #[test]
    fn under_a_cap_it_starts_lower_and_being_throttled_does_not_hold_it_back() {
        let mut rate = MessageRate::default();
        let initial = rate.per_s(0.03);
        assert!(initial < INITIAL_PER_S_MAX / 2.0);
        assert!(after(&mut rate, 60, 4 * CONGESTED_LAG, 0.9, 0.03) > 3.0 * initial);
    }
}
