//! One part, as its owner keeps it.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{Fingerprint, PartId};
use serde::{Deserialize, Serialize};

use crate::experiment::knob;
use crate::expert::Expert;
use crate::limits::BIAS_MAX;
use crate::matrix::{add_scaled, blend, root_mean_square, scale};
use crate::optimizer::{Optimizer, Pace};
use crate::outliers::Outliers;
use crate::{Bits, ModelSpec, Packed, UnpackError, balance};

/// A part's weights and its optimizer.
///
/// The weights that a version names, and that are saved, have 8 bits. The optimizer works on a
/// private 32-bit copy, so that small steps add up.
pub struct Learner {
    spec: Arc<ModelSpec>,
    saved: Checkpoint,
    /// `saved.weights`, unpacked.
    weights: Vec<f32>,
    fingerprint: Fingerprint,
    master: Vec<f32>,
    average: Vec<f32>,
    velocity: Vec<f32>,
    lag: f32,
    turns: f32,
    optimizers: Vec<(usize, Optimizer)>,
    gradient: Vec<f32>,
    gradient_tokens: f32,
    outliers: Outliers,
}

/// All that survives a part's owner.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    part: PartId,
    age_s: f32,
    pub bias: f32,
    pub weights: Packed,
}

/// Why bytes are not a checkpoint of the part that was asked for. Fetch another copy.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CheckpointError {
    #[error("the checkpoint is damaged")]
    Damaged,
    #[error("the checkpoint is of another part")]
    OtherPart,
    #[error("the checkpoint's weights don't fit this model: {0}")]
    Weights(#[from] UnpackError),
}

impl Checkpoint {
    pub fn decode(spec: &ModelSpec, part: PartId, bytes: &[u8]) -> Result<Self, CheckpointError> {
        let saved: Self = postcard::from_bytes(bytes).map_err(|_| CheckpointError::Damaged)?;
        if saved.part != part {
            return Err(CheckpointError::OtherPart);
        }
        if !((0.0..f32::MAX).contains(&saved.age_s) && saved.bias.abs() <= BIAS_MAX) {
            return Err(CheckpointError::Damaged);
        }
        saved.weights.unpack_row(spec.shard_len(part))?;
        Ok(saved)
    }
}

impl ModelSpec {
    /// An upper bound on the size of a part's checkpoint.
    pub fn checkpoint_bytes(&self, part: PartId) -> usize {
        Packed::bytes_for(1, self.shard_len(part), Bits::Eight) + 32
    }
}

impl Learner {
    pub fn initial(spec: &Arc<ModelSpec>, part: PartId) -> Self {
        Self::new(spec, Checkpoint { part, age_s: 0.0, bias: 0.0, weights: spec.initial_weights(part) })
    }

    pub fn restore(spec: &Arc<ModelSpec>, part: PartId, checkpoint: &[u8]) -> Result<Self, CheckpointError> {
        Ok(Self::new(spec, Checkpoint::decode(spec, part, checkpoint)?))
    }

    fn new(spec: &Arc<ModelSpec>, saved: Checkpoint) -> Self {
        let weights = saved.weights.values();
        Self {
            spec: spec.clone(),
            fingerprint: fingerprint(&saved.weights),
            master: weights.clone(),
            average: weights.clone(),
            velocity: vec![0.0; weights.len()],
            lag: 0.0,
            turns: 0.0,
            optimizers: spec
                .blocks(saved.part)
                .iter()
                .map(|block| (block.len(), Optimizer::new(block)))
                .collect(),
            gradient: vec![0.0; weights.len()],
            gradient_tokens: 0.0,
            outliers: Outliers::default(),
            weights,
            saved,
        }
    }

    pub fn checkpoint(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.saved).expect("plain data always serializes")
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// An expert's are its input matrix `[hidden, width]`, then its output matrix `[width, hidden]`.
    pub fn weights(&self) -> &[f32] {
        &self.weights
    }

    /// An expert's output for whole rows of `expert_width`.
    pub fn forward(&self, x: &[f32]) -> Vec<f32> {
        Expert::new(&self.spec, &self.weights).forward(x)
    }

    /// The gradient of an expert's input, given `dy` of the same shape. Keeps the gradient of the
    /// weights for the next step.
    pub fn backward(&mut self, x: &[f32], dy: &[f32]) -> Vec<f32> {
        let width = self.spec.expert_width;
        let size = |(x, dy)| root_mean_square(x).powi(2) * root_mean_square(dy);
        let trust: Vec<f32> =
            x.chunks(width).zip(dy.chunks(width)).map(|row| self.outliers.trust(size(row))).collect();
        self.gradient_tokens += trust.iter().filter(|&&trust| trust > 0.0).count() as f32;
        Expert::new(&self.spec, &self.weights).backward(x, dy, &trust, &mut self.gradient)
    }

