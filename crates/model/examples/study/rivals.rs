//! Other ways to exchange the trunk: local steps, and sparse gradients.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_model::{Bits, FORMAT, Learner, ModelSpec, Pace, Packed};

pub fn packed(weights: &[f32]) -> Packed {
    Packed::pack(weights, weights.len(), Bits::Eight)
}

pub fn checkpoint(part: PartId, weights: &[f32]) -> Vec<u8> {
    postcard::to_stdvec(&(FORMAT, part, 0f64, 0f64, 0f32, packed(weights))).expect("plain data serializes")
}

/// Adds `gradient` to what is unsent, and takes out the largest `share` of that.
pub fn top(unsent: &mut Vec<f32>, gradient: &[f32], share: f32) -> Vec<f32> {
    unsent.resize(gradient.len(), 0.0);
    unsent.iter_mut().zip(gradient).for_each(|(unsent, gradient)| *unsent += gradient);
    let mut sizes: Vec<f32> = unsent.iter().map(|value| value.abs()).collect();
    let bar = *sizes.select_nth_unstable_by((unsent.len() as f32 * share) as usize, |a, b| b.total_cmp(a)).1;
    unsent.iter_mut().map(|value| if value.abs() > bar { std::mem::take(value) } else { 0.0 }).collect()
}

/// A trainer's own copy of a shard. Its optimizer's state outlives each pull.
pub struct Local {
    optimizer: Learner,
    pub weights: Vec<f32>,
}

impl Local {
    pub fn new(spec: &Arc<ModelSpec>, part: PartId) -> Self {
        let optimizer = Learner::initial(spec, part);
        Self { weights: optimizer.weights().to_vec(), optimizer }
    }

    pub fn pulled(&mut self, weights: &Packed) {
        self.weights = weights.unpack_row(self.weights.len()).expect("training has not diverged");
    }

    /// Returns the change.
    pub fn step(&mut self, gradient: &[f32], tokens: u32, progress: f64) -> Vec<f32> {
        let newest = |learner: &Learner| {
            learner.served().unpack_row(gradient.len()).expect("training has not diverged")
        };
        let before = newest(&self.optimizer);
        self.optimizer.add_gradient(&packed(gradient), tokens).expect("training has not diverged");
        let rate_scale = (1.0 - progress as f32).max(0.05);
        self.optimizer.step(Pace { elapsed: Duration::ZERO, planned: None, rate_scale, staleness: 0.0 });
        let change: Vec<f32> =
            newest(&self.optimizer).iter().zip(before).map(|(after, before)| after - before).collect();
        self.weights.iter_mut().zip(&change).for_each(|(weight, change)| *weight += change);
        change
    }
}
