//! The trunk's computation: a causal transformer whose feed-forward layers are elsewhere.
//!
//! ```text
//! h = embed(tokens)
//! for each round:
//!     for each layer of the round:
//!         h += attention(norm(h))
//!         x = down(norm(h))              sent to the top-k experts of gate(norm(h))
//!     for each layer of the round:       ... once their replies are in
//!         h += up(mix(replies))          see moe.rs
//! logits = lm_head(norm(h))
//! ```
//!
//! Each operation is followed by its own backward pass, which is written out by hand, so that a step keeps
//! only what it needs while it waits for experts (journal/trunk-arithmetic.md). `d_x` is the gradient of `x`.
//!
//! In the shapes, `N` is the batch's tokens, `W` the width, `H` heads, `D` the head width and `E` the
//! experts' width. Every matrix is a slice in row order.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::architecture::layout::Weight;
use crate::kernels::attention::{AttentionActivations, CausalAttention};
use crate::kernels::matrix::{add_scaled, dot, scale, view};
use crate::kernels::simd::{softmax, with_simd};
use crate::{Batch, Trunk};

const NORM_EPSILON: f32 = 1e-6;

/// Where the channels of the current token, and of each token before it, begin and end, in sixteenths of the width.
const LAG_EDGES: [usize; 5] = [0, 6, 11, 14, 16];

pub(crate) struct Transformer {
    pub trunk: Trunk,
    pub batch: Batch,
    /// Of the matrices that the backward pass has been through, each summed over the batch.
    pub gradients: BTreeMap<Weight, Vec<f32>>,
}

/// What one layer keeps for its backward pass.
pub(crate) struct Activations {
    before_attention: RmsNorm,
    attended: AttentionActivations,
    before_experts: RmsNorm,
}

impl Transformer {
    /// `[N, W]`. With a lagged embedding, each position takes its channels from the embeddings of the last four
    /// tokens. So the first gate and experts see a short context from the first step on, long before attention
    /// has learned where to look.
    pub fn embed(&self) -> Vec<f32> {
        let (table, mut h) =
            (self.trunk.matrix(Weight::Embedding), vec![0.0; self.batch.tokens() * self.trunk.spec.width]);
        self.for_each_embedding(|in_h, in_table| h[in_h].copy_from_slice(&table[in_table]));
        h
    }

    pub fn embed_backward(&mut self, d_h: &[f32]) {
        let mut d_table = vec![0.0; self.trunk.spec.vocab * self.trunk.spec.width];
        self.for_each_embedding(|in_h, in_table| add_scaled(&mut d_table[in_table], 1.0, &d_h[in_h]));
        self.gradients.insert(Weight::Embedding, d_table);
    }

    fn for_each_embedding(&self, mut visit: impl FnMut(Range<usize>, Range<usize>)) {
        let (width, tokens) = (self.trunk.spec.width, self.within_vocabulary(self.batch.inputs()));
        let edges: &[usize] = if self.trunk.spec.has_lagged_embedding() { &LAG_EDGES } else { &[0, 16] };
        for position in 0..tokens.len() {
            for (lag, edges) in edges.windows(2).enumerate().take(position % self.batch.length() + 1) {
                let channels =
                    |row: usize| row * width + edges[0] * width / 16..row * width + edges[1] * width / 16;
                visit(channels(position), channels(tokens[position - lag]));
            }
        }
    }

    /// Adds the layer's attention to `h`. Returns the experts' input `[N, E]` and the gate's scores `[N, gate width]`.
    pub fn layer(&self, layer: usize, h: &mut [f32]) -> (Vec<f32>, Vec<f32>, Activations) {
        let before_attention = RmsNorm::of(h, self.trunk.spec.width);
        let project = |weight| self.linear(weight, &before_attention.rows); // [N, H·D]
        let attended = self
            .attention()
            .forward([Weight::Query(layer), Weight::Key(layer), Weight::Value(layer)].map(project));
        add_scaled(h, 1.0, &self.linear(Weight::Output(layer), &attended.output));

        let before_experts = RmsNorm::of(h, self.trunk.spec.width);
        let x = self.linear(Weight::Down(layer), &before_experts.rows);
        let scores = self.linear(Weight::Gate(layer), &before_experts.rows);
        (x, scores, Activations { before_attention, attended, before_experts })
    }

    /// `d_h` comes as the gradient of `h` after the layer, and leaves as that of `h` before it.
    pub fn layer_backward(
        &mut self,
        layer: usize,
        activations: Activations,
        d_x: &[f32],
        d_scores: &[f32],
        d_h: &mut [f32],
    ) {
        let Activations { before_attention, attended, before_experts } = activations;
        let mut d_rows = self.linear_backward(Weight::Down(layer), &before_experts.rows, d_x);
        add_scaled(
            &mut d_rows,
            1.0,
            &self.linear_backward(Weight::Gate(layer), &before_experts.rows, d_scores),
        );
        before_experts.backward(&d_rows, d_h);

        let d_output = self.linear_backward(Weight::Output(layer), &attended.output, d_h);
        let [d_query, d_key, d_value] = self.attention().backward(&attended, &d_output);
        let mut d_rows = self.linear_backward(Weight::Query(layer), &before_attention.rows, &d_query);
        add_scaled(
            &mut d_rows,
            1.0,
            &self.linear_backward(Weight::Key(layer), &before_attention.rows, &d_key),
        );
        add_scaled(
            &mut d_rows,
            1.0,
            &self.linear_backward(Weight::Value(layer), &before_attention.rows, &d_value),
        );
        before_attention.backward(&d_rows, d_h);
    }

