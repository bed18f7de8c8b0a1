//! A preconditioner that whitens a matrix's inputs: `(GᵀG)^(-1/2)` at a low rank, for an EMA over the gradients `G`.
//! This is the right-hand factor that Shampoo and SOAP keep, with its eigenvectors tracked by subspace iteration as
//! in SOAP. Unlike SOAP, it runs no Adam in that basis (`journal/whitened-muon.md` compares the two).
//!
//! A few directions of a layer's input have most of its variance. Without whitening they set the largest safe
//! learning rate, and all other directions learn slowly. The rows of a gradient are sums of inputs, so gradients
//! alone show which directions those are, and a shard's owner sees nothing else.

use faer::diag::DiagRef;
use faer::linalg::matmul::triangular::{
    self,
    BlockStructure::{Rectangular, TriangularLower},
};
use faer::linalg::triangular_solve::solve_lower_triangular_in_place;
use faer::{Accum, Mat, MatRef, Par, Side};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::architecture::layout::{Block, Weight};
use crate::kernels::matrix::{add_scaled, scale, sum_of_squares, view};
use crate::kernels::product::Precision::Half;

/// The directions that get a variance of their own. At full size, 24 and 64 were worse.
const RANK: usize = 160;
/// Experts learned no worse with 48, and their steps are most of the optimizers' time (journal/eight-bit-products.md).
const EXPERT_RANK: usize = 64;

/// An update costs as much as whitening, and more for a shard. So gradients are passed over until the next would have this
/// weight in the EMA, which then still averages dozens of them (journal/a-cheaper-token.md).
const EMA_RATE_MIN: f32 = 0.045;

/// Keeps a direction in place while no gradient has anything along it.
const SHIFT: f32 = 1e-3;

/// An EMA of the covariance of the gradient's columns, scaled to a mean variance of 1: its leading eigenvectors and
/// their eigenvalues. All other directions share the remaining variance equally.
pub(crate) struct Preconditioner {
    /// `[columns, rank]`, orthonormal.
    basis: Mat<f32>,
    variances: Vec<f32>,
    /// Added to every variance.
    damping: f32,
    /// The weight of the gradients that were passed over since the last update.
    ema_rate_owed: f32,
}

impl Preconditioner {
    pub fn of(block: &Block, damping: f32) -> Self {
        Self::with_rank(block.columns, Self::rank(block), damping)
    }

    #[cfg(test)]
    pub fn new(columns: usize) -> Self {
        Self::with_rank(columns, RANK.min(columns / 2), super::hyperparameters::DAMPING_MIN)
    }

    fn with_rank(columns: usize, rank: usize, damping: f32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let basis = Mat::from_fn(columns, rank, |_, _| rng.random_range(-1.0..1.0f32)).qr().compute_thin_Q();
        Self { basis, variances: vec![0.0; rank], damping, ema_rate_owed: 0.0 }
    }

    pub fn bytes(block: &Block) -> usize {
        block.columns * Self::rank(block) * size_of::<f32>()
    }

    fn rank(block: &Block) -> usize {
        let is_expert = matches!(block.weight, Weight::ExpertInput | Weight::ExpertOutput);
        (block.columns / 2).clamp(1, if is_expert { EXPERT_RANK } else { RANK })
    }

    /// Updates the EMA with this gradient, by one subspace iteration. Its scale doesn't matter.
    pub fn update(&mut self, gradient: &[f32], ema_rate: f32) {
        let ema_rate = 1.0 - (1.0 - ema_rate) * (1.0 - std::mem::take(&mut self.ema_rate_owed));
        if ema_rate < EMA_RATE_MIN {
            self.ema_rate_owed = ema_rate;
            return;
        }
        let (columns, rank) = self.basis.shape();
        let mean_variance = sum_of_squares(gradient) / columns as f32;
        if !mean_variance.is_normal() {
            return;
        }
        let gradient = view(gradient, columns);
        let mut moved = vec![0.0; rank * columns];
        for ((moved, old), variance) in
            moved.chunks_mut(columns).zip(self.basis.col_iter()).zip(&self.variances)
        {
            let old = old.try_as_col_major().expect("a `Mat` is in column order").as_slice();
            add_scaled(moved, (1.0 - ema_rate) * variance + SHIFT, old);
        }
        let along = Half.product(gradient, self.basis.as_ref());
        Half.add_product(&mut moved, ema_rate / mean_variance, view(&along, rank).transpose(), gradient);
        self.basis.copy_from(view(&moved, columns).transpose());
        self.variances = orthonormalize(&mut self.basis);
    }

    /// Multiplies rows by the covariance's inverse square root, except for a factor, which it returns.
    #[must_use]
    pub fn apply(&self, rows: &mut [f32]) -> f32 {
        self.scale_directions(rows, |variance| variance.sqrt().recip())
    }

