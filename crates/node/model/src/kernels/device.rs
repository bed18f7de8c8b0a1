//! What the transformer needs of the hardware that it runs on.
//!
//! The operations are coarse, so that a device can fuse each one, and keep weights, activations and gradients in its
//! own memory. In the shapes, `N` is the batch's tokens, with its sequences one after another. `d_x` is the gradient
//! of `x`.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{PartId, Version};

pub use crate::codecs::power_sgd::ResidualAge;
pub use crate::costs::bench::DeviceSpeed;
use crate::offload::ExpertJob;
use crate::{LazyGradient, Mamba, ModelSpec, Pass, Quantized, ShardGradient};

/// What a norm adds to the mean square.
pub const NORM_EPSILON: f32 = 1e-6;

/// A target that adds nothing to the loss, and whose row of the gradient is zero.
pub const NOT_LEARNED: u32 = u32::MAX;

/// No operation returns an error. A device that has failed gives NaN for all that is read from it, and a trainer drops
/// a step that has any.
pub trait Device: Send + 'static {
    /// Rows of equal width. A clone is cheap.
    type Tensor: Clone + Send;
    /// What the backward pass of attention or of Mamba wants beside the forward pass's inputs and output.
    type Kept: Send;
    /// What a Mamba block remembers of a sequence so far.
    type MambaState: Default + Send;
    type Gradient: WeightGradient;
    /// Without them, a pass keeps only each stage's input while it waits, and computes the stage again on its way back.
    const KEEPS_ACTIVATIONS: bool = true;

    /// A pass calls it before each stage, and keeps the result until that ends.
    fn wait_for_room(&self) -> Option<Arc<dyn Any>> {
        None
    }

    fn upload(&self, values: &[f32], columns: usize) -> Self::Tensor;
    fn download(&self, tensor: Self::Tensor) -> Vec<f32>;
    fn add(&self, sum: &mut Self::Tensor, more: &Self::Tensor);
    fn append(&self, rows: &mut Self::Tensor, more: &Self::Tensor);

    fn embed(&self, table: StoredMatrix, lookups: &[Lookup]) -> Self::Tensor;
    fn embed_backward(&self, vocab: usize, lookups: &[Lookup], d_h: &Self::Tensor) -> Self::Gradient;

    /// `x · weightsᵀ`
    fn linear(&self, weights: StoredMatrix, x: &Self::Tensor) -> Self::Tensor;
    /// `sum += x · weightsᵀ`, which spares the memory of the product.
    fn add_linear(&self, sum: &mut Self::Tensor, weights: StoredMatrix, x: &Self::Tensor) {
        self.add(sum, &self.linear(weights, x));
    }
    /// `d_y · weights`
    fn input_gradient(&self, weights: StoredMatrix, d_y: &Self::Tensor) -> Self::Tensor;
    /// `d_yᵀ · x`, which needn't be formed until it is read.
    fn weight_gradient(&self, x: &Self::Tensor, d_y: &Self::Tensor) -> Self::Gradient;

    /// Adds a vector to every row.
    fn add_bias(&self, rows: &mut Self::Tensor, bias: StoredMatrix);
    fn bias_gradient(&self, d_rows: &Self::Tensor) -> Self::Gradient;

    /// RMSNorm, with no gain.
    fn norm(&self, x: &Self::Tensor) -> Normed<Self::Tensor>;
    /// Returns the gradient of `x`.
    fn norm_backward(&self, normed: &Normed<Self::Tensor>, d_rows: Self::Tensor) -> Self::Tensor;

    /// Causal attention. The query, the key, the value and the output all have `heads · head_width` columns.
    fn attention(&self, shape: Attention, inputs: &[Self::Tensor; 3]) -> (Self::Tensor, Self::Kept);
    fn attention_backward(
        &self,
        shape: Attention,
        inputs: &[Self::Tensor; 3],
        output: &Self::Tensor,
        kept: Self::Kept,
        d_output: &Self::Tensor,
    ) -> [Self::Tensor; 3];

    /// All of a Mamba-2 block between its input's projection and its norm; `cpu/mamba.rs` has the formulas. With a
    /// `state` there is one sequence, which goes on from that state and updates it.
    fn mamba(
        &self,
        mixer: Mixer,
        projected: &Self::Tensor,
        state: Option<&mut Self::MambaState>,
    ) -> (Self::Tensor, Self::Kept);
    /// Returns the gradients of `projected` and of the mixer's vectors.
    fn mamba_backward(
        &self,
        mixer: Mixer,
        projected: &Self::Tensor,
        kept: Self::Kept,
        d_output: &Self::Tensor,
    ) -> (Self::Tensor, Self::Gradient);

    /// The summed loss in nats, and the gradient of the logits. A target may be [`NOT_LEARNED`].
    fn cross_entropy(&self, logits: Self::Tensor, targets: &[u32]) -> (f32, Self::Tensor);

    /// The head, the loss and their backward pass, if this device has a quicker way than one operation after another.
    fn learn_head(&self, _head: Head, _x: &Self::Tensor, _targets: &[u32]) -> Option<HeadLoss<Self>> {
        None
    }
}

