//! A large expert at a quarter of the precision, for rows that the wire rounds far more coarsely
//! (journal/eight-bit-products.md).
//!
//! Its weights are packed once for each version. A call goes through them a block of hidden units at a time, so the
//! hidden layer never leaves the cache.

use std::ops::Range;

use faer::{Accum, MatMut};

use super::{activate, activate_backward, row_scales, stored_matrices};
use crate::codecs::quantized::{GROUP_SIZE, quantize_group};
use crate::kernels::matrix::view;
use crate::kernels::product::{BLOCK, Group, Operand, Packed, Precision, Side};
use crate::kernels::simd::with_simd;
use crate::{ModelSpec, Quantized};

/// As [`super::ROWS_BUFFERED`], in the same memory.
pub(crate) const ROWS_BUFFERED: usize = 4 * super::ROWS_BUFFERED;

pub(crate) struct PackedExpert {
    width: usize,
    hidden: usize,
    /// Each matrix as the right side of a product: transposed, and as it is.
    input: [Packed; 2],
    output: [Packed; 2],
}

/// [`super::GradientFactors`] with the hidden layer in 8 bits.
#[derive(Default)]
pub(super) struct PackedFactors {
    pub x: Vec<f32>,
    dy: Vec<f32>,
    /// For each block of units, the rows of `active` and of `d_hidden`.
    blocks: Vec<[Vec<Group>; 2]>,
}

impl PackedExpert {
    /// `None` for an expert that is too small to gain by it, and on a processor that multiplies only floats.
    pub fn new(spec: &ModelSpec, weights: &Quantized) -> Option<Self> {
        let (width, hidden) = (spec.expert_width, spec.stored_hidden());
        let matrices = stored_matrices(weights, width, hidden)?;
        let both_ways = |rows| {
            let packed = |is_transposed| {
                Packed::new(Operand::Codes { rows, is_transposed }, Side::Right, Precision::Quarter)
            };
            Some([packed(true)?, packed(false)?])
        };
        Some(Self { width, hidden, input: both_ways(&matrices[0])?, output: both_ways(&matrices[1])? })
    }

    pub fn forward(&self, x: &[f32]) -> Vec<f32> {
        let (mut y, mut active) = (vec![0.0; x.len()], Vec::new());
        let (rows, x) = (x.len() / self.width, packed(view(x, self.width), Side::Left));
        for units in blocks(self.hidden) {
            x.multiply(
                resized(&mut active, rows, units.len()),
                Accum::Replace,
                &self.input[0],
                [0, units.start],
            );
            activate(&mut active);
            let active = packed(view(&active, units.len()), Side::Left);
            active.multiply(resized(&mut y, rows, self.width), Accum::Add, &self.output[0], [units.start, 0]);
        }
        y
    }

    /// As [`super::Expert::backward`].
    pub(super) fn backward(
        &self,
        x: &[f32],
        dy: &[f32],
        row_weights: &[f32],
        factors: &mut PackedFactors,
    ) -> Vec<f32> {
        let (rows, mut dx, mut active, mut d_hidden) =
            (x.len() / self.width, vec![0.0; x.len()], Vec::new(), Vec::new());
        let scales = row_scales([x, dy], self.width, row_weights, [&mut factors.x, &mut factors.dy]);
        let [x, dy] = [x, dy].map(|rows| packed(view(rows, self.width), Side::Left));
        factors.blocks.resize_with(self.hidden.div_ceil(BLOCK), Default::default);
        for (units, buffers) in blocks(self.hidden).zip(&mut factors.blocks) {
            let (len, corner) = (units.len(), [0, units.start]);
            x.multiply(resized(&mut active, rows, len), Accum::Replace, &self.input[0], corner);
            dy.multiply(resized(&mut d_hidden, rows, len), Accum::Replace, &self.output[1], corner);
            activate_backward(&mut active, &mut d_hidden);
            let left = packed(view(&d_hidden, len), Side::Left);
            left.multiply(resized(&mut dx, rows, self.width), Accum::Add, &self.input[1], [units.start, 0]);
            for (which, (buffer, values)) in buffers.iter_mut().zip([&active, &d_hidden]).enumerate() {
                if buffer.is_empty() {
                    buffer.reserve((ROWS_BUFFERED + ROWS_BUFFERED / 2) * len / GROUP_SIZE);
                }
                with_simd(
                    #[inline(always)]
                    || {
                        for (row, scales) in &scales {
                            for group in values[row * len..][..len].as_chunks().0 {
                                buffer.push(quantize_group(group, scales[which]));
                            }
                        }
                    },
                );
            }
        }
        dx
    }
}

impl PackedFactors {
    /// Adds the buffered rows to the two matrices' gradients, and empties the buffer.
    pub fn add_to(
        &mut self,
        [d_input, d_output]: [&mut [f32]; 2],
        accum: Accum,
        width: usize,
        hidden: usize,
    ) {
        if self.x.is_empty() {
            return;
        }
        let x = packed(view(&std::mem::take(&mut self.x), width), Side::Right);
        let dy = packed(view(&std::mem::take(&mut self.dy), width).transpose(), Side::Left);
        let mut d_input = MatMut::from_row_major_slice_mut(d_input, hidden, width);
        let mut d_output = MatMut::from_row_major_slice_mut(d_output, width, hidden);
        for (units, buffers) in blocks(hidden).zip(&mut self.blocks) {
            let [active, d_hidden] = [(0, Side::Right), (1, Side::Left)].map(|(which, side)| {
                let rows = &Vec::from_iter(buffers[which].chunks(units.len() / GROUP_SIZE));
                packed(Operand::Codes { rows, is_transposed: side == Side::Left }, side)
            });
            d_hidden.multiply(d_input.as_mut().get_mut(units.clone(), ..), accum, &x, [0, 0]);
            dy.multiply(d_output.as_mut().get_mut(.., units), accum, &active, [0, 0]);
            buffers.iter_mut().for_each(Vec::clear);
        }
    }
}

fn blocks(hidden: usize) -> impl Iterator<Item = Range<usize>> {
    (0..hidden).step_by(BLOCK).map(move |start| start..hidden.min(start + BLOCK))
}

fn packed<'a>(matrix: impl Into<Operand<'a>>, side: Side) -> Packed {
    Packed::new(matrix.into(), side, Precision::Quarter).expect("this processor has packed the weights")
}

fn resized(values: &mut Vec<f32>, rows: usize, columns: usize) -> MatMut<'_, f32> {
    values.resize(rows * columns, 0.0);
    MatMut::from_row_major_slice_mut(values, rows, columns)
}
