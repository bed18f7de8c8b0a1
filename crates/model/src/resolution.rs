//! How finely a large expert's weights are rounded.
//!
//! A save sends how many counts each weight has moved, so a step twice as long saves a bit a weight. While the
//! weights move by many counts between saves, their last bits say nothing that will last.

use std::time::Duration;

use crate::delta::COUNTS_FINE;
use crate::matrix::root_mean_square;

/// About 5 bits, which is an error of 5% of a weight's usual size (journal/saves-as-deltas.md).
const COUNTS_COARSE: f32 = 14.0;
/// The step is made half of what a weight moves in this long.
const WINDOW: Duration = Duration::from_secs(10);
/// The largest of a group of 64 normal numbers, over their usual size.
const LARGEST_OVER_USUAL: f32 = 2.6;
/// A prime, so that the sample doesn't keep to a few columns.
const SAMPLE_STRIDE: usize = 997;

pub(crate) struct Resolution {
    counts: f32,
    sample: Vec<f32>,
    sample_age: Duration,
}

impl Resolution {
    pub fn new(weights: &[f32]) -> Self {
        Self { counts: COUNTS_FINE, sample: sample(weights), sample_age: Duration::ZERO }
    }

    /// The counts that a group's largest weight should have, now that the optimizer's `weights` are `elapsed` older.
    pub fn counts(&mut self, weights: &[f32], elapsed: Duration) -> f32 {
        self.sample_age += elapsed;
        if self.sample_age >= WINDOW {
            let old = std::mem::replace(&mut self.sample, sample(weights));
            let moves: Vec<f32> = self.sample.iter().zip(old).map(|(new, old)| new - old).collect();
            let largest = LARGEST_OVER_USUAL * root_mean_square(&self.sample);
            self.counts = (2.0 * largest / root_mean_square(&moves)).min(COUNTS_FINE).max(COUNTS_COARSE);
            self.sample_age = Duration::ZERO;
        }
        self.counts
    }
}

fn sample(weights: &[f32]) -> Vec<f32> {
    weights.iter().copied().step_by(SAMPLE_STRIDE).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_are_coarse_only_while_the_weights_move_fast() {
        let mut resolution = Resolution::new(&[1.0]);
        let mut counts = |weight: f32, s| resolution.counts(&[weight], Duration::from_secs(s)).round();
        assert_eq!([counts(2.0, 5), counts(2.0, 5)], [COUNTS_FINE, COUNTS_COARSE]);
        assert_eq!([counts(2.5, 10), counts(2.55, 10), counts(2.55, 10)], [26.0, COUNTS_FINE, COUNTS_FINE]);
    }
}
