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

use burn::tensor::activation::softmax;
use burn::tensor::module::embedding;
use burn::tensor::{Tensor, TensorData};

use crate::device::{device, upload};
use crate::experiment::knob;
use crate::layout::Weight;
use crate::{Batch, ModelSpec};

const NORM_EPSILON: f32 = 1e-6;

/// The transformer, over the given matrices.
pub(crate) struct Transformer<'a> {
    pub spec: &'a ModelSpec,
    pub matrices: &'a BTreeMap<Weight, Tensor<2>>,
    pub batch: &'a Batch,
}

impl Transformer<'_> {
    /// `[N, W]`. Each position takes its channels from the embeddings of the last four tokens: half
    /// from its own, and a quarter, an eighth and an eighth from those before. So the first gate and
    /// experts see a short context from the first step on, long before attention has learned to look.
    pub fn embed(&self) -> Tensor<2> {
        let (b, t, w) = (self.batch.sequences(), self.batch.length(), self.spec.width);
        let tokens = self.batch.inputs().map(|token| token.min(self.spec.vocab as u32 - 1) as i32).collect();
        let tokens = Tensor::from_data(TensorData::new(tokens, [b, t]), &device());
        let embedded = embedding(self.matrices[&Weight::Embedding].clone(), tokens); // [B, T, W]
        let edges = match knob("lags", 2.0) as u32 {
            0 => return embedded.reshape([b * t, w]),
            1 => vec![0, w / 2, w * 3 / 4, w * 7 / 8, w],
            2 => vec![0, w * 3 / 8, w * 11 / 16, w * 7 / 8, w],
            3 => vec![0, w / 2, w * 13 / 16, w],
            _ => vec![0, w * 3 / 8, w * 5 / 8, w * 13 / 16, w * 15 / 16, w],
        };
        let padded = Tensor::cat(vec![Tensor::zeros([b, 4, w], &device()), embedded], 1); // [B, 4 + T, W]
        let from =
            |lag: usize| padded.clone().slice([0..b, 4 - lag..4 - lag + t, edges[lag]..edges[lag + 1]]);
        Tensor::cat((0..edges.len() - 1).map(from).collect(), 2).reshape([b * t, w])
    }

    /// `[N, W]` to `[N, W]`: causal self-attention.
    pub fn attend(&self, layer: usize, h: Tensor<2>) -> Tensor<2> {
        let (b, t, heads, d) =
            (self.batch.sequences(), self.batch.length(), self.spec.heads, self.spec.head_width);
        let x = normalize(h);
        let split = |x: Tensor<2>| x.reshape([b, t, heads, d]).swap_dims(1, 2); // [B, H, T, D]
        let query = split(self.apply(Weight::Query(layer), x.clone()) / (d as f32).sqrt());
        let key = split(self.apply(Weight::Key(layer), x.clone()));
        let value = split(self.apply(Weight::Value(layer), x));
        let affinity = query.matmul(key.swap_dims(2, 3)) + self.distance_penalty(); // [B, H, T, T]
        let seen = softmax(affinity, 3).matmul(value); // [B, H, T, D]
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
            + self.matrices[&Weight::HeadBias].clone().reshape([1, self.spec.vocab])
    }

    /// `[1, H, T, T]`. The model's only sense of position (ALiBi): head `i` pays `2^(-6i/H)` for each
    /// token that it looks back, and none can look ahead.
    fn distance_penalty(&self) -> Tensor<4> {
        let (heads, t) = (self.spec.heads, self.batch.length());
        let mut penalty = vec![f32::NEG_INFINITY; heads * t * t];
        for (index, row) in penalty.chunks_mut(t).enumerate() {
            let (head, position) = (index / t, index % t);
            let slope = (-6.0 * head as f32 / heads as f32).exp2() * knob("slope", 1.0);
            for (distance, penalty) in row[..=position].iter_mut().rev().enumerate() {
                // Past the cap a weight is as good as zero; further still, it would be denormal and slow.
                *penalty = -(slope * distance as f32).min(30.0);
            }
        }
        upload(penalty, t).reshape([1, heads, t, t])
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
