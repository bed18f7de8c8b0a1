//! A group's forward calls and Muon's iterations, as `ExpertJob` defines them.

use hivemesh_model::device::Device;
use hivemesh_model::offload::{ITERATIONS, NEWTON_SCHULZ};
use hivemesh_model::{ModelSpec, Quantized};

use super::product::Product;
use super::{Gpu, Tensor};
use crate::session::Shader;

/// The rows, and the hidden units, that a workgroup of `expert.wgsl` takes.
pub const BLOCK_ROWS: usize = 8;
const BLOCK_UNITS: usize = 128;
/// The weights that share a scale.
const GROUP_SIZE: usize = 64;

/// An expert's words on the card. `None` unless its matrices' rows are whole groups.
pub fn slot_words(spec: &ModelSpec) -> Option<usize> {
    let fits = [spec.expert_width, spec.expert_hidden].iter().all(|side| side.is_multiple_of(GROUP_SIZE));
    fits.then(|| spec.expert_params() / 4 + spec.expert_params() / GROUP_SIZE)
}

/// The size of the buffer that each block of rows needs.
pub fn block_words(spec: &ModelSpec) -> usize {
    spec.expert_hidden.div_ceil(BLOCK_UNITS) * BLOCK_ROWS * spec.expert_width
}

impl Gpu {
    /// `slots` has a row of [`slot_words`] for each expert.
    pub(crate) fn load_expert(&self, spec: &ModelSpec, slots: &Tensor, slot: usize, weights: &Quantized) {
        let stored = self.upload_bytes([weights.bytes()].into_iter(), weights.bytes().len().div_ceil(4));
        let (width, hidden) = (spec.expert_width, spec.expert_hidden);
        for (matrix, shape) in [[hidden, width], [width, hidden]].into_iter().enumerate() {
            let places = [matrix * width * hidden / GROUP_SIZE, (2 * slot + matrix) * slots.columns / 2];
            self.for_each_row_of(shape, "pack_expert", &[&stored], &[slots], &places);
        }
    }

    /// Each block is a slot, and up to [`BLOCK_ROWS`] rows for its expert. The result has that many for each.
    pub(crate) fn call_experts(
        &self,
        spec: &ModelSpec,
        slots: &Tensor,
        blocks: &[(usize, &[f32])],
    ) -> Tensor {
        let (width, shares) = (spec.expert_width, spec.expert_hidden.div_ceil(BLOCK_UNITS));
        let mut x = vec![0.0; blocks.len() * BLOCK_ROWS * width];
        for (place, (_, rows)) in x.chunks_mut(BLOCK_ROWS * width).zip(blocks) {
            place[..rows.len()].copy_from_slice(rows);
        }
        let x = self.upload(&x, width);
        let chosen = self.upload_words(blocks.iter().map(|&(slot, _)| slot as u32).collect(), 1);
        // Spare buffers are kept by their size, so there are few sizes.
        let partial = self.tensor(blocks.len().next_power_of_two(), block_words(spec));
        self.session.run(
            Shader { name: "experts", entry: "forward", source: &|| include_str!("expert.wgsl").into() },
            [&[&slots.buffer, &x.buffer, &chosen.buffer], &[&partial.buffer]],
            vec![width as u32, spec.expert_hidden as u32],
            [shares, blocks.len(), 1],
        );
        let y = self.tensor(x.rows, width);
        self.for_each_row("sum_matrices", &[&partial], &[&y], &[shares]);
        y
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