    /// Adds the experts' mixed output `[N, E]` to `h`.
    pub fn add_experts(&self, layer: usize, mixed: &[f32], h: &mut [f32]) {
        add_scaled(h, 1.0, &self.linear(Weight::Up(layer), mixed));
    }

    /// Returns the gradient of `mixed`.
    pub fn add_experts_backward(&mut self, layer: usize, mixed: &[f32], d_h: &[f32]) -> Vec<f32> {
        self.linear_backward(Weight::Up(layer), mixed, d_h)
    }

    /// Logits `[N, vocab]`.
    pub fn lm_head(&self, h: &RmsNorm) -> Vec<f32> {
        let (mut logits, bias) = (self.linear(Weight::Head, &h.rows), self.trunk.matrix(Weight::HeadBias));
        logits.chunks_mut(bias.len()).for_each(|row| add_scaled(row, 1.0, &bias));
        logits
    }

    /// Returns the gradient of the residual stream.
    pub fn lm_head_backward(&mut self, h: &RmsNorm, d_logits: &[f32]) -> Vec<f32> {
        let (mut d_bias, mut d_h) = (vec![0.0; self.trunk.spec.vocab], vec![0.0; h.rows.len()]);
        d_logits.chunks(d_bias.len()).for_each(|row| add_scaled(&mut d_bias, 1.0, row));
        self.gradients.insert(Weight::HeadBias, d_bias);
        h.backward(&self.linear_backward(Weight::Head, &h.rows, d_logits), &mut d_h);
        d_h
    }

    /// The batch's loss in nats. It leaves the loss's gradient in place of the logits.
    pub fn cross_entropy(&self, logits: &mut [f32]) -> f32 {
        let targets = self.within_vocabulary(self.batch.targets());
        let negative_log_likelihood = |(row, target): (&mut [f32], usize)| {
            let logit = row[target];
            let log_sum_exp = with_simd(
                #[inline(always)]
                || softmax(row),
            );
            row[target] -= 1.0;
            f64::from(log_sum_exp - logit)
        };
        logits.chunks_mut(self.trunk.spec.vocab).zip(targets).map(negative_log_likelihood).sum::<f64>() as f32
    }

    /// `x · weightᵀ`. The projections around the experts are absent where they are as wide as the trunk.
    fn linear(&self, weight: Weight, x: &[f32]) -> Vec<f32> {
        let (matrix, [_, inputs]) = (self.trunk.matrix(weight), weight.shape(&self.trunk.spec));
        match matrix.is_empty() {
            true => x.to_vec(),
            false => self.trunk.device.matmul(view(x, inputs), view(&matrix, inputs).transpose()),
        }
    }

    /// Keeps the weight's gradient, and returns that of `x`.
    fn linear_backward(&mut self, weight: Weight, x: &[f32], d_y: &[f32]) -> Vec<f32> {
        let (matrix, [outputs, inputs]) = (self.trunk.matrix(weight), weight.shape(&self.trunk.spec));
        if matrix.is_empty() {
            return d_y.to_vec();
        }
        let (device, d_y) = (&self.trunk.device, view(d_y, outputs));
        self.gradients.insert(weight, device.matmul(d_y.transpose(), view(x, inputs)));
        device.matmul(d_y, view(&matrix, inputs))
    }

    fn attention(&self) -> CausalAttention {
        CausalAttention {
            heads: self.trunk.spec.heads,
            head_width: self.trunk.spec.head_width,
            length: self.batch.length(),
        }
    }

    /// A token outside the vocabulary is taken for its last, rather than read out of bounds.
    fn within_vocabulary(&self, tokens: impl Iterator<Item = u32>) -> Vec<usize> {
        tokens.map(|token| (token as usize).min(self.trunk.spec.vocab - 1)).collect()
    }
}

/// Rows scaled to a root mean square of 1 (RMSNorm, with no gain), and what each was scaled by.
pub(crate) struct RmsNorm {
    pub rows: Vec<f32>,
    factors: Vec<f32>,
}

impl RmsNorm {
    pub fn of(rows: &[f32], width: usize) -> Self {
        let mut rows = rows.to_vec();
        let normalize = |row: &mut [f32]| {
            let factor = (dot(row, row) / width as f32 + NORM_EPSILON).sqrt().recip();
            scale(row, factor);
            factor
        };
        let factors = rows.chunks_mut(width).map(normalize).collect();
        Self { rows, factors }
    }

    /// Adds to the gradient of the rows as they were before.
    pub fn backward(&self, d_rows: &[f32], d_before: &mut [f32]) {
        let width = self.rows.len() / self.factors.len();
        let rows = self.rows.chunks(width).zip(d_rows.chunks(width)).zip(&self.factors);
        for (d_before, ((row, d_row), factor)) in d_before.chunks_mut(width).zip(rows) {
            let along = dot(row, d_row) / width as f32;
            for (d_before, (value, d_value)) in d_before.iter_mut().zip(row.iter().zip(d_row)) {
                *d_before += factor * (d_value - along * value);
            }
        }
    }
}
