//! The processor as a [`Device`]: 32-bit floats, on the calling thread. It dequantizes a matrix each time that it uses it.

mod attention;
mod mamba;

use std::ops::Range;
use std::sync::Arc;

use faer::MatRef;

use self::mamba::{MambaBlock, MambaState};
use super::device::{Attention, Device, Lookup, Mixer, NORM_EPSILON, Normed, StoredMatrix, WeightGradient};
use super::matrix::{add_matmul, add_scaled, dot, matmul, scale, view};
use super::simd::{softmax, with_simd};

#[derive(Clone, Copy, Default)]
pub struct Cpu;

/// A matrix in row order. Clones share the numbers until one of them changes.
#[derive(Clone)]
pub struct Rows {
    values: Arc<Vec<f32>>,
    columns: usize,
}

impl Rows {
    fn new(values: Vec<f32>, columns: usize) -> Self {
        Self { values: Arc::new(values), columns }
    }

    fn product(left: MatRef<f32>, right: MatRef<f32>) -> Self {
        Self::new(matmul(left, right), right.ncols())
    }

    fn view(&self) -> MatRef<'_, f32> {
        view(&self.values, self.columns)
    }

    fn values(&self) -> &[f32] {
        &self.values
    }

    fn values_mut(&mut self) -> &mut Vec<f32> {
        Arc::make_mut(&mut self.values)
    }
}

impl WeightGradient for Rows {
    fn rows(&self, rows: Range<usize>) -> Vec<f32> {
        self.values[rows.start * self.columns..rows.end * self.columns].to_vec()
    }
}

impl Device for Cpu {
    type Tensor = Rows;
    /// The backward passes recompute all that they need.
    type Kept = ();
    type MambaState = MambaState;
    type Gradient = Rows;

    fn upload(&self, values: &[f32], columns: usize) -> Rows {
        Rows::new(values.to_vec(), columns)
    }

    fn download(&self, tensor: Rows) -> Vec<f32> {
        Arc::unwrap_or_clone(tensor.values)
    }

    fn add(&self, sum: &mut Rows, more: &Rows) {
        add_scaled(sum.values_mut(), 1.0, &more.values);
    }

    fn append(&self, rows: &mut Rows, more: &Rows) {
        rows.values_mut().extend_from_slice(&more.values);
    }

    fn embed(&self, table: StoredMatrix, lookups: &[Lookup]) -> Rows {
        let (width, table) = (table.shape[1], table.values());
        let mut h = vec![0.0; lookups[0].tokens.len() * width];
        for_each_embedding(lookups, width, |in_h, in_table| h[in_h].copy_from_slice(&table[in_table]));
        Rows::new(h, width)
    }

    fn embed_backward(&self, vocab: usize, lookups: &[Lookup], d_h: &Rows) -> Rows {
        let mut d_table = vec![0.0; vocab * d_h.columns];
        for_each_embedding(lookups, d_h.columns, |in_h, in_table| {
            add_scaled(&mut d_table[in_table], 1.0, &d_h.values[in_h])
        });
        Rows::new(d_table, d_h.columns)
    }

    fn linear(&self, weights: StoredMatrix, x: &Rows) -> Rows {
        Rows::product(x.view(), view(&weights.values(), weights.shape[1]).transpose())
    }

    fn add_linear(&self, sum: &mut Rows, weights: StoredMatrix, x: &Rows) {
        add_matmul(sum.values_mut(), 1.0, x.view(), view(&weights.values(), weights.shape[1]).transpose());
    }

    fn input_gradient(&self, weights: StoredMatrix, d_y: &Rows) -> Rows {
        Rows::product(d_y.view(), view(&weights.values(), weights.shape[1]))
    }

    fn weight_gradient(&self, x: &Rows, d_y: &Rows) -> Rows {
        Rows::product(d_y.view().transpose(), x.view())
    }

    fn add_bias(&self, rows: &mut Rows, bias: StoredMatrix) {
        let bias = bias.values();
        rows.values_mut().chunks_mut(bias.len()).for_each(|row| add_scaled(row, 1.0, &bias));
    }

