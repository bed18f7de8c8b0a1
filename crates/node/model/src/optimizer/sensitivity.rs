//! How much an error in a matrix's weights raises the loss, going by what its optimizer has seen.
//!
//! The optimizer moves weights furthest along the inputs and in the rows that matter least. So plain distance from the
//! master weights would spend the deltas' bytes on just those (`journal/few-late-steps.md`).

use crate::kernels::matrix::dot;
use crate::optimizer::preconditioner::Preconditioner;

/// No row counts for less than this share of the average row, so that each catches up in the end.
const ROW_WEIGHT_MIN: f32 = 0.1;

/// The cost of an error `E` is the sum, over its rows `e`, of `row weight · e · covariance · eᵀ`.
pub(crate) struct Sensitivity<'a> {
    preconditioner: &'a Preconditioner,
    pub row_weights: Vec<f32>,
}

impl<'a> Sensitivity<'a> {
    /// A row's weight is the size of its gradient, which is what Adam divides its steps by.
    pub fn new(preconditioner: &'a Preconditioner, rows: usize, second_moments: Option<&[f32]>) -> Self {
        let row_weights = second_moments.map_or(vec![1.0; rows], |moments| {
            let mean = (moments.iter().sum::<f32>() / rows as f32).max(f32::MIN_POSITIVE);
            moments.iter().map(|moment| (moment / mean + ROW_WEIGHT_MIN.powi(2)).sqrt()).collect()
        });
        Self { preconditioner, row_weights }
    }

    pub fn times_covariance(&self, rows: &[f32]) -> Vec<f32> {
        self.preconditioner.times_covariance(rows)
    }

    pub fn cost(&self, error: &[f32]) -> f32 {
        let (columns, weighted) = (error.len() / self.row_weights.len(), self.times_covariance(error));
        let rows = error.chunks(columns).zip(weighted.chunks(columns));
        rows.zip(&self.row_weights).map(|((row, weighted), weight)| weight * dot(row, weighted)).sum()
    }
}
