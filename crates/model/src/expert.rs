//! One expert: `y = relu(x · inputᵀ)² · outputᵀ`.

use faer::MatRef;

use crate::ModelSpec;
use crate::matrix::{add_product, product, view};

/// A view of an expert's weights.
pub(crate) struct Expert<'a> {
    /// `[hidden, width]`
    input: MatRef<'a, f32>,
    /// `[width, hidden]`
    output: MatRef<'a, f32>,
}

impl<'a> Expert<'a> {
    pub fn new(spec: &ModelSpec, weights: &'a [f32]) -> Self {
        let (input, output) = weights.split_at(weights.len() / 2);
        Self { input: view(input, spec.expert_width), output: view(output, spec.expert_hidden) }
    }

    pub fn forward(&self, x: &[f32]) -> Vec<f32> {
        let (hidden, width) = self.input.shape();
        let mut active = product(view(x, width), self.input.transpose());
        active.iter_mut().for_each(|value| *value = value.max(0.0).powi(2));
        product(view(&active, hidden), self.output.transpose())
    }

    /// Returns the gradient of `x`, and adds the weights' to `gradient`, each row by its `trust`.
    pub fn backward(&self, x: &[f32], dy: &[f32], trust: &[f32], gradient: &mut [f32]) -> Vec<f32> {
        let (hidden, width) = self.input.shape();
        let (x, dy) = (view(x, width), view(dy, width));
        let mut active = product(x, self.input.transpose());
        let mut d_hidden = product(dy, self.output);
        for (active, d_hidden) in active.iter_mut().zip(&mut d_hidden) {
            *d_hidden *= 2.0 * active.max(0.0);
            *active = active.max(0.0).powi(2);
        }
        let dx = product(view(&d_hidden, hidden), self.input);

        for (row, &trust) in trust.iter().enumerate().filter(|(_, trust)| **trust != 1.0) {
            crate::matrix::scale(&mut active[row * hidden..][..hidden], trust);
            crate::matrix::scale(&mut d_hidden[row * hidden..][..hidden], trust);
        }
        let (d_input, d_output) = gradient.split_at_mut(hidden * width);
        add_product(d_input, 1.0, view(&d_hidden, hidden).transpose(), x);
        add_product(d_output, 1.0, dy.transpose(), view(&active, hidden));
        dx
    }
}
