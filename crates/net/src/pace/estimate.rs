use crate::limits::{RATE_GUESS, RATE_MIN};

/// Trials that must all fall short before the estimate falls.
const TRIALS: usize = 4;

/// A link's rate in bytes a second: the most that it was lately seen to carry.
///
/// Every sample is a lower bound, so one is enough to raise the estimate. Only a trial, a second
/// in which the link was offered all that the estimate allows, can lower it.
pub struct Estimate([f64; TRIALS]);

impl Default for Estimate {
    fn default() -> Self {
        Self([RATE_GUESS; TRIALS])
    }
}

impl Estimate {
    pub fn rate(&self) -> f64 {
        self.0.into_iter().fold(RATE_MIN, f64::max)
    }

    pub fn sample(&mut self, rate: f64) {
        self.0[0] = self.0[0].max(rate);
    }

    pub fn trial(&mut self, rate: f64) {
        let floor = self.rate() / 2.0;
        self.0.rotate_right(1);
        self.0[0] = rate.max(floor);
    }

    /// A trial that overflowed the link, after which older samples don't count.
    pub fn overflow(&mut self, rate: f64) {
        self.0 = [rate.max(self.rate() / 2.0); TRIALS];
    }
}