    pub fn times_covariance(&self, rows: &[f32]) -> Vec<f32> {
        let mut rows = rows.to_vec();
        let factor = self.scale_directions(&mut rows, |variance| variance);
        scale(&mut rows, factor);
        rows
    }

    /// Scales rows along each eigenvector, by a function of its damped variance. The factor that all directions share is
    /// left to the caller, who can often spare that pass over the rows.
    fn scale_directions(&self, rows: &mut [f32], factor: impl Fn(f32) -> f32) -> f32 {
        let (columns, rank) = self.basis.shape();
        let rest =
            (columns as f32 - self.variances.iter().sum::<f32>()).max(0.0) / (columns - rank).max(1) as f32;
        let gain = |variance: f32| factor(variance.max(rest) + self.damping);
        let corrections: Vec<f32> =
            self.variances.iter().map(|&variance| gain(variance) / gain(rest) - 1.0).collect();
        let basis = self.basis.as_ref();
        let mut along = Half.product(view(rows, columns), basis);
        for row in along.chunks_mut(rank) {
            row.iter_mut().zip(&corrections).for_each(|(along, correction)| *along *= correction);
        }
        Half.add_product(rows, 1.0, view(&along, rank), basis.transpose());
        gain(rest)
    }
}

/// A QR decomposition in place, which returns the magnitudes of R's diagonal.
///
/// A basis that has moved for one step is still nearly orthogonal. Then the Cholesky factor of its Gram matrix gives R, at a
/// fifth of the cost of Householder's reflections.
fn orthonormalize(basis: &mut Mat<f32>) -> Vec<f32> {
    /// The least share of a column's squared length that must be its own. The result's error is about 3e-7 over that.
    const OWN_SHARE_MIN: f32 = 1e-3;
    let mut gram = Mat::zeros(basis.ncols(), basis.ncols());
    triangular::matmul(
        &mut gram,
        TriangularLower,
        Accum::Replace,
        basis.transpose(),
        Rectangular,
        &*basis,
        Rectangular,
        1.0,
        Par::Seq,
    );
    let lengths =
        |diagonal: DiagRef<f32>| Vec::from_iter(diagonal.column_vector().iter().map(|length| length.abs()));
    let is_sound = |lower: MatRef<f32>| {
        (0..gram.nrows()).all(|at| lower[(at, at)].powi(2) > OWN_SHARE_MIN * gram[(at, at)])
    };
    match gram.llt(Side::Lower) {
        Ok(factor) if is_sound(factor.L()) => {
            solve_lower_triangular_in_place(factor.L(), basis.as_mut().transpose_mut(), Par::Seq);
            lengths(factor.L().diagonal())
        }
        _ => {
            let qr = basis.qr();
            *basis = qr.compute_thin_Q();
            lengths(qr.thin_R().diagonal())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::matrix::dot;

    #[test]
    fn columns_become_orthonormal_however_alike_they_are() {
        for common in [0.0, 3.0, 100.0] {
            let mut rng = ChaCha8Rng::seed_from_u64(1);
            let before = Mat::from_fn(300, 40, |_, column| {
                (common + rng.random_range(-1.0..1.0f32)) / (1 + column * column) as f32
            });
            let mut basis = before.clone();
            let lengths = orthonormalize(&mut basis);
            assert!((basis.transpose() * &basis - Mat::<f32>::identity(40, 40)).norm_max() < 1e-4);
            let upper = basis.transpose() * &before;
            assert!((0..40).all(|at| (upper[(at, at)].abs() / lengths[at] - 1.0).abs() < 0.02), "{common}");
        }
    }

    #[test]
    fn gradients_that_are_passed_over_leave_their_weight_to_the_next() {
        let [mut slow, mut quick] = [(); 2].map(|()| Preconditioner::new(2));
        [&mut slow, &mut quick].into_iter().for_each(|each| each.update(&[0.0, 1.0], 1.0));
        let along_first = |preconditioner: &Preconditioner| preconditioner.times_covariance(&[1.0, 0.0])[0];
        for _ in 0..3 {
            let before = along_first(&slow);
            (0..2).for_each(|_| slow.update(&[3.0, 0.0], 0.02));
            assert_eq!(along_first(&slow), before);
            slow.update(&[3.0, 0.0], 0.02);
            quick.update(&[3.0, 0.0], 1.0 - 0.98_f32.powi(3));
            assert!(
                along_first(&slow) > before + 0.05 && (along_first(&slow) - along_first(&quick)).abs() < 1e-4
            );
        }
    }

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
        _ = preconditioner.apply(&mut gradient);
        assert!(common_share(&gradient) < 1.5 / COLUMNS as f32, "{}", common_share(&gradient));
    }
}
