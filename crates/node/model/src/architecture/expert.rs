//! One expert: `y = relu(x · inputᵀ)² · outputᵀ`.

use faer::MatRef;

use crate::kernels::matrix::{add_matmul, matmul, view};
use crate::{ModelSpec, Quantized};

/// A view of an expert's weights.
pub(crate) struct Expert<'a> {
    /// `[hidden, width]`
    input: MatRef<'a, f32>,
    /// `[width, hidden]`
    output: MatRef<'a, f32>,
}

/// Adding to the weights' gradient rewrites all of it, however few rows are added, so this many are buffered first.
pub(crate) const ROWS_BUFFERED: usize = 64;

/// The activations and gradients of rows that have yet to be added to the weights' gradient. Among thousands of
/// experts, a call has only a few rows.
#[derive(Default)]
pub(crate) struct GradientFactors {
    x: Vec<f32>,
    dy: Vec<f32>,
    active: Vec<f32>,
    d_hidden: Vec<f32>,
}

impl GradientFactors {
    pub fn is_full(&self, spec: &ModelSpec) -> bool {
        self.x.len() >= ROWS_BUFFERED * spec.expert_width
    }

    /// Adds the buffered rows to `gradient`, and empties the buffer.
    pub fn add_to(&mut self, gradient: &mut [f32], spec: &ModelSpec) {
        let (Self { x, dy, active, d_hidden }, width, hidden) =
            (std::mem::take(self), spec.expert_width, spec.expert_hidden);
        if !x.is_empty() {
            let (d_input, d_output) = gradient.split_at_mut(hidden * width);
            add_matmul(d_input, 1.0, view(&d_hidden, hidden).transpose(), view(&x, width));
            add_matmul(d_output, 1.0, view(&dy, width).transpose(), view(&active, hidden));
        }
    }
}

impl ModelSpec {
    /// What an expert with these saved `weights` answers to `rows`.
    pub fn expert_output(&self, weights: &Quantized, rows: &[f32]) -> Vec<f32> {
        Expert::new(self, &weights.values()).forward(rows)
    }
}

impl<'a> Expert<'a> {
    pub fn new(spec: &ModelSpec, weights: &'a [f32]) -> Self {
        let (input, output) = weights.split_at(weights.len() / 2);
        Self { input: view(input, spec.expert_width), output: view(output, spec.expert_hidden) }
    }

    pub fn forward(&self, x: &[f32]) -> Vec<f32> {
        let (hidden, width) = self.input.shape();
        let mut active = matmul(view(x, width), self.input.transpose());
        active.iter_mut().for_each(|value| *value = value.max(0.0).powi(2));
        matmul(view(&active, hidden), self.output.transpose())
    }

    /// Returns the gradient of `x`, and buffers each row in `factors`, scaled by its entry in `row_weights`.
    pub fn backward(
        &self,
        x: &[f32],
        dy: &[f32],
        row_weights: &[f32],
        factors: &mut GradientFactors,
    ) -> Vec<f32> {
        let (hidden, width) = self.input.shape();
        factors.x.extend_from_slice(x);
        factors.dy.extend_from_slice(dy);
        let (x, dy) = (view(x, width), view(dy, width));
        let mut active = matmul(x, self.input.transpose());
        let mut d_hidden = matmul(dy, self.output);
        for (active, d_hidden) in active.iter_mut().zip(&mut d_hidden) {
            *d_hidden *= 2.0 * active.max(0.0);
            *active = active.max(0.0).powi(2);
        }
        let dx = matmul(view(&d_hidden, hidden), self.input);

        for (row, &weight) in row_weights.iter().enumerate().filter(|(_, weight)| **weight != 1.0) {
            crate::kernels::matrix::scale(&mut active[row * hidden..][..hidden], weight);
            crate::kernels::matrix::scale(&mut d_hidden[row * hidden..][..hidden], weight);
        }
        for (kept, rows) in [(&mut factors.active, active), (&mut factors.d_hidden, d_hidden)] {
            // A large call's rows are not worth copying.
            if kept.is_empty() { *kept = rows } else { kept.extend(rows) }
        }
        dx
    }
}