    /// A shard's weights as trainers should use them.
    pub fn served(&self) -> Packed {
        let mut ahead = self.master.clone();
        add_scaled(&mut ahead, knob("ahead", 0.5), &self.velocity);
        Packed::pack(&ahead, ahead.len(), Bits::Eight)
    }

    /// Keeps a shard's gradient, a sum over `tokens`, for the next step.
    pub fn add_gradient(&mut self, gradient: &Packed, tokens: u32) -> Result<(), UnpackError> {
        let gradient = gradient.unpack_row(self.weights.len())?;
        let trust = self.outliers.trust(root_mean_square(&gradient) / tokens as f32);
        add_scaled(&mut self.gradient, trust, &gradient);
        self.gradient_tokens += if trust > 0.0 { tokens as f32 } else { 0.0 };
        Ok(())
    }

    /// Applies the gradients kept since the last step. If all were zero, the weights don't move.
    pub fn step(&mut self, pace: Pace) {
        if self.gradient_tokens == 0.0 {
            return;
        }
        let expert = self.spec.is_expert(self.saved.part);
        let k = |name: &str, default: f32| {
            knob(&format!("{}_{name}", if expert { "ex" } else { "tr" }), knob(name, default))
        };
        self.saved.age_s += pace.elapsed.as_secs_f32().min(10.0);
        scale(&mut self.gradient, std::mem::take(&mut self.gradient_tokens).recip());
        self.lag += 0.3 * (pace.staleness.max(0.0).min(32.0) - self.lag);
        let share =
            if expert { 1.0 / k("steps", 2.0).max(1.0) } else { 1.0 / (1.0 + self.lag).max(k("steps", 4.0)) };
        self.turns += share;
        let left =
            pace.planned.map_or(1.0, |planned| (1.0 - self.saved.age_s / planned.as_secs_f32()).max(0.05));
        let warm = (self.turns / k("warm", 1.0)).min(1.0);
        let settle = (1.0 + self.turns / k("settle", 1e6)).powf(-k("settle_p", 0.5));
        let rate = pace.rate_scale.max(0.0).min(crate::limits::RATE_SCALE_MAX) * left * warm * settle;
        let mut velocity = Vec::new();
        for (len, optimizer) in &mut self.optimizers {
            velocity.extend(optimizer.velocity(&self.gradient[velocity.len()..][..*len], share));
        }
        scale(&mut velocity, -rate);
        scale(&mut self.master, 1.0 - k("wd", 0.0) * rate * share);
        add_scaled(&mut self.master, share, &velocity);
        blend(&mut self.velocity, 1.0 - (-share / k("tv", 0.01)).exp(), &velocity);
        blend(
            &mut self.average,
            1.0 - (-share / k("ta", if expert { 0.01 } else { 1.0 })).exp(),
            &self.master,
        );
        self.gradient.fill(0.0);
        let mut named = self.average.clone();
        add_scaled(&mut named, k("named_ahead", 0.0), &self.velocity);
        self.saved.weights = Packed::pack(&named, named.len(), Bits::Eight);
        self.weights = self.saved.weights.values();
        self.fingerprint = fingerprint(&self.saved.weights);
    }

    /// How long to gather gradients before each step, if they come back `turnaround` after the
    /// forward call or the pull that they belong to.
    pub fn step_interval(&self, turnaround: Duration) -> Duration {
        if self.spec.is_expert(self.saved.part) {
            turnaround.div_f32(knob("ex_steps", 2.0))
        } else {
            turnaround.div_f32(knob("tr_steps", 4.0))
        }
    }

    /// What the gate should add to this expert's score when it chooses.
    pub fn bias(&self) -> f32 {
        self.saved.bias
    }

    /// Steers the bias, given the expert's rows a second over its layer's mean during `elapsed`.
    pub fn balance(&mut self, load: f32, elapsed: Duration) {
        self.saved.bias = balance::rebalanced(self.saved.bias, load, elapsed);
    }
}

fn fingerprint(weights: &Packed) -> Fingerprint {
    let hash = blake3::hash(weights.bytes());
    Fingerprint(std::array::from_fn(|byte| hash.as_bytes()[byte]))
}
