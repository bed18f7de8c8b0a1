//! What a shard's answers are compared with. Its owner can tell each trainer something else, but not change what is saved.

use hivemesh_model::Quantized;

/// Distances are shares of the weights' size: zeros give 1, unrelated weights 1.4 and negated ones 2. Beyond this one
/// a newer reference is wanted.
pub const DISTANCE_MOVED: f32 = 0.5;
/// Under 1, so that no gradient that goes through the weights is simply reversed.
const DISTANCE_MAX: f32 = 0.9;
/// A young shard soon outgrows its save, but it doesn't turn against it.
const YOUNG_DISTANCE_MAX: f32 = 1.5;
pub const YOUNG_STEPS: u64 = 16;

/// A sample of weights that rest on more than the owner's word. The owner doesn't know which they are.
pub struct Reference {
    sample: Vec<f32>,
    draw: usize,
    size: f32,
    pub distance_max: f32,
}

impl Reference {
    /// For weights that the optimizer has stepped so many times.
    pub fn new(weights: &Quantized, steps: u64, draw: usize) -> Self {
        let sample = weights.sample(draw);
        let distance_max = if steps < YOUNG_STEPS { YOUNG_DISTANCE_MAX } else { DISTANCE_MAX };
        Self { size: weights.sample_beside(&sample, draw).0, sample, draw, distance_max }
    }

    /// Weights near zero change at any step, so no size counts as less than `least_size`.
    pub fn distance(&self, weights: &Quantized, least_size: f32) -> f32 {
        let (size, difference) = weights.sample_beside(&self.sample, self.draw);
        difference / size.max(self.size).max(least_size).max(f32::MIN_POSITIVE)
    }
}
