//! Causal self-attention with or without ALiBi, a tile of queries at a time.
//!
//! As in FlashAttention, the backward pass recomputes the attention probabilities, which would otherwise be most of a
//! step's memory. Tiles also skip most of what the causal mask hides.

use std::ops::Range;

use faer::linalg::matmul::matmul;
use faer::{Accum, MatMut, MatRef, Par};

use crate::kernels::device::Attention;
use crate::kernels::matrix::{add_matmul, add_scaled, dot, view};
use crate::kernels::simd::{softmax, with_simd};
use crate::kernels::threads;

const TILE: usize = 64;

/// At this penalty a probability is already negligible.
const ALIBI_PENALTY_MAX: f32 = 30.0;

/// One head of one sequence. Heads share nothing, so each is one thread's work.
struct Head<'a> {
    shape: Attention,
    query: MatRef<'a, f32>,
    /// Every tile reads these two, so they are copied together. Among the other heads' they would evict each other.
    key: Vec<f32>,
    value: Vec<f32>,
    /// The ALiBi bias of each position, as seen from the last position.
    alibi: Vec<f32>,
}

impl Attention {
    pub(super) fn forward(&self, inputs: [&[f32]; 3]) -> Vec<f32> {
        let mut output = vec![0.0; inputs[0].len()];
        threads::for_each(self.blocks_mut(&mut output).into_iter().enumerate(), |(index, mut output)| {
            let (head, mut probs) = (self.head(inputs, index), Vec::new());
            for (tile, keys) in self.tiles() {
                head.probabilities(&tile, keys, &mut probs);
                let values = self.first_rows(&head.value, keys);
                matmul(
                    output.as_mut().get_mut(tile, ..),
                    Accum::Replace,
                    view(&probs, keys),
                    values,
                    1.0,
                    Par::Seq,
                );
            }
        });
        output
    }

    /// The gradients of the query, the key and the value.
    pub(super) fn backward(&self, inputs: [&[f32]; 3], output: &[f32], d_output: &[f32]) -> [Vec<f32>; 3] {
        let (mut gradients, scale) = (inputs.map(|input| vec![0.0; input.len()]), self.scale());
        let [d_queries, d_keys, d_values] = gradients.each_mut().map(|gradient| self.blocks_mut(gradient));
        let places = d_queries.into_iter().zip(d_keys.into_iter().zip(d_values));
        threads::for_each(places.enumerate(), |(index, (mut d_query, (mut key_place, mut value_place)))| {
            let (head, mut probs, mut d_scores) = (self.head(inputs, index), Vec::new(), Vec::new());
            let [output, d_output] = [output, d_output].map(|matrix| self.copied_block(matrix, index));
            let [mut d_key, mut d_value] = [(); 2].map(|()| vec![0.0; head.key.len()]);
            for (tile, keys) in self.tiles() {
                let (d_out, seen) =
                    (view(&d_output, self.head_width).get(tile.clone(), ..), ..keys * self.head_width);
                head.probabilities(&tile, keys, &mut probs);
                add_matmul(&mut d_value[seen], 1.0, view(&probs, keys).transpose(), d_out);

                dot_products(&mut d_scores, d_out, self.first_rows(&head.value, keys), 1.0);
                with_simd(
                    #[inline(always)]
                    || {
                        for (row, (d_row, probs)) in
                            tile.clone().zip(d_scores.chunks_mut(keys).zip(probs.chunks(keys)))
                        {
                            let own = row * self.head_width..(row + 1) * self.head_width;
                            let mean = dot(&d_output[own.clone()], &output[own]);
                            for (d_prob, prob) in d_row.iter_mut().zip(probs) {
                                *d_prob = prob * (*d_prob - mean);
                            }
                        }
                    },
                );

                let (d_scores, keys) = (view(&d_scores, keys), self.first_rows(&head.key, keys));
                matmul(
                    d_query.as_mut().get_mut(tile.clone(), ..),
                    Accum::Replace,
                    d_scores,
                    keys,
                    scale,
                    Par::Seq,
                );
                add_matmul(&mut d_key[seen], scale, d_scores.transpose(), head.query.get(tile, ..));
            }
            key_place.copy_from(view(&d_key, self.head_width));
            value_place.copy_from(view(&d_value, self.head_width));
        });
        gradients
    }

