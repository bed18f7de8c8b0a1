//! The trunk's forward computation: a causal transformer whose feed-forward layers are elsewhere.
//!
//! ```text
//! h = embed(tokens)
//! for each round:
//!     for each layer of the round:
//!         h += attend(h)
//!         x, scores = ask(h)             the scores choose the experts that get x
//!     for each layer of the round:       ... once their replies are in
//!         h += absorb(mix(replies))      see mixture.rs
//! logits = predict(h)
//! ```
//!
//! In the shapes, `B` is sequences, `T` their length, `N = B·T`, `W` the width, `H` heads, `D` the
//! head width and `E` the experts' width.

use std::collections::BTreeMap;

use burn::tensor::Tensor;
use burn::tensor::activation::softmax;
use burn::tensor::module::embedding;

use crate::layout::Weight;
use crate::{Batch, ModelSpec, Processor, Trunk};

const NORM_EPSILON: f32 = 1e-6;

/// Where the channels of the current token, and of each token before it, begin and end, in sixteenths of the width.
const LAG_EDGES: [usize; 5] = [0, 6, 11, 14, 16];

/// A CPU attends for this many positions at a time, and so skips most of what the causal mask would hide.
const CPU_TILE: usize = 128;

pub(crate) struct Transformer<'a> {
    pub trunk: &'a Trunk,
    /// The trunk's, as leaves of the graph that is being recorded.
    pub matrices: &'a BTreeMap<Weight, Tensor<2>>,
    pub batch: &'a Batch,
}

impl Transformer<'_> {
    /// `[N, W]`. Each position takes its channels from the embeddings of the last four tokens. So the
    /// first gate and experts see a short context from the first step on, long before attention has
    /// learned where to look.
    pub fn embed(&self) -> Tensor<2> {
        let (spec, b, t) = (&self.trunk.spec, self.batch.sequences(), self.batch.length());
        let tokens = self.trunk.processor.upload_tokens(self.batch.inputs(), spec.vocab, t); // [B, T]
        let embedded = embedding(self.matrices[&Weight::Embedding].clone(), tokens); // [B, T, W]
        let before_the_start = Tensor::zeros([b, 3, spec.width], &embedded.device());
        let padded = Tensor::cat(vec![before_the_start, embedded], 1); // [B, 3 + T, W]
        let edge = |lag: usize| LAG_EDGES[lag] * spec.width / 16;
        let from = |lag: usize| padded.clone().slice([0..b, 3 - lag..3 - lag + t, edge(lag)..edge(lag + 1)]);
        Tensor::cat((0..4).map(from).collect(), 2).reshape([b * t, spec.width])
    }

    /// `[N, W]` to `[N, W]`: causal self-attention.
    pub fn attend(&self, layer: usize, h: Tensor<2>) -> Tensor<2> {
        let (b, t) = (self.batch.sequences(), self.batch.length());
        let (heads, d) = (self.trunk.spec.heads, self.trunk.spec.head_width);
        let x = normalize(h);
        let split = |x: Tensor<2>| x.reshape([b, t, heads, d]).swap_dims(1, 2); // [B, H, T, D]
        let query = split(self.apply(Weight::Query(layer), x.clone()) / (d as f32).sqrt());
        let key = split(self.apply(Weight::Key(layer), x.clone()));
        let value = split(self.apply(Weight::Value(layer), x));

        let [_, _, tile, context] = self.trunk.distance_penalty.dims();
        let seen_from = |start: usize| {
            let end = t.min(start + tile);
            let (query, key, value) =
                (positions(&query, start, end), positions(&key, 0, end), positions(&value, 0, end));
            let penalty = positions(&self.trunk.distance_penalty, tile - (end - start), tile).narrow(
                3,
                context - end,
                end,
            );
            let affinity = query.matmul(key.swap_dims(2, 3)) + penalty; // [B, H, end - start, end]
            softmax(affinity, 3).matmul(value) // [B, H, end - start, D]
        };
        let seen = Tensor::cat((0..t).step_by(tile).map(seen_from).collect(), 2); // [B, H, T, D]
        self.apply(Weight::Output(layer), seen.swap_dims(1, 2).reshape([b * t, heads * d]))
    }

    /// `[N, W]` to the experts' input `[N, E]` and the gate's scores `[N, gate width]`.
    pub fn ask(&self, layer: usize, h: Tensor<2>) -> (Tensor<2>, Tensor<2>) {
        let x = normalize(h);
        let scores = self.apply(Weight::Gate(layer), x.clone());
        (self.apply_if_present(Weight::Down(layer), x), scores)
    }

    /// The experts' mixed output `[N, E]` to `[N, W]`.
    pub fn absorb(&self, layer: usize, mixed: Tensor<2>) -> Tensor<2> {
        self.apply_if_present(Weight::Up(layer), mixed)
    }

    /// `[N, W]` to logits `[N, vocab]`.
    pub fn predict(&self, h: Tensor<2>) -> Tensor<2> {
        self.apply(Weight::Head, normalize(h))
            + self.matrices[&Weight::HeadBias].clone().reshape([1, self.trunk.spec.vocab])
    }

    fn apply(&self, weight: Weight, x: Tensor<2>) -> Tensor<2> {
        x.matmul(self.matrices[&weight].clone().transpose())
    }

    fn apply_if_present(&self, weight: Weight, x: Tensor<2>) -> Tensor<2> {
        if self.matrices.contains_key(&weight) { self.apply(weight, x) } else { x }
    }
}

/// Scales each row to a root mean square of 1.
fn normalize(h: Tensor<2>) -> Tensor<2> {
    let size = (h.clone().square().mean_dim(1) + NORM_EPSILON).sqrt(); // [N, 1]
    h * size.recip()
}

/// Part of a `[B, H, T, _]` tensor. The whole is passed on as it is, since a slice costs a copy going back.
fn positions(x: &Tensor<4>, start: usize, end: usize) -> Tensor<4> {
    if end - start == x.dims()[2] { x.clone() } else { x.clone().narrow(2, start, end - start) }
}

/// `[1, H, tile, context]`: what the context's last positions add to their affinity for each position.
/// It is the model's only sense of distance (ALiBi): head `i` pays `2^(-6i/H)` for each token that
/// it looks back, and none can look ahead.
pub(crate) fn distance_penalty(spec: &ModelSpec, processor: &Processor) -> Tensor<4> {
    // By here a weight is as good as zero; much further, it would be denormal and slow.
    const PENALTY_MAX: f32 = 30.0;
    let tile = if processor.is_gpu() { spec.context } else { spec.context.min(CPU_TILE) };
    let mut penalty = vec![-1e9; spec.heads * tile * spec.context];
    for (index, row) in penalty.chunks_mut(spec.context).enumerate() {
        let (head, position) = (index / tile, spec.context - tile + index % tile);
        let slope = (-6.0 * head as f32 / spec.heads as f32).exp2();
        for (distance, penalty) in row[..=position].iter_mut().rev().enumerate() {
            *penalty = -(slope * distance as f32).min(PENALTY_MAX);
        }
    }
    processor.upload(penalty, spec.context).reshape([1, spec.heads, tile, spec.context])
}
