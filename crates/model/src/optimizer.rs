//! Turns a part's gradients into steps.

use std::time::Duration;

use crate::layout::{Block, Weight};
use crate::matrix::flush;

/// What a part's owner knows about the timing of a step.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Since the part's last step.
    pub elapsed: Duration,
    /// The length of the run, if it has one. Steps shrink toward its end.
    pub planned: Option<Duration>,
    /// The organiser's factor on every learning rate; normally 1.
    pub rate_scale: f32,
    /// The mean number of steps that the part took between serving these gradients' callers and now.
    pub staleness: f32,
}

pub(crate) struct Optimizer {
    rate: f32,
    steps: i32,
    moments: Vec<(f32, f32)>,
}

impl Optimizer {
    pub fn new(block: &Block) -> Self {
        let rate = if block.weight == Weight::Embedding { 0.04 } else { 0.005 };
        Self { rate, steps: 0, moments: vec![(0.0, 0.0); block.len()] }
    }

    pub fn step(&mut self, weights: &mut [f32], gradient: &[f32], scale: f32) {
        self.steps += 1;
        let rate = self.rate * scale * (1.0 - 0.95f32.powi(self.steps)).sqrt();
        for ((weight, gradient), (mean, square)) in weights.iter_mut().zip(gradient).zip(&mut self.moments) {
            *mean = flush(0.5 * (*mean + gradient));
            *square = flush(0.95 * *square + 0.05 * gradient * gradient);
            *weight -= rate * *mean / (square.sqrt() + 1e-12);
        }
    }
}
