//! Causal self-attention with or without ALiBi, a block of queries by a block of keys at a time.
//!
//! As in FlashAttention, the backward pass recomputes the attention probabilities, which would otherwise be most of a
//! step's memory, from each query's log-sum-exp. Blocks also skip most of what the causal mask hides.

use std::ops::Range;

use faer::{Accum, MatMut, MatRef};

use crate::kernels::device::Attention;
use crate::kernels::matrix::{add_scaled, dot, resized, scale, view};
use crate::kernels::product::{Factor, Precision, Side};
use crate::kernels::simd::{exp_of_negative, softmax, with_simd};
use crate::kernels::threads;

/// The positions in a block. Two blocks of scores stay near the first-level cache.
const BLOCK: usize = 128;

/// At this penalty a probability is already negligible.
const ALIBI_PENALTY_MAX: f32 = 30.0;

/// One head of one sequence. Heads share nothing, so each is one thread's work.
struct Head {
    shape: Attention,
    precision: Precision,
    /// Copies, since among the other heads' these would evict each other. The query includes the scores' scale.
    query: Vec<f32>,
    key: Vec<f32>,
    value: Vec<f32>,
    /// The ALiBi bias of each position, as seen from the last position.
    alibi: Vec<f32>,
}

impl Attention {
    /// Also returns the log-sum-exp of each query's scores, head by head.
    pub(super) fn forward(&self, precision: Precision, inputs: [&[f32]; 3]) -> (Vec<f32>, Vec<f32>) {
        let mut output = vec![0.0; inputs[0].len()];
        let places = self.heads_mut(&mut output).into_iter().enumerate();
        let log_sums = threads::map(places, |(index, mut place)| {
            let (own, log_sums) = self.head(precision, inputs, index).forward();
            place.copy_from(view(&own, self.head_width));
            log_sums
        });
        (output, log_sums.concat())
    }

    /// The gradients of the query, the key and the value. Each key must have a query.
    pub(super) fn backward(
        &self,
        precision: Precision,
        inputs: [&[f32]; 3],
        (output, log_sums): (&[f32], &[f32]),
        d_output: &[f32],
    ) -> [Vec<f32>; 3] {
        let mut gradients = inputs.map(|input| vec![0.0; input.len()]);
        let [d_queries, d_keys, d_values] = gradients.each_mut().map(|gradient| self.heads_mut(gradient));
        let places = d_queries.into_iter().zip(d_keys).zip(d_values).zip(log_sums.chunks(self.queries));
        threads::for_each(places.enumerate(), |(index, (((d_query, d_key), d_value), log_sums))| {
            let [output, d_output] =
                [output, d_output].map(|matrix| self.copied_head(matrix, self.queries, index));
            let own = self.head(precision, inputs, index).backward(&output, log_sums, &d_output);
            for (mut place, own) in [d_query, d_key, d_value].into_iter().zip(own) {
                place.copy_from(view(&own, self.head_width));
            }
        });
        gradients
    }

    /// `index` counts the heads of all sequences.
    fn head(&self, precision: Precision, [query, key, value]: [&[f32]; 3], index: usize) -> Head {
        let head = index % self.heads;
        let slope = if self.has_alibi { (-6.0 * head as f32 / self.heads as f32).exp2() } else { 0.0 };
        let is_rounded = precision.rounds([self.queries, self.head_width, self.keys]);
        let mut query = self.copied_head(query, self.queries, index);
        scale(&mut query, self.scale());
        Head {
            shape: *self,
            precision: if is_rounded { precision } else { Precision::Full },
            query,
            key: self.copied_head(key, self.keys, index),
            value: self.copied_head(value, self.keys, index),
            alibi: (0..self.keys)
                .rev()
                .map(|distance| -(slope * distance as f32).min(ALIBI_PENALTY_MAX))
                .collect(),
        }
    }

    /// One head's share of a matrix that has so many `rows` for each sequence.
    fn copied_head(&self, matrix: &[f32], rows: usize, index: usize) -> Vec<f32> {
        let rows = matrix.chunks(self.heads * self.head_width).skip(index / self.heads * rows).take(rows);
        Vec::from_iter(rows.map(|row| &row[index % self.heads * self.head_width..][..self.head_width]))
            .concat()
    }

