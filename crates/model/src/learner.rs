//! One part, as its owner keeps it.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{Fingerprint, PartId};
use serde::{Deserialize, Serialize};

use crate::experiment::knob;
use crate::expert::Expert;
use crate::limits::BIAS_MAX;
use crate::matrix::{add_scaled, blend, root_mean_square, scale};
use crate::optimizer::{Age, Optimizer, Pace};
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
    optimizer: Optimizer,
    gradient: Vec<f32>,
    gradient_tokens: f32,
    outliers: Outliers,
}

/// All that survives a part's owner.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    part: PartId,
    age: Age,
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
        if !([saved.age.seconds, saved.age.turnarounds].iter().all(|age| (0.0..1e12).contains(age))
            && saved.bias.abs() <= BIAS_MAX)
        {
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
        Self::new(
            spec,
            Checkpoint { part, age: Age::default(), bias: 0.0, weights: spec.initial_weights(part) },
        )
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
            optimizer: Optimizer::new(spec.blocks(saved.part), steps_per_turnaround(spec, saved.part)),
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
        Packed::pack(&self.master, self.master.len(), Bits::Eight)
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
        let rows = std::mem::take(&mut self.gradient_tokens);
        scale(&mut self.gradient, rows.recip());
        let share = self.optimizer.step(&mut self.master, &self.gradient, pace, &mut self.saved.age, rows);
        self.gradient.fill(0.0);
        let memory = if self.spec.is_expert(self.saved.part) {
            knob("ex_ta", 0.01)
        } else {
            knob("tr_ta", (self.saved.age.turnarounds / 8.0).clamp(1.0, 3.0))
        };
        let memory = memory.min(self.saved.age.turnarounds * knob("ta_young", 1e3));
        blend(&mut self.average, -(-share / memory).exp_m1(), &self.master);
        self.saved.weights = Packed::pack(&self.average, self.average.len(), Bits::Eight);
        self.weights = self.saved.weights.values();
        self.fingerprint = fingerprint(&self.saved.weights);
    }

    /// How long to gather gradients before each step, if they come back `turnaround` after the
    /// forward call or the pull that they belong to.
    pub fn step_interval(&self, turnaround: Duration) -> Duration {
        turnaround
            .div_f32(steps_per_turnaround(&self.spec, self.saved.part))
            .max(Duration::from_nanos(700) * self.weights.len() as u32)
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

fn steps_per_turnaround(spec: &ModelSpec, part: PartId) -> f32 {
    if spec.is_expert(part) { knob("ex_steps", 2.0) } else { knob("tr_steps", 4.0) }
}
