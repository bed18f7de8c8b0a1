//! Arithmetic on plain slices, in row order, on the calling thread.

use faer::linalg::matmul::matmul as gemm;
use faer::{Accum, MatMut, MatRef, Par};

use super::simd::{self, with_simd};

pub(crate) fn view(values: &[f32], columns: usize) -> MatRef<'_, f32> {
    MatRef::from_row_major_slice(values, values.len() / columns, columns)
}

pub(crate) fn matmul(left: MatRef<f32>, right: MatRef<f32>) -> Vec<f32> {
    let mut result = vec![0.0; left.nrows() * right.ncols()];
    let place = MatMut::from_row_major_slice_mut(&mut result, left.nrows(), right.ncols());
    gemm(place, Accum::Replace, left, right, 1.0, Par::Seq);
    result
}

pub(crate) fn add_matmul(sum: &mut [f32], scale: f32, left: MatRef<f32>, right: MatRef<f32>) {
    let sum = MatMut::from_row_major_slice_mut(sum, left.nrows(), right.ncols());
    gemm(sum, Accum::Add, left, right, scale, Par::Seq);
}

#[inline(always)]
pub(crate) fn add_scaled(sum: &mut [f32], scale: f32, values: &[f32]) {
    sum.iter_mut().zip(values).for_each(|(sum, value)| *sum += scale * value);
}

#[inline(always)]
pub(crate) fn scale(values: &mut [f32], by: f32) {
    values.iter_mut().for_each(|value| *value *= by);
}

/// `sum = kept · sum + scale · values`
pub(crate) fn blend(sum: &mut [f32], kept: f32, scale: f32, values: &[f32]) {
    with_simd(
        #[inline(always)]
        || sum.iter_mut().zip(values).for_each(|(sum, value)| *sum = kept * *sum + scale * value),
    );
}

/// Moves an exponential moving average toward `values`. The `rate` is `1 - β`.
#[inline(always)]
pub(crate) fn update_ema(mean: &mut [f32], rate: f32, values: &[f32]) {
    mean.iter_mut()
        .zip(values)
        .for_each(|(mean, value)| *mean = flush_denormal(*mean + rate * (value - *mean)));
}

/// An EMA that decays into denormal numbers slows arithmetic forty times, so tiny values become zero.
#[inline(always)]
pub(crate) fn flush_denormal(value: f32) -> f32 {
    if value.abs() < 1e-30 { 0.0 } else { value }
}

#[inline(always)]
pub(crate) fn dot(left: &[f32], right: &[f32]) -> f32 {
    // Separate sums let the compiler use vector instructions.
    let mut sums = [0.0; 8];
    let ((left, left_rest), (right, right_rest)) = (left.as_chunks::<8>(), right.as_chunks::<8>());
    for (left, right) in left.iter().zip(right) {
        sums = std::array::from_fn(|lane| sums[lane] + left[lane] * right[lane]);
    }
    sums.iter().sum::<f32>() + left_rest.iter().zip(right_rest).map(|(left, right)| left * right).sum::<f32>()
}

/// For a whole matrix, which it reads several times as fast as [`dot`] would.
pub(crate) fn sum_of_squares(values: &[f32]) -> f32 {
    const LANES: usize = 64;
    let (runs, rest) = values.as_chunks::<LANES>();
    with_simd(
        #[inline(always)]
        || {
            let mut sums = [0.0; LANES];
            for run in runs {
                (0..LANES).for_each(|lane| sums[lane] += run[lane] * run[lane]);
            }
            simd::sum(&sums) + dot(rest, rest)
        },
    )
}

#[inline(always)]
pub(crate) fn root_mean_square(values: &[f32]) -> f32 {
    (dot(values, values) / values.len() as f32).sqrt()
}