    /// Every head's share of a matrix that has a row for each query.
    fn heads_mut<'a>(&self, matrix: &'a mut [f32]) -> Vec<MatMut<'a, f32>> {
        let (width, mut heads) = (self.heads * self.head_width, Vec::new());
        for sequence in matrix.chunks_mut(self.queries * width) {
            let mut rest = MatMut::from_row_major_slice_mut(sequence, self.queries, width);
            for _ in 0..self.heads {
                let (head, others) = rest.split_at_col_mut(self.head_width);
                heads.push(head);
                rest = others;
            }
        }
        heads
    }

    fn scale(&self) -> f32 {
        (self.head_width as f32).sqrt().recip()
    }
}

impl Head {
    fn forward(&self) -> (Vec<f32>, Vec<f32>) {
        let Attention { queries, keys, .. } = self.shape;
        let (key_columns, values) =
            (self.right_blocks(&self.key, true), self.right_blocks(&self.value, false));
        let (mut output, mut log_sums, mut probs) = (vec![0.0; self.query.len()], Vec::new(), Vec::new());
        for own in blocks(queries) {
            let first = keys - queries + own.start;
            let seen = (first + own.len()).next_multiple_of(BLOCK).min(keys);
            let query = self.left(self.rows(&self.query, &own));
            for (block, key) in blocks(seen).zip(&key_columns) {
                query.multiply(resized(&mut probs, own.len(), seen).get_mut(.., block), Accum::Replace, key);
            }
            with_simd(
                #[inline(always)]
                || {
                    for (position, row) in (first..).zip(probs.chunks_mut(seen)) {
                        // Whole vectors are quicker than a ragged end, so the mask is applied to a few more.
                        let (near, far) = row.split_at_mut((position + 1).next_multiple_of(16).min(seen));
                        self.bias_and_mask(near, position, 0);
                        log_sums.push(softmax(near));
                        far.fill(0.0);
                    }
                },
            );
            for (block, value) in blocks(seen).zip(&values) {
                let probs = self.left(view(&probs, seen).get(.., block));
                probs.multiply(self.rows_mut(&mut output, &own), Accum::Add, value);
            }
        }
        (output, log_sums)
    }

    fn backward(&self, output: &[f32], log_sums: &[f32], d_output: &[f32]) -> [Vec<f32>; 3] {
        let width = self.shape.head_width;
        let means = Vec::from_iter(output.chunks(width).zip(d_output.chunks(width)).map(|(a, b)| dot(a, b)));
        let [key_columns, value_columns] = [&self.key, &self.value].map(|rows| self.right_blocks(rows, true));
        let [queries, keys, d_outputs] =
            [&self.query, &self.key, d_output].map(|rows| self.right_blocks(rows, false));
        let [mut d_query, mut d_key, mut d_value] = [(); 3].map(|()| vec![0.0; output.len()]);
        let (mut probs, mut d_scores) = (Vec::new(), Vec::new());
        for (index, own) in blocks(self.shape.queries).enumerate() {
            let [query, d_out] = [&self.query, d_output].map(|rows| self.left(self.rows(rows, &own)));
            for (at, block) in blocks(own.end).enumerate() {
                let len = block.len();
                query.multiply(resized(&mut probs, own.len(), len), Accum::Replace, &key_columns[at]);
                d_out.multiply(resized(&mut d_scores, own.len(), len), Accum::Replace, &value_columns[at]);
                with_simd(
                    #[inline(always)]
                    || {
                        for (position, (row, d_row)) in
                            own.clone().zip(probs.chunks_mut(len).zip(d_scores.chunks_mut(len)))
                        {
                            self.bias_and_mask(row, position, block.start);
                            let (log_sum, mean) = (log_sums[position], means[position]);
                            for (prob, d_score) in row.iter_mut().zip(d_row) {
                                *prob = exp_of_negative(*prob - log_sum);
                                *d_score = *prob * (*d_score - mean);
                            }
                        }
                    },
                );
                let [probs, d_scores] = [&probs, &d_scores].map(|scores| view(scores, len));
                self.left(probs.transpose()).multiply(
                    self.rows_mut(&mut d_value, &block),
                    Accum::Add,
                    &d_outputs[index],
                );
                self.left(d_scores.transpose()).multiply(
                    self.rows_mut(&mut d_key, &block),
                    Accum::Add,
                    &queries[index],
                );
                self.left(d_scores).multiply(self.rows_mut(&mut d_query, &own), Accum::Add, &keys[at]);
            }
        }
        scale(&mut d_query, self.shape.scale());
        [d_query, d_key, d_value]
    }

