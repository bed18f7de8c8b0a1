//! Causal attention as batched products, which skip the tiles that the mask hides. Like the processor's, its backward
//! pass computes the probabilities again.

use hivemesh_model::device::Attention;

use super::product::{Product, TILE_MAX, Triangle, View};
use super::{Gpu, Tensor};

pub struct Heads<'a> {
    gpu: &'a Gpu,
    shape: Attention,
    sequences: usize,
    scale: f32,
}

impl<'a> Heads<'a> {
    pub fn new(gpu: &'a Gpu, shape: Attention, query: &Tensor) -> Self {
        assert_eq!(shape.queries, shape.keys, "only the processor resumes a sequence");
        Self {
            gpu,
            shape,
            sequences: query.rows / shape.keys,
            scale: (shape.head_width as f32).sqrt().recip(),
        }
    }

    pub fn forward(&self, [query, key, value]: &[Tensor; 3]) -> Tensor {
        self.weigh(self.squares(&self.probabilities(query, key)), value, 1.0)
    }

    pub fn backward(&self, [query, key, value]: &[Tensor; 3], d_output: &Tensor) -> [Tensor; 3] {
        let (probabilities, d_scores) = (self.probabilities(query, key), self.match_up(d_output, value, 1.0));
        self.gpu.for_each_row(
            "attention_probabilities_backward",
            &[&probabilities],
            &[&d_scores],
            &[TILE_MAX],
        );
        [
            self.weigh(self.squares(&d_scores), key, self.scale),
            self.weigh(self.squares(&d_scores).transposed(), query, self.scale),
            self.weigh(self.squares(&probabilities).transposed(), d_output, 1.0),
        ]
    }

    fn probabilities(&self, query: &Tensor, key: &Tensor) -> Tensor {
        let (scores, Attention { heads, has_alibi, .. }) =
            (self.match_up(query, key, self.scale), self.shape);
        self.gpu.for_each_row(
            "attention_probabilities",
            &[],
            &[&scores],
            &[TILE_MAX, heads, has_alibi.into()],
        );
        scores
    }

    /// For each head, the lower triangle of `factor · later · earlierᵀ`.
    fn match_up(&self, later: &Tensor, earlier: &Tensor, factor: f32) -> Tensor {
        let squares = self.gpu.tensor(later.rows * self.shape.heads, self.shape.keys);
        let product = Product::of(self.channels(later), self.channels(earlier).transposed());
        self.gpu
            .multiply(self.squares(&squares), Product { factor, triangle: Triangle::LowerOut, ..product });
        squares
    }

    /// For each head, `factor · weights · rows`.
    fn weigh(&self, weights: View, rows: &Tensor, factor: f32) -> Tensor {
        let triangle = if weights.is_transposed { Triangle::UpperLeft } else { Triangle::LowerLeft };
        let (sums, product) =
            (self.gpu.tensor(rows.rows, rows.columns), Product::of(weights, self.channels(rows)));
        self.gpu.multiply(self.channels(&sums), Product { factor, triangle, ..product });
        sums
    }

    /// Each head's channels of each sequence.
    fn channels<'t>(&self, tensor: &'t Tensor) -> View<'t> {
        let Attention { heads, head_width, keys, .. } = self.shape;
        let batch_strides = [keys * tensor.columns, head_width];
        View { stored: [keys, head_width], batch: [self.sequences, heads], batch_strides, ..tensor.view() }
    }

    /// Each head's `[queries, keys]` of each sequence.
    fn squares<'t>(&self, tensor: &'t Tensor) -> View<'t> {
        let Attention { heads, keys, .. } = self.shape;
        let batch_strides = [heads * keys * keys, keys * keys];
        View { stored: [keys, keys], batch: [self.sequences, heads], batch_strides, ..tensor.view() }
    }
}
