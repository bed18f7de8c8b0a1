//! A preconditioner that whitens a matrix's inputs: `(GᵀG)^(-1/2)` at a low rank, for an EMA over the gradients `G`.
//! This is the right-hand factor that Shampoo and SOAP keep, with its eigenvectors tracked by subspace iteration as
//! in SOAP. Unlike SOAP, it runs no Adam in that basis (`journal/whitened-muon.md` compares the two).
//!
//! A few directions of a layer's input have most of its variance. Without whitening they set the largest safe
//! learning rate, and all other directions learn slowly. The rows of a gradient are sums of inputs, so gradients
//! alone show which directions those are, and a shard's owner sees nothing else.

use faer::Mat;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::kernels::matrix::{dot, scale, view};
use crate::kernels::product::Precision::Half;

/// The directions that get a variance of their own. At full size, 24 and 64 were worse.
const RANK: usize = 160;

/// Added to every variance, so that directions which hold only noise don't get enormous steps.
const DAMPING: f32 = 0.03;

/// Keeps a direction in place while no gradient has anything along it.
const SHIFT: f32 = 1e-3;

/// An EMA of the covariance of the gradient's columns, scaled to a mean variance of 1: its leading eigenvectors and
/// their eigenvalues. All other directions share the remaining variance equally.
pub(crate) struct Preconditioner {
    /// `[columns, rank]`, orthonormal.
    basis: Mat<f32>,
    variances: Vec<f32>,
}

impl Preconditioner {
    pub fn new(columns: usize) -> Self {
        let rank = Self::rank(columns);
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let basis = Mat::from_fn(columns, rank, |_, _| rng.random_range(-1.0..1.0f32)).qr().compute_thin_Q();
        Self { basis, variances: vec![0.0; rank] }
    }

    pub fn bytes(columns: usize) -> usize {
        columns * Self::rank(columns) * size_of::<f32>()
    }

    fn rank(columns: usize) -> usize {
        (columns / 2).clamp(1, RANK)
    }

    /// Updates the EMA with this gradient, by one subspace iteration.
    pub fn update(&mut self, gradient: &[f32], ema_rate: f32) {
        let (columns, rank) = self.basis.shape();
        let mean_variance = dot(gradient, gradient) / columns as f32;
        if !mean_variance.is_normal() {
            return;
        }
        let gradient = view(gradient, columns);
        let mut along = Half.product(gradient, self.basis.as_ref());
        scale(&mut along, ema_rate / mean_variance);
        let new = Half.product(gradient.transpose(), view(&along, rank));
        let moved = |row, column| {
            new[row * rank + column]
                + self.basis[(row, column)] * ((1.0 - ema_rate) * self.variances[column] + SHIFT)
        };
        let qr = Mat::from_fn(columns, rank, moved).qr();
        self.variances = qr.thin_R().diagonal().column_vector().iter().map(|length| length.abs()).collect();
        self.basis = qr.compute_thin_Q();
    }

    /// Multiplies rows by the covariance's inverse square root.
    pub fn apply(&self, rows: &mut [f32]) {
        self.scale_directions(rows, |variance| variance.sqrt().recip());
    }

    pub fn times_covariance(&self, rows: &[f32]) -> Vec<f32> {
        let mut rows = rows.to_vec();
        self.scale_directions(&mut rows, |variance| variance);
        rows
    }

    /// Scales rows along each eigenvector, by a function of its damped variance.
    fn scale_directions(&self, rows: &mut [f32], factor: impl Fn(f32) -> f32) {
        let (columns, rank) = self.basis.shape();
        let rest =
            (columns as f32 - self.variances.iter().sum::<f32>()).max(0.0) / (columns - rank).max(1) as f32;
        let gain = |variance: f32| factor(variance.max(rest) + DAMPING);
        let corrections: Vec<f32> =
            self.variances.iter().map(|&variance| gain(variance) - gain(rest)).collect();
        let basis = self.basis.as_ref();
        let mut along = Half.product(view(rows, columns), basis);
        for row in along.chunks_mut(rank) {
            row.iter_mut().zip(&corrections).for_each(|(along, correction)| *along *= correction);
        }
        scale(rows, gain(rest));
        Half.add_product(rows, 1.0, view(&along, rank), basis.transpose());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_all_rows_have_in_common_is_scaled_down_to_the_size_of_the_rest() {
        const COLUMNS: usize = 16;
        let (mut preconditioner, mut rng) = (Preconditioner::new(COLUMNS), ChaCha8Rng::seed_from_u64(1));
        let mut gradient = Vec::new();
        for _ in 0..20 {
            gradient = (0..200 * COLUMNS).map(|_| 1.0 + rng.random_range(-1.0..1.0f32)).collect();
            preconditioner.update(&gradient, 0.3);
        }
        let common_share = |rows: &[f32]| {
            let along = rows.chunks(COLUMNS).map(|row| row.iter().sum::<f32>().powi(2) / COLUMNS as f32);
            along.sum::<f32>() / dot(rows, rows)
        };
        assert!(common_share(&gradient) > 0.7);
        preconditioner.apply(&mut gradient);
        assert!(common_share(&gradient) < 1.5 / COLUMNS as f32, "{}", common_share(&gradient));
    }
}