    /// `index` counts the heads of all sequences.
    fn head<'a>(&self, [query, key, value]: [&'a [f32]; 3], index: usize) -> Head<'a> {
        let (sequence, head, width) = (index / self.heads, index % self.heads, self.head_width);
        let slope = if self.has_alibi { (-6.0 * head as f32 / self.heads as f32).exp2() } else { 0.0 };
        Head {
            shape: *self,
            query: view(query, self.heads * width).submatrix(
                sequence * self.queries,
                head * width,
                self.queries,
                width,
            ),
            key: self.copied_block(key, index),
            value: self.copied_block(value, index),
            alibi: (0..self.keys)
                .rev()
                .map(|distance| -(slope * distance as f32).min(ALIBI_PENALTY_MAX))
                .collect(),
        }
    }

    /// One head's share of a matrix that has a row for each key.
    fn copied_block(&self, matrix: &[f32], index: usize) -> Vec<f32> {
        let rows =
            matrix.chunks(self.heads * self.head_width).skip(index / self.heads * self.keys).take(self.keys);
        Vec::from_iter(rows.map(|row| &row[index % self.heads * self.head_width..][..self.head_width]))
            .concat()
    }

    /// Every head's share of a matrix that has a row for each query.
    fn blocks_mut<'a>(&self, matrix: &'a mut [f32]) -> Vec<MatMut<'a, f32>> {
        let (width, mut blocks) = (self.heads * self.head_width, Vec::new());
        for sequence in matrix.chunks_mut(self.queries * width) {
            let mut rest = MatMut::from_row_major_slice_mut(sequence, self.queries, width);
            for _ in 0..self.heads {
                let (block, others) = rest.split_at_col_mut(self.head_width);
                blocks.push(block);
                rest = others;
            }
        }
        blocks
    }

    /// Each tile's queries, and the number of keys that its last query sees.
    fn tiles(&self) -> impl Iterator<Item = (Range<usize>, usize)> {
        let tiles = (0..self.queries).step_by(TILE).map(|start| start..self.queries.min(start + TILE));
        tiles.map(|tile| (tile.clone(), self.keys - self.queries + tile.end))
    }

    fn first_rows<'a>(&self, block: &'a [f32], count: usize) -> MatRef<'a, f32> {
        view(&block[..count * self.head_width], self.head_width)
    }

    fn scale(&self) -> f32 {
        (self.head_width as f32).sqrt().recip()
    }
}

impl Head<'_> {
    /// Fills `probs`, `[tile, keys]`, with the causal softmax of the attention scores.
    fn probabilities(&self, tile: &Range<usize>, keys: usize, probs: &mut Vec<f32>) {
        let Self { shape, query, key, alibi, .. } = self;
        dot_products(probs, query.get(tile.clone(), ..), shape.first_rows(key, keys), shape.scale());
        with_simd(
            #[inline(always)]
            || {
                for (position, row) in (keys - tile.len()..).zip(probs.chunks_mut(keys)) {
                    // Whole vectors are quicker than a ragged end, so the mask is applied to a few more.
                    let (near, far) = row.split_at_mut((position + 1).next_multiple_of(16).min(keys));
                    add_scaled(near, 1.0, &alibi[shape.keys - 1 - position..]);
                    near[position + 1..].fill(f32::NEG_INFINITY);
                    softmax(near);
                    far.fill(0.0);
                }
            },
        );
    }
}

/// Of each row on the left with each on the right.
fn dot_products(products: &mut Vec<f32>, left: MatRef<f32>, right: MatRef<f32>, scale: f32) {
    products.resize(left.nrows() * right.nrows(), 0.0);
    let place = MatMut::from_row_major_slice_mut(products, left.nrows(), right.nrows());
    matmul(place, Accum::Replace, left, right.transpose(), scale, Par::Seq);
}
