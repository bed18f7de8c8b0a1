//! Muon's orthogonalization, by Newton-Schulz iterations (Jordan et al., 2024).
//!
//! A swarm takes few steps on huge batches, so each step must make the most of its gradient. Muon steps equally far
//! along all of the gradient's singular vectors.

use crate::kernels::matrix::{add_scaled, dot, matmul, scale, sum_of_squares, view};
use crate::kernels::offload::{self, ExpertJob};
use crate::kernels::product::Precision;
use crate::kernels::simd::with_simd;

/// Jordan's polynomial. Each iteration multiplies small singular values by the first number, and keeps the rest near 1.
pub const NEWTON_SCHULZ: [f32; 3] = [3.4445, -4.7750, 2.0315];
pub const ITERATIONS: usize = 4;

/// The matrix with singular values that are all about equal, and with `whiten` then applied to its rows. Also returns the
/// factor that it lacks: that of `whiten`, times that which would have given its entries a root mean square of 1 before.
pub(crate) fn orthogonalize(
    matrix: &mut [f32],
    columns: usize,
    whiten: impl Fn(&mut [f32]) -> f32,
) -> (Vec<f32>, f32) {
    let squares = sum_of_squares(matrix);
    if !squares.is_normal() {
        let factor = whiten(matrix);
        return (matrix.to_vec(), factor);
    }
    with_simd(
        #[inline(always)]
        || scale(matrix, squares.sqrt().recip()),
    );
    let offloaded = offload::offer(ExpertJob::NewtonSchulz { matrix, columns }).and_then(|mut one| one.pop());
    let (len, rows) = (matrix.len() as f32, view(matrix, columns));
    if offloaded.is_none() && rows.nrows() > columns {
        // The result is `rows · root`, so it is enough to measure and to whiten the root, which is far smaller.
        let gram = Precision::Half.gram(rows.transpose());
        let mut root = inverse_square_root(gram.clone(), columns, Precision::Half);
        let squares = dot(&matmul(view(&gram, columns), view(&root, columns)), &root);
        let factor = (len / squares).sqrt() * whiten(&mut root);
        return (Precision::Half.product(rows, view(&root, columns)), factor);
    }
    let mut even = offloaded.unwrap_or_else(|| iterate(matrix, columns, Precision::Half));
    let factor = (len / sum_of_squares(&even)).sqrt() * whiten(&mut even);
    (even, factor)
}

/// The iterations work on the Gram matrix of the shorter side, so the long side is met only twice.
pub(crate) fn iterate(matrix: &[f32], columns: usize, precision: Precision) -> Vec<f32> {
    let rows = view(matrix, columns);
    let is_wide = rows.nrows() <= columns;
    let wide = if is_wide { rows } else { rows.transpose() };
    let root = inverse_square_root(precision.gram(wide), wide.nrows(), precision);
    let root = view(&root, wide.nrows());
    if is_wide { precision.product(root, rows) } else { precision.product(rows, root) }
}

/// Roughly, and only for a symmetric matrix whose eigenvalues are between 0 and 1.
fn inverse_square_root(mut gram: Vec<f32>, side: usize, precision: Precision) -> Vec<f32> {
    let times = |left: &[f32], right: &[f32]| precision.product(view(left, side), view(right, side));
    let [constant, linear, square] = NEWTON_SCHULZ;
    let factor_for = |gram: &[f32]| {
        let mut factor = vec![0.0; gram.len()];
        factor.iter_mut().step_by(side + 1).for_each(|entry| *entry = constant);
        add_scaled(&mut factor, linear, gram);
        precision.add_product(&mut factor, square, view(gram, side), view(gram, side));
        factor
    };
    let mut factor = factor_for(&gram);
    let mut root = factor.clone();
    for _ in 1..ITERATIONS {
        gram = times(&factor, &times(&gram, &factor));
        factor = factor_for(&gram);
        root = times(&factor, &root);
    }
    root
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::matrix::root_mean_square;

    /// The iterations enlarge faint directions 140 times, and rounding errors with them.
    #[test]
    fn a_large_matrix_of_low_rank_is_evened_out_and_gains_no_other_directions() {
        let wave = |frequency: usize, at: usize, len: usize| {
            (std::f32::consts::TAU * (frequency * at) as f32 / len as f32).sin()
        };
        for (rows, columns) in [(300, 700), (700, 300)] {
            let direction = |index| {
                Vec::from_iter(
                    (0..rows * columns)
                        .map(|at| 2.0 * wave(index, at / columns, rows) * wave(index, at % columns, columns)),
                )
            };
            let (directions, mut matrix) = ([1, 2, 3].map(direction), vec![0.0; rows * columns]);
            directions
                .iter()
                .zip([50.0, 5.0, 0.5])
                .for_each(|(direction, size)| add_scaled(&mut matrix, size, direction));
            let (mut matrix, factor) = orthogonalize(&mut matrix, columns, |_| 1.0);
            scale(&mut matrix, factor);
            let sizes = directions.map(|direction| dot(&direction, &matrix) / matrix.len() as f32);
            assert!(
                sizes.iter().all(|size| (0.35..0.8).contains(size)) && dot(&sizes, &sizes) > 0.99,
                "{sizes:?}"
            );
        }
    }

    #[test]
    fn whitening_the_root_of_a_tall_matrix_is_as_whitening_the_result() {
        let (rows, columns) = (700, 300);
        let mut matrix = Vec::from_iter((0..rows * columns).map(|at| (at as f32).powi(2).sin() + 0.2));
        let whiten = |rows: &mut [f32]| {
            rows.chunks_mut(columns).for_each(|row| row[0] = 0.1 * row[0] + 3.0 * row[1]);
            2.0
        };
        let (mut found, factor) = orthogonalize(&mut matrix, columns, whiten);
        let mut expected = iterate(&matrix, columns, Precision::Full);
        let expected_factor = root_mean_square(&expected).recip() * whiten(&mut expected);
        scale(&mut found, factor);
        add_scaled(&mut found, -expected_factor, &expected);
        assert!(root_mean_square(&found) < 0.02, "{}", root_mean_square(&found));
    }

    #[test]
    fn faint_directions_get_about_as_large_a_step_as_strong_ones() {
        for (rows, columns) in [(3, 8), (8, 3)] {
            let mut matrix = vec![0.0; rows * columns];
            let diagonal = |index: usize| index * (columns + 1);
            (0..).zip([50.0, -5.0, 0.5]).for_each(|(index, value)| matrix[diagonal(index)] = value);
            let (mut matrix, factor) = orthogonalize(&mut matrix, columns, |_| 1.0);
            scale(&mut matrix, factor);
            let [strong, negative, faint] = [0, 1, 2].map(|index| matrix[diagonal(index)]);
            assert!(
                [-negative, faint].iter().all(|value| (0.5..2.0).contains(&(value / strong))),
                "{matrix:?}"
            );
            assert!(strong > 0.0 && (root_mean_square(&matrix) - 1.0).abs() < 1e-4);
        }
    }
}
