//! Adam in the eigenbasis of a matrix's inputs: one-sided SOAP (Vyas et al., 2024).
//!
//! A swarm's steps are few and its batches huge, so each step must get all that it can out of its
//! gradient. A few directions of a layer's input dominate that gradient, and plain Adam spends its
//! step on them. Here every direction gets its own scale, and the dominant ones a smaller step.

use faer::linalg::matmul::matmul;
use faer::{Accum, Mat, MatMut, MatRef, Par, Side};

use crate::matrix::{add_product, flush, product, root_mean_square, scale, view};
use crate::recipe::{NEWEST_SHARE, STEPS_PER_BASIS};

/// Of the mean direction's scale. Without it, one that holds only rounding errors would get a full step.
const SCALE_FLOOR: f32 = 0.003;

/// Of the mean variance. All directions fainter than this get about the same step.
const VARIANCE_FLOOR: f32 = 0.1;

/// How far each running mean moves toward the newest gradient, from 0 to 1.
#[derive(Clone, Copy)]
pub(crate) struct Forgetting {
    pub mean: f32,
    pub square: f32,
}

/// The optimizer's state for some neighbouring columns of a matrix.
pub(crate) struct Whitener {
    steps: u32,
    /// Of the gradient's columns: `[columns, columns]`.
    covariance: Vec<f32>,
    /// Its eigenvectors, as columns.
    basis: Mat<f32>,
    /// A factor on the step along each of them.
    gains: Vec<f32>,
    /// Adam's moments, in that basis: `[rows, columns]`.
    mean: Vec<f32>,
    square: Vec<f32>,
}

impl Whitener {
    pub fn new(rows: usize, columns: usize) -> Self {
        Self {
            steps: 0,
            covariance: vec![0.0; columns * columns],
            basis: Mat::identity(columns, columns),
            gains: vec![1.0; columns],
            mean: vec![0.0; rows * columns],
            square: vec![0.0; rows * columns],
        }
    }

    pub fn columns(&self) -> usize {
        self.gains.len()
    }

    /// Moves each of the weights against its gradient, by up to about `rate`.
    pub fn step(&mut self, weights: MatMut<f32>, gradient: MatRef<f32>, forgetting: Forgetting, rate: f32) {
        let columns = self.columns();
        self.covariance.iter_mut().for_each(|entry| *entry = flush(*entry * (1.0 - forgetting.square)));
        add_product(&mut self.covariance, forgetting.square, gradient.transpose(), gradient);
        if self.steps < STEPS_PER_BASIS || self.steps.is_multiple_of(STEPS_PER_BASIS) {
            self.find_basis();
        }
        self.steps = self.steps.wrapping_add(1);

        let mut update = product(gradient, self.basis.as_ref());
        for ((gradient, mean), square) in update.iter().zip(&mut self.mean).zip(&mut self.square) {
            *mean = flush(*mean + forgetting.mean * (gradient - *mean));
            *square = flush(*square + forgetting.square * (gradient * gradient - *square));
        }
        let floor = SCALE_FLOOR * (self.square.iter().sum::<f32>() / self.square.len() as f32).sqrt() + 1e-15;
        for ((update, mean), square) in update.iter_mut().zip(&self.mean).zip(&self.square) {
            // Clamped, because just after the basis has turned `square` may be far too small.
            *update = ((mean + NEWEST_SHARE * (*update - mean)) / (square.sqrt() + floor)).clamp(-1.0, 1.0);
        }
        for row in update.chunks_mut(columns) {
            row.iter_mut().zip(&self.gains).for_each(|(update, gain)| *update *= gain);
        }
        matmul(weights, Accum::Add, view(&update, columns), self.basis.transpose(), -rate, Par::Seq);
    }

    /// Eigenvectors come sorted, so each of `square`'s columns goes on with a direction like its last.
    fn find_basis(&mut self) {
        let columns = self.columns();
        let mean_variance = self.covariance.iter().step_by(columns + 1).sum::<f32>() / columns as f32;
        if columns == 1 || !mean_variance.is_normal() {
            return;
        }
        // A little on the diagonal keeps the solver quick when most directions are empty.
        let entry = |row, column| {
            self.covariance[row * columns + column] / mean_variance + if row == column { 1e-4 } else { 0.0 }
        };
        let Ok(eigen) = Mat::from_fn(columns, columns, entry).self_adjoint_eigen(Side::Lower) else { return };

        let turn = product(self.basis.transpose(), eigen.U());
        self.mean = product(view(&self.mean, columns), view(&turn, columns));
        self.basis = eigen.U().to_owned();
        let variances = eigen.S().column_vector();
        self.gains =
            variances.iter().map(|variance| (variance.max(0.0) + VARIANCE_FLOOR).powf(-0.25)).collect();
        let size = root_mean_square(&self.gains);
        scale(&mut self.gains, size.recip());
    }
}