    /// For the `scores` that the query at `position` gives to the keys from `first` on.
    #[inline(always)]
    fn bias_and_mask(&self, scores: &mut [f32], position: usize, first: usize) {
        if self.shape.has_alibi {
            add_scaled(scores, 1.0, &self.alibi[self.shape.keys - 1 - position + first..]);
        }
        scores.iter_mut().skip(position + 1 - first).for_each(|score| *score = f32::NEG_INFINITY);
    }

    fn left<'a>(&self, matrix: MatRef<'a, f32>) -> Factor<'a> {
        Factor::new(matrix, Side::Left, self.precision)
    }

    fn right_blocks<'a>(&self, matrix: &'a [f32], is_transposed: bool) -> Vec<Factor<'a>> {
        let blocks = blocks(self.shape.keys).map(|block| self.rows(matrix, &block));
        let blocks = blocks.map(|rows| if is_transposed { rows.transpose() } else { rows });
        blocks.map(|block| Factor::new(block, Side::Right, self.precision)).collect()
    }

    fn rows<'a>(&self, matrix: &'a [f32], rows: &Range<usize>) -> MatRef<'a, f32> {
        view(matrix, self.shape.head_width).get(rows.clone(), ..)
    }

    fn rows_mut<'a>(&self, matrix: &'a mut [f32], rows: &Range<usize>) -> MatMut<'a, f32> {
        let width = self.shape.head_width;
        MatMut::from_row_major_slice_mut(&mut matrix[rows.start * width..rows.end * width], rows.len(), width)
    }
}

fn blocks(len: usize) -> impl Iterator<Item = Range<usize>> {
    (0..len).step_by(BLOCK).map(move |start| start..len.min(start + BLOCK))
}

#[test]
fn blocks_give_the_plain_formulas_in_floats_and_in_integers() {
    const LENGTH: usize = 2 * BLOCK + 37;
    const WIDTH: usize = 64;
    let [query, key, value, d_output] = [0.1, 0.2, 0.3, 0.4].map(|phase| {
        Vec::from_iter((0..LENGTH * WIDTH).map(|at| 2.0 * ((at as f64 + phase).powi(2).sin() as f32)))
    });
    let row = |at: usize| at * WIDTH..(at + 1) * WIDTH;
    for (has_alibi, precision, error_max) in [(true, Precision::Full, 1e-5), (false, Precision::Half, 2e-3)] {
        let mut expected = [(); 4].map(|()| vec![0.0; query.len()]);
        let [output, d_query, d_key, d_value] = &mut expected;
        for at in 0..LENGTH {
            let penalty =
                |seen: usize| if has_alibi { ((at - seen) as f32).min(ALIBI_PENALTY_MAX) } else { 0.0 };
            let score = |seen| dot(&query[row(at)], &key[row(seen)]) / 8.0 - penalty(seen);
            let mut probs = Vec::from_iter((0..=at).map(score));
            softmax(&mut probs);
            (0..=at).for_each(|seen| add_scaled(&mut output[row(at)], probs[seen], &value[row(seen)]));
            let d_out = &d_output[row(at)];
            for seen in 0..=at {
                let d_score =
                    probs[seen] * (dot(d_out, &value[row(seen)]) - dot(d_out, &output[row(at)])) / 8.0;
                add_scaled(&mut d_query[row(at)], d_score, &key[row(seen)]);
                add_scaled(&mut d_key[row(seen)], d_score, &query[row(at)]);
                add_scaled(&mut d_value[row(seen)], probs[seen], d_out);
            }
        }
        let shape = Attention { heads: 1, head_width: WIDTH, queries: LENGTH, keys: LENGTH, has_alibi };
        let inputs = [&query[..], &key, &value];
        let (output, log_sums) = shape.forward(precision, inputs);
        let gradients = shape.backward(precision, inputs, (&output, &log_sums), &d_output);
        for (mut found, expected) in [output].into_iter().chain(gradients).zip(&expected) {
            add_scaled(&mut found, -1.0, expected);
            let error = (dot(&found, &found) / dot(expected, expected)).sqrt();
            assert!(error < error_max, "{precision:?}: {error}");
        }
    }
}