/// The logits are `x · weightsᵀ + bias`. With a gate, each row's bias is first multiplied by `x · gateᵀ`.
#[derive(Clone, Copy)]
pub struct Head<'a> {
    pub weights: StoredMatrix<'a>,
    pub bias: StoredMatrix<'a>,
    pub bias_gate: Option<StoredMatrix<'a>>,
}

/// The summed loss, and its gradients.
pub struct HeadLoss<D: Device + ?Sized> {
    pub nats: f32,
    pub d_x: D::Tensor,
    pub d_weights: D::Gradient,
    pub d_bias: D::Gradient,
}

/// The gradient of one whole matrix, summed over a batch, in whatever form its device keeps it.
pub trait WeightGradient: Any + Send + Sync {
    /// These rows of it, as plain numbers.
    fn rows(&self, rows: Range<usize>) -> Vec<f32>;

    /// A device that keeps error feedback of its own gives what [`crate::ErrorFeedback::compress`] would for each shard.
    /// `None` leaves them all to that.
    fn compress(
        &self,
        _shards: &EqualShards,
        _tokens: u32,
        _bytes: usize,
    ) -> Option<Vec<Option<ShardGradient>>> {
        None
    }

    /// The same for [`crate::ErrorFeedback::hold`]. Returns whether the device has taken them.
    fn hold(&self, _shards: &EqualShards) -> bool {
        false
    }
}

/// Consecutive shards of one matrix that have the same size.
pub struct EqualShards {
    pub first: PartId,
    /// The first one's.
    pub rows: Range<usize>,
    /// For each shard that is to be pushed, the version of its weights and the most that its residual's age may be.
    pub wanted: Vec<Option<(Version, u8)>>,
}

impl EqualShards {
    /// Divides a stage's gradients into such runs.
    pub fn runs(gradients: &[(PartId, LazyGradient)]) -> impl Iterator<Item = &[(PartId, LazyGradient)]> {
        gradients.chunk_by(|(_, a), (_, b)| {
            Arc::ptr_eq(&a.of_matrix, &b.of_matrix) && a.rows.len() == b.rows.len()
        })
    }
}

/// One of the trunk's matrices, as its owners serve it. A shard never changes behind its `Arc`, so a device may keep a
/// copy of it for as long as that lives.
#[derive(Clone, Copy)]
pub struct StoredMatrix<'a> {
    /// `[outputs, inputs]`
    pub shape: [usize; 2],
    /// Consecutive ranges of whole rows.
    pub shards: &'a [Arc<Quantized>],
}

impl StoredMatrix<'_> {
    /// In row order.
    pub fn values(&self) -> Vec<f32> {
        let (mut values, mut start) = (vec![0.0; self.shape[0] * self.shape[1]], 0);
        for shard in self.shards {
            shard.dequantize_into(&mut values[start..][..shard.width()]);
            start += shard.width();
        }
        values
    }
}

/// For each of `N` positions, the token whose embedding fills these channels. Without one they are zero.
#[derive(Clone)]
pub struct Lookup {
    pub channels: Range<usize>,
    pub tokens: Vec<Option<u32>>,
}

/// Rows that were scaled to a root mean square of 1, and what each was scaled by, `[N, 1]`.
pub struct Normed<Tensor> {
    pub rows: Tensor,
    pub factors: Tensor,
}

#[derive(Clone, Copy)]
pub struct Attention {
    pub heads: usize,
    pub head_width: usize,
    /// In each sequence. The queries belong to the last of the keys' positions.
    pub queries: usize,
    pub keys: usize,
    /// Whether head `i` of `H` subtracts `min(30, distance · 2^(-6i/H))` from its scores.
    pub has_alibi: bool,
}

/// One Mamba block.
#[derive(Clone, Copy)]
pub struct Mixer<'a> {
    pub sizes: Mamba,
    /// See [`Mamba::split_vectors`].
    pub vectors: StoredMatrix<'a>,
    /// Of each sequence.
    pub length: usize,
}

/// Hardware beside the processor, to which a trainer offers its steps.
pub trait Accelerator: std::fmt::Debug + Send + Sync {
    /// Takes a pass over so many `tokens`, which has read nothing yet. Without a lease it stays on the processor.
    fn offer(&self, pass: Pass, spec: &ModelSpec, tokens: usize) -> (Pass, Option<Arc<dyn Lease>>);

    /// Does a hosted expert's job, or leaves it to the processor. It returns within a moment, whatever the hardware does.
    fn run(&self, _job: ExpertJob) -> Option<Vec<Vec<f32>>> {
        None
    }

    /// Whether it is likely to take forward calls of so many rows, which are then not divided among the cores.
    fn takes_rows(&self, _rows: usize) -> bool {
        false
    }
}

/// One step's use of an [`Accelerator`]. Keep it until the step's gradients have been read.
pub trait Lease: Send + Sync {
    /// Runs a job that uses the pass or its gradients. Hardware may hang, so that must not be a thread that others need.
    fn run(&self, job: Box<dyn FnOnce() + Send>);
    /// How long the last job would still run. Only simulated hardware, which does a job at once, needs to say.
    fn time_left(&self) -> Duration {
        Duration::ZERO
    }
    /// Whether anything that the pass has given may be wrong. Nothing of it may be sent after that.
    fn has_failed(&self) -> bool;
}
