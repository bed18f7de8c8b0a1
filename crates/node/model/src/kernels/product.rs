//! Large matrix products, of floats or of stored weights, at one of three precisions.

use faer::linalg::matmul::matmul;
use faer::{Accum, MatMut, MatRef, Par};

#[cfg(target_arch = "x86_64")]
use super::integers::InstructionSet;
#[cfg(target_arch = "x86_64")]
pub(crate) use super::integers::Packed;
use super::matrix::view;
use super::simd::with_simd;
use super::threads;
use crate::codecs::quantized::{GROUP_SIZE, dequantize_group};
use crate::{Bits, Quantized};

/// Rounding costs more than it saves in a product of floats with a side shorter than this.
const ROUNDED_SIDE_MIN: usize = 64;
/// Nor does it pay for a matrix of weights with fewer numbers than this, or with less work than one of those by 64 rows.
pub(crate) const ROUNDED_LEN_MIN: usize = 1 << 15;
/// The rows that a thread takes at once in a product of floats.
const FLOAT_ROWS: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Precision {
    /// 32-bit floats, for scores and samples.
    #[default]
    Full,
    /// 16-bit integers where they are faster, for training. The error is under a thousandth of the result's size.
    Half,
    /// 8-bit integers, for rows that are rounded far more coarsely on the wire. The error is under 2%, and has no bias.
    Quarter,
}

/// Integers share a scale over so much of a product's depth. A panel and a strip then fit in the first-level cache.
pub(crate) const BLOCK: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Left,
    Right,
}

/// A stored scale and its codes.
pub(crate) type Group = [u8; 2 + GROUP_SIZE];

/// One side of a product.
#[derive(Clone, Copy)]
pub(crate) enum Operand<'a> {
    Floats(MatRef<'a, f32>),
    /// The rows come from [`Precision::stored_rows`].
    Codes {
        rows: &'a [&'a [Group]],
        is_transposed: bool,
    },
}

impl<'a> From<MatRef<'a, f32>> for Operand<'a> {
    fn from(matrix: MatRef<'a, f32>) -> Self {
        Self::Floats(matrix)
    }
}

impl Operand<'_> {
    pub fn transpose(self) -> Self {
        match self {
            Self::Floats(matrix) => Self::Floats(matrix.transpose()),
            Self::Codes { rows, is_transposed } => Self::Codes { rows, is_transposed: !is_transposed },
        }
    }

    pub fn columns(self) -> usize {
        match self {
            Self::Floats(matrix) => matrix.ncols(),
            Self::Codes { rows, is_transposed: true } => rows.len(),
            Self::Codes { rows, is_transposed: false } => rows[0].len() * GROUP_SIZE,
        }
    }
}

impl Precision {
    /// The rows of the matrix that these parts make up, unless it has to be dequantized to be multiplied.
    pub fn stored_rows<'a>(
        self,
        parts: impl Iterator<Item = &'a Quantized> + Clone,
        columns: usize,
    ) -> Option<impl Iterator<Item = &'a [Group]>> {
        let is_whole_groups =
            columns.is_multiple_of(GROUP_SIZE) && parts.clone().all(|part| part.bits() == Bits::Eight);
        let is_large = parts.clone().map(Quantized::width).sum::<usize>() >= ROUNDED_LEN_MIN;
        let rows = parts.flat_map(move |part| part.bytes().as_chunks().0.chunks(columns / GROUP_SIZE));
        (is_whole_groups && is_large && self != Self::Full).then_some(rows)
    }

    /// In row order.
    pub fn product<'a>(self, left: MatRef<f32>, right: impl Into<Operand<'a>>) -> Vec<f32> {
        let right = right.into();
        let mut result = vec![0.0; left.nrows() * right.columns()];
        let place = MatMut::from_row_major_slice_mut(&mut result, left.nrows(), right.columns());
        self.multiply(place, Accum::Replace, left, right, 1.0);
        result
    }

    pub fn add_product<'a>(
        self,
        sum: &mut [f32],
        scale: f32,
        left: MatRef<f32>,
        right: impl Into<Operand<'a>>,
    ) {
        let right = right.into();
        let sum = MatMut::from_row_major_slice_mut(sum, left.nrows(), right.columns());
        self.multiply(sum, Accum::Add, left, right, scale);
    }

    /// `result` must be in row order, and the other two in row or column order.
    pub fn multiply<'a>(
        self,
        result: MatMut<f32>,
        accum: Accum,
        left: MatRef<f32>,
        right: impl Into<Operand<'a>>,
        scale: f32,
    ) {
        let (rows, columns) = result.shape();
        let is_small = !self.rounds([rows, left.ncols(), columns]);
        match (right.into(), self.instruction_set()) {
            _ if rows == 0 => {}
            (Operand::Floats(right), _) if is_small => in_floats(result, accum, left, right, scale),
            (right, Some(set)) => set.multiply(self, (result, accum), [left.into(), right], scale),
            (Operand::Floats(right), None) => in_floats(result, accum, left, right, scale),
            (Operand::Codes { rows, is_transposed }, None) => {
                codes_in_floats(result, accum, left, (rows, is_transposed), scale)
            }
        }
    }

    /// Whether a product of floats of this shape gains by integers.
    pub fn rounds(self, [rows, depth, columns]: [usize; 3]) -> bool {
        self != Self::Full
            && rows.min(columns).min(depth) >= ROUNDED_SIDE_MIN
            && (rows * columns).saturating_mul(depth) >= ROUNDED_LEN_MIN * ROUNDED_SIDE_MIN
    }

    /// `matrix · matrixᵀ`. In integers it is exactly symmetric, so only half is computed.
    pub fn gram(self, matrix: MatRef<f32>) -> Vec<f32> {
        let (side, depth) = matrix.shape();
        match self.instruction_set().filter(|_| self == Self::Half && self.rounds([side, depth, side])) {
            Some(set) => set.gram(matrix),
            None => self.product(matrix, matrix.transpose()),
        }
    }

    fn instruction_set(self) -> Option<InstructionSet> {
        InstructionSet::available().next().filter(|_| self != Self::Full)
    }
}