    fn bias_gradient(&self, d_rows: &Rows) -> Rows {
        let mut d_bias = vec![0.0; d_rows.columns];
        d_rows.values.chunks(d_rows.columns).for_each(|row| add_scaled(&mut d_bias, 1.0, row));
        Rows::new(d_bias, 1)
    }

    fn norm(&self, x: &Rows) -> Normed<Rows> {
        let mut rows = x.clone();
        let normalize = |row: &mut [f32]| {
            let factor = (dot(row, row) / x.columns as f32 + NORM_EPSILON).sqrt().recip();
            scale(row, factor);
            factor
        };
        let factors = rows.values_mut().chunks_mut(x.columns).map(normalize).collect();
        Normed { rows, factors: Rows::new(factors, 1) }
    }

    fn norm_backward(&self, Normed { rows, factors }: &Normed<Rows>, mut d_rows: Rows) -> Rows {
        let width = rows.columns;
        let pairs = d_rows.values_mut().chunks_mut(width).zip(rows.values.chunks(width));
        for ((d_row, row), factor) in pairs.zip(factors.values()) {
            let along = dot(row, d_row) / width as f32;
            d_row
                .iter_mut()
                .zip(row)
                .for_each(|(d_value, value)| *d_value = factor * (*d_value - along * value));
        }
        d_rows
    }

    fn attention(&self, shape: Attention, inputs: &[Rows; 3]) -> (Rows, ()) {
        (Rows::new(shape.forward(inputs.each_ref().map(Rows::values)), inputs[0].columns), ())
    }

    fn attention_backward(
        &self,
        shape: Attention,
        inputs: &[Rows; 3],
        output: &Rows,
        (): (),
        d_output: &Rows,
    ) -> [Rows; 3] {
        let gradients = shape.backward(inputs.each_ref().map(Rows::values), &output.values, &d_output.values);
        gradients.map(|gradient| Rows::new(gradient, output.columns))
    }

    fn mamba(&self, mixer: Mixer, projected: &Rows, mut state: Option<&mut MambaState>) -> (Rows, ()) {
        let (block, mut output) = (MambaBlock::new(mixer.sizes, &mixer.vectors.values()), Vec::new());
        for sequence in projected.values.chunks(mixer.length * projected.columns) {
            output.extend(block.forward(sequence, state.take().unwrap_or(&mut MambaState::default())));
        }
        (Rows::new(output, mixer.sizes.inner_width()), ())
    }

    fn mamba_backward(&self, mixer: Mixer, projected: &Rows, (): (), d_output: &Rows) -> (Rows, Rows) {
        let block = MambaBlock::new(mixer.sizes, &mixer.vectors.values());
        let (mut d_projected, mut d_vectors) = (Vec::new(), vec![0.0; mixer.sizes.vectors_len()]);
        let [sequences, d_outputs] =
            [projected, d_output].map(|rows| rows.values.chunks(mixer.length * rows.columns));
        for (sequence, d_output) in sequences.zip(d_outputs) {
            d_projected.extend(block.backward(sequence, d_output, &mut d_vectors));
        }
        (Rows::new(d_projected, projected.columns), Rows::new(d_vectors, 1))
    }

    fn cross_entropy(&self, mut logits: Rows, targets: &[u32]) -> (f32, Rows) {
        let negative_log_likelihood = |(row, &target): (&mut [f32], &u32)| {
            let logit = row[target as usize];
            let log_sum_exp = with_simd(
                #[inline(always)]
                || softmax(row),
            );
            row[target as usize] -= 1.0;
            f64::from(log_sum_exp - logit)
        };
        let vocab = logits.columns;
        let nats: f64 = logits.values_mut().chunks_mut(vocab).zip(targets).map(negative_log_likelihood).sum();
        (nats as f32, logits)
    }
}

/// Visits each run of channels, with its place in the residual stream and its place in the table.
fn for_each_embedding(lookups: &[Lookup], width: usize, mut visit: impl FnMut(Range<usize>, Range<usize>)) {
    for Lookup { channels, tokens } in lookups {
        let of_row = |row: usize| row * width + channels.start..row * width + channels.end;
        for (position, token) in tokens.iter().enumerate() {
            token.inspect(|&token| visit(of_row(position), of_row(token as usize)));
        }
    }
}
