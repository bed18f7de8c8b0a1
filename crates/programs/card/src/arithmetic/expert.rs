//! An expert's calls and Muon's iterations, as `ExpertJob` defines them.

use std::sync::Arc;

use hivemesh_model::Quantized;
use hivemesh_model::device::{Device, StoredMatrix};
use hivemesh_model::offload::{ITERATIONS, NEWTON_SCHULZ};

use super::product::Product;
use super::{Gpu, Tensor};

impl Gpu {
    /// Both matrices as floats, one after the other.
    pub(crate) fn load_expert(&self, weights: &Quantized, width: usize) -> Tensor {
        let shards = &[Arc::new(weights.clone())];
        self.dequantize(StoredMatrix { shape: [weights.width() / width, width], shards })
    }

    pub(crate) fn call_expert(&self, weights: &Tensor, x: &[f32], dy: Option<&[f32]>) -> Vec<Tensor> {
        let (hidden, width) = (weights.rows / 2, weights.columns);
        let in_long_rows = Tensor { rows: 2 * width, columns: hidden, ..weights.clone() };
        let (input, output) = (weights.stack(0, 1, hidden), in_long_rows.stack(width, 1, width));

        let active = self.product(self.upload(x, width).view(), input.transposed());
        let d_hidden = dy.map(|dy| {
            let d_hidden = self.product(self.upload(dy, width).view(), output);
            self.for_each_row("squared_relu_backward", &[&active], &[&d_hidden], &[]);
            d_hidden
        });
        self.for_each_row("squared_relu", &[], &[&active], &[]);
        match d_hidden {
            Some(d_hidden) => vec![self.product(d_hidden.view(), input), active, d_hidden],
            None => vec![self.product(active.view(), output.transposed())],
        }
    }

    pub(crate) fn newton_schulz(&self, matrix: &[f32], columns: usize) -> Tensor {
        let matrix = self.upload(matrix, columns);
        let (is_wide, side) = (matrix.rows <= columns, matrix.rows.min(columns));
        let wide = if is_wide { matrix.view() } else { matrix.view().transposed() };
        let mut identity = vec![0.0; side * side];
        identity.iter_mut().step_by(side + 1).for_each(|entry| *entry = 1.0);
        let identity = self.upload(&identity, side);

        let times = |left: &Tensor, right: &Tensor| self.product(left.view(), right.view());
        let factor_for = |gram: &Tensor| {
            let sum = self.zeros(side, side);
            let powers = [[&identity, &identity], [&identity, gram], [gram, gram]];
            for (factor, [left, right]) in NEWTON_SCHULZ.into_iter().zip(powers) {
                self.multiply(
                    sum.view(),
                    Product { factor, adds: true, ..Product::of(left.view(), right.view()) },
                );
            }
            sum
        };
        let mut gram = self.product(wide, wide.transposed());
        let mut factor = factor_for(&gram);
        let mut root = factor.clone();
        for _ in 1..ITERATIONS {
            gram = times(&factor, &times(&gram, &factor));
            factor = factor_for(&gram);
            root = times(&factor, &root);
        }
        if is_wide { times(&root, &matrix) } else { times(&matrix, &root) }
    }
}
