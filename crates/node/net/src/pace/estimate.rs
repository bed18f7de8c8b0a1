use hivemesh_ids::stand_in::scaled;

use crate::limits::{INITIAL_RATE, RATE_MIN};

/// A link's rate in bytes a second.
///
/// Every sample is a lower bound, so one is enough to raise the estimate. It falls only on
/// evidence: two seconds in a row in which the link was offered all that it allows, and was saturated.
pub struct RateEstimate {
    rate: f64,
    /// It never falls below this.
    floor: f64,
    /// What the link carried in the last such second, if it was saturated.
    saturated_at: Option<f64>,
}

impl Default for RateEstimate {
    fn default() -> Self {
        Self { rate: scaled(INITIAL_RATE), floor: scaled(RATE_MIN), saturated_at: None }
    }
}

impl RateEstimate {
    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn sample(&mut self, rate: f64) {
        self.rate = self.rate.max(rate);
    }

    pub fn cap(&mut self, rate: f64) {
        self.rate = self.rate.min(rate).max(self.floor);
    }

    pub fn set_floor(&mut self, rate: f64) {
        self.floor = rate.max(scaled(RATE_MIN));
        self.sample(rate);
    }

    pub fn unsaturated(&mut self) {
        self.saturated_at = None;
    }

    pub fn saturated(&mut self, carried: f64) {
        if let Some(before) = self.saturated_at.replace(carried) {
            self.rate = before.max(carried).clamp(self.rate / 8.0, self.rate).max(self.floor);
        }
    }
}

#[test]
fn a_rate_that_the_user_vouches_for_is_kept_though_the_link_seems_saturated() {
    let mut estimate = RateEstimate::default();
    estimate.set_floor(5e7);
    estimate.sample(6e7);
    (0..4).for_each(|_| estimate.saturated(1e6));
    assert_eq!(estimate.rate(), 5e7);
}