fn in_floats(mut result: MatMut<f32>, accum: Accum, mut left: MatRef<f32>, right: MatRef<f32>, scale: f32) {
    let mut shares = Vec::new();
    while left.nrows() > FLOAT_ROWS && right.nrows() * right.ncols() >= ROUNDED_LEN_MIN {
        let (results, lefts) = (result.split_at_row_mut(FLOAT_ROWS), left.split_at_row(FLOAT_ROWS));
        shares.push((results.0, lefts.0));
        (result, left) = (results.1, lefts.1);
    }
    let shares = shares.into_iter().chain([(result, left)]);
    threads::for_each(shares, |(result, left)| matmul(result, accum, left, right, scale, Par::Seq));
}

/// Dequantizes a few rows of weights at a time, so that their floats stay in the cache.
fn codes_in_floats(
    mut result: MatMut<f32>,
    accum: Accum,
    left: MatRef<f32>,
    (rows, is_transposed): (&[&[Group]], bool),
    scale: f32,
) {
    const BLOCK_LEN: usize = 1 << 16;
    let (columns, mut values) = (rows[0].len() * GROUP_SIZE, Vec::new());
    let count = (BLOCK_LEN / columns).max(left.nrows()).next_multiple_of(16);
    for (start, rows) in (0..).step_by(count).zip(rows.chunks(count)) {
        values.resize(rows.len() * columns, 0.0);
        with_simd(
            #[inline(always)]
            || {
                for (values, row) in values.chunks_mut(columns).zip(rows) {
                    for (values, &group) in values.as_chunks_mut::<GROUP_SIZE>().0.iter_mut().zip(*row) {
                        dequantize_group(&group, values);
                    }
                }
            },
        );
        let (block, own) = (view(&values, columns), start..start + rows.len());
        if is_transposed {
            in_floats(result.as_mut().get_mut(.., own), accum, left, block.transpose(), scale);
        } else {
            let accum = if start == 0 { accum } else { Accum::Add };
            in_floats(result.as_mut(), accum, left.get(.., own), block, scale);
        }
    }
}

/// Other processors multiply floats at any precision.
#[cfg(not(target_arch = "x86_64"))]
#[derive(Clone, Copy, Debug)]
enum InstructionSet {}

#[cfg(not(target_arch = "x86_64"))]
impl InstructionSet {
    fn available() -> impl Iterator<Item = Self> {
        std::iter::empty()
    }

    fn multiply(self, _: Precision, _: (MatMut<f32>, Accum), _: [Operand; 2], _: f32) {}

    fn gram(self, _: MatRef<f32>) -> Vec<f32> {
        match self {}
    }
}

#[cfg(not(target_arch = "x86_64"))]
#[allow(dead_code, reason = "none is ever made")]
pub(crate) struct Packed;

#[cfg(not(target_arch = "x86_64"))]
impl Packed {
    pub fn new(_: Operand, _: Side, _: Precision) -> Option<Self> {
        None
    }

    pub fn multiply(&self, _: MatMut<f32>, _: Accum, _: &Self, _: [usize; 2]) {}
}

#[cfg(test)]
mod tests;
