//! Causal self-attention with or without ALiBi, a tile of queries at a time.
//!
//! As in FlashAttention, the backward pass recomputes the attention probabilities, which would otherwise be most of a
//! step's memory. Tiles also skip most of what the causal mask hides.

use std::ops::Range;

use faer::linalg::matmul::matmul;
use faer::{Accum, MatMut, MatRef, Par};

use crate::kernels::device::Attention;
use crate::kernels::matrix::{add_scaled, dot, view};
use crate::kernels::simd::{softmax, with_simd};

const TILE: usize = 128;

/// At this penalty a probability is already negligible.
const ALIBI_PENALTY_MAX: f32 = 30.0;

/// Consecutive queries of one sequence, for one head.
struct Tile<'a> {
    channels: Range<usize>,
    /// The queries' rows. The keys' run from the sequence's start to the last query.
    query_rows: Range<usize>,
    key_rows: Range<usize>,
    /// The ALiBi bias of each position in a whole sequence, as seen from the last position.
    alibi: &'a [f32],
}

impl Attention {
    pub(super) fn forward(&self, [query, key, value]: [&[f32]; 3]) -> Vec<f32> {
        let (mut output, mut probs) = (vec![0.0; query.len()], Vec::new());
        self.for_each_tile(query.len(), |tile| {
            self.probabilities(tile, query, key, &mut probs);
            let (probs, values) =
                (view(&probs, tile.key_rows.len()), self.head_block(value, tile, &tile.key_rows));
            matmul(
                self.head_block_mut(&mut output, tile, &tile.query_rows),
                Accum::Replace,
                probs,
                values,
                1.0,
                Par::Seq,
            );
        });
        output
    }

    /// The gradients of the query, the key and the value.
    pub(super) fn backward(
        &self,
        [query, key, value]: [&[f32]; 3],
        output: &[f32],
        d_output: &[f32],
    ) -> [Vec<f32>; 3] {
        let [mut d_query, mut d_key, mut d_value] = [(); 3].map(|()| vec![0.0; query.len()]);
        let (mut probs, mut d_scores) = (Vec::new(), Vec::new());
        let (width, scale) = (self.heads * self.head_width, self.scale());
        self.for_each_tile(query.len(), |tile| {
            let (Tile { query_rows, key_rows, channels, .. }, d_out) =
                (tile, self.head_block(d_output, tile, &tile.query_rows));
            self.probabilities(tile, query, key, &mut probs);
            let d_values = self.head_block_mut(&mut d_value, tile, key_rows);
            matmul(d_values, Accum::Add, view(&probs, key_rows.len()).transpose(), d_out, 1.0, Par::Seq);

            d_scores.resize(probs.len(), 0.0);
            let d_probs = MatMut::from_row_major_slice_mut(&mut d_scores, query_rows.len(), key_rows.len());
            matmul(
                d_probs,
                Accum::Replace,
                d_out,
                self.head_block(value, tile, key_rows).transpose(),
                1.0,
                Par::Seq,
            );
            for (row, (d_row, probs)) in
                query_rows.clone().zip(d_scores.chunks_mut(key_rows.len()).zip(probs.chunks(key_rows.len())))
            {
                let own = row * width + channels.start..row * width + channels.end;
                let mean = dot(&d_output[own.clone()], &output[own]);
                d_row.iter_mut().zip(probs).for_each(|(d_prob, prob)| *d_prob = prob * (*d_prob - mean));
            }

            let d_scores = view(&d_scores, key_rows.len());
            let (keys, queries) =
                (self.head_block(key, tile, key_rows), self.head_block(query, tile, query_rows));
            matmul(
                self.head_block_mut(&mut d_query, tile, query_rows),
                Accum::Replace,
                d_scores,
                keys,
                scale,
                Par::Seq,
            );
            matmul(
                self.head_block_mut(&mut d_key, tile, key_rows),
                Accum::Add,
                d_scores.transpose(),
                queries,
                scale,
                Par::Seq,
            );
        });
        [d_query, d_key, d_value]
    }

    /// Fills `probs`, `[query_rows, key_rows]`, with the causal softmax of the attention scores.
    fn probabilities(&self, tile: &Tile, query: &[f32], key: &[f32], probs: &mut Vec<f32>) {
        let Tile { query_rows, key_rows, alibi, .. } = tile;
        probs.resize(query_rows.len() * key_rows.len(), 0.0);
        let scores = MatMut::from_row_major_slice_mut(probs, query_rows.len(), key_rows.len());
        let (queries, keys) =
            (self.head_block(query, tile, query_rows), self.head_block(key, tile, key_rows));
        matmul(scores, Accum::Replace, queries, keys.transpose(), self.scale(), Par::Seq);
        with_simd(
            #[inline(always)]
            || {
                for (position, row) in
                    (key_rows.len() - query_rows.len()..).zip(probs.chunks_mut(key_rows.len()))
                {
                    // Whole vectors are quicker than a ragged end, so the mask is applied to a few more.
                    let (near, far) =
                        row.split_at_mut((position + 1).next_multiple_of(16).min(key_rows.len()));
                    add_scaled(near, 1.0, &alibi[self.keys - 1 - position..]);
                    near[position + 1..].fill(f32::NEG_INFINITY);
                    softmax(near);
                    far.fill(0.0);
                }
            },
        );
    }

    /// `len` is that of all the queries together.
    fn for_each_tile(&self, len: usize, mut visit: impl FnMut(&Tile)) {
        let sequences = len / (self.queries * self.heads * self.head_width);
        for head in 0..self.heads {
            let slope = if self.has_alibi { (-6.0 * head as f32 / self.heads as f32).exp2() } else { 0.0 };
            let alibi: Vec<f32> = (0..self.keys)
                .rev()
                .map(|distance| -(slope * distance as f32).min(ALIBI_PENALTY_MAX))
                .collect();
            for sequence in 0..sequences {
                for start in (0..self.queries).step_by(TILE) {
                    let end = (start + TILE).min(self.queries);
                    visit(&Tile {
                        channels: head * self.head_width..(head + 1) * self.head_width,
                        query_rows: sequence * self.queries + start..sequence * self.queries + end,
                        key_rows: sequence * self.keys..(sequence + 1) * self.keys - (self.queries - end),
                        alibi: &alibi,
                    });
                }
            }
        }
    }

    fn scale(&self) -> f32 {
        (self.head_width as f32).sqrt().recip()
    }

    fn head_block<'a>(&self, matrix: &'a [f32], tile: &Tile, rows: &Range<usize>) -> MatRef<'a, f32> {
        view(matrix, self.heads * self.head_width).get(rows.clone(), tile.channels.clone())
    }

    fn head_block_mut<'a>(&self, matrix: &'a mut [f32], tile: &Tile, rows: &Range<usize>) -> MatMut<'a, f32> {
        let width = self.heads * self.head_width;
        let height = matrix.len() / width;
        MatMut::from_row_major_slice_mut(matrix, height, width).get_mut(rows.clone(), tile.channels.clone())
    }
}
