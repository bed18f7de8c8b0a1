//! The processor as a [`Device`]. Activations are 32-bit floats. `product.rs` multiplies them, and `threads.rs` says on
//! how many cores.

mod attention;
mod gradient;
mod head;
mod mamba;

use std::ops::Range;
use std::sync::Arc;

use faer::MatRef;

use self::gradient::Gradient;
use self::mamba::{MambaBlock, MambaState};
use super::device::{
    Attention, Device, Head, HeadLoss, Lookup, Mixer, NORM_EPSILON, NOT_LEARNED, Normed, StoredMatrix,
};
use super::matrix::{add_scaled, dot, scale, view};
use super::product::{Operand, Precision};
use super::simd::{softmax, with_simd};
use super::threads;

/// A narrower matrix gains little by 8 bits. Among those are the gates, whose rounding would change tokens' experts.
const QUARTER_SIDE_MIN: usize = 512;
/// A thread takes about so many numbers at once in an operation on single rows.
const SHARE_LEN: usize = 1 << 16;

/// By default it multiplies at full precision.
#[derive(Clone, Copy, Default)]
pub struct Cpu {
    precision: Precision,
}

impl Cpu {
    /// A pass that learns multiplies in integers. One that scores or samples must match the exported model.
    pub(crate) fn for_pass(requires_grad: bool) -> Self {
        Self { precision: if requires_grad { Precision::Half } else { Precision::Full } }
    }

    /// That of the three products which a matrix of this shape takes part in.
    fn precision_for(&self, [outputs, inputs]: [usize; 2]) -> Precision {
        let is_large = outputs.min(inputs) >= QUARTER_SIDE_MIN;
        if self.precision == Precision::Half && is_large { Precision::Quarter } else { self.precision }
    }

    fn product(&self, left: MatRef<f32>, right: Operand) -> Rows {
        let precision = self.precision_for([left.ncols(), right.columns()]);
        Rows::new(precision.product(left, right), right.columns())
    }

    fn with_operand<T>(&self, weights: StoredMatrix, work: impl FnOnce(Operand) -> T) -> T {
        match self.precision.stored_rows(weights.shards.iter().map(Arc::as_ref), weights.shape[1]) {
            Some(rows) => work(Operand::Codes { rows: &Vec::from_iter(rows), is_transposed: false }),
            None => work(view(&weights.values(), weights.shape[1]).into()),
        }
    }
}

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

    /// Works on each row, given its index, with the widest vectors and on all threads.
    fn map_rows<T: Send>(&mut self, work: impl Fn(usize, &mut [f32]) -> T + Sync) -> Vec<T> {
        let (columns, count) = (self.columns, SHARE_LEN.div_ceil(self.columns));
        let shares =
            threads::map(self.values_mut().chunks_mut(count * columns).enumerate(), |(share, rows)| {
                let mut results = Vec::with_capacity(rows.len() / columns);
                with_simd(
                    #[inline(always)]
                    || {
                        for (index, row) in (share * count..).zip(rows.chunks_mut(columns)) {
                            results.push(work(index, row));
                        }
                    },
                );
                results
            });
        shares.into_iter().flatten().collect()
    }

    #[inline(always)]
    fn row(&self, index: usize) -> &[f32] {
        &self.values[index * self.columns..][..self.columns]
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

impl Device for Cpu {
    type Tensor = Rows;
    /// The backward passes recompute all that they need.
    type Kept = ();
    type MambaState = MambaState;
    type Gradient = Gradient;

    fn upload(&self, values: &[f32], columns: usize) -> Rows {
        Rows::new(values.to_vec(), columns)
    }

    fn download(&self, tensor: Rows) -> Vec<f32> {
        Arc::unwrap_or_clone(tensor.values)
    }

    fn add(&self, sum: &mut Rows, more: &Rows) {
        let shares = sum.values_mut().chunks_mut(SHARE_LEN).zip(more.values.chunks(SHARE_LEN));
        threads::for_each(shares, |(sum, more)| add_scaled(sum, 1.0, more));
    }

    fn append(&self, rows: &mut Rows, more: &Rows) {
        rows.values_mut().extend_from_slice(&more.values);
    }

    fn embed(&self, table: StoredMatrix, lookups: &[Lookup]) -> Rows {
        let (width, mut values, mut start) = (table.shape[1], Vec::new(), 0);
        let mut h = vec![0.0; lookups[0].tokens.len() * width];
        // One shard's floats stay in the cache, where the whole table's would not.
        for shard in table.shards {
            values.resize(shard.width(), 0.0);
            shard.dequantize_into(&mut values);
            for_each_embedding(lookups, width, |in_h, in_table| {
                if (start..start + values.len()).contains(&in_table.start) {
                    h[in_h].copy_from_slice(&values[in_table.start - start..in_table.end - start]);
                }
            });
            start += values.len();
        }
        Rows::new(h, width)
    }

    fn embed_backward(&self, _vocab: usize, lookups: &[Lookup], d_h: &Rows) -> Gradient {
        Gradient::of_embedding(lookups.to_vec(), d_h.clone())
    }

    fn linear(&self, weights: StoredMatrix, x: &Rows) -> Rows {
        self.with_operand(weights, |weights| self.product(x.view(), weights.transpose()))
    }

    fn add_linear(&self, sum: &mut Rows, weights: StoredMatrix, x: &Rows) {
        let precision = self.precision_for(weights.shape);
        self.with_operand(weights, |weights| {
            precision.add_product(sum.values_mut(), 1.0, x.view(), weights.transpose())
        });
    }

    fn input_gradient(&self, weights: StoredMatrix, d_y: &Rows) -> Rows {
        self.with_operand(weights, |weights| self.product(d_y.view(), weights))
    }

    fn weight_gradient(&self, x: &Rows, d_y: &Rows) -> Gradient {
        Gradient::of_linear(self.precision_for([d_y.columns, x.columns]), x.clone(), d_y.clone())
    }

    fn add_bias(&self, rows: &mut Rows, bias: StoredMatrix) {
        let bias = bias.values();
        rows.map_rows(
            #[inline(always)]
            |_, row| add_scaled(row, 1.0, &bias),
        );
    }

    fn bias_gradient(&self, d_rows: &Rows) -> Gradient {
        let mut d_bias = vec![0.0; d_rows.columns];
        d_rows.values.chunks(d_rows.columns).for_each(|row| add_scaled(&mut d_bias, 1.0, row));
        Gradient::of_vector(d_bias)
    }

    fn norm(&self, x: &Rows) -> Normed<Rows> {
        let mut rows = x.clone();
        let factors = rows.map_rows(
            #[inline(always)]
            |_, row| {
                let factor = (dot(row, row) / x.columns as f32 + NORM_EPSILON).sqrt().recip();
                scale(row, factor);
                factor
            },
        );
        Normed { rows, factors: Rows::new(factors, 1) }
    }

    fn norm_backward(&self, Normed { rows, factors }: &Normed<Rows>, mut d_rows: Rows) -> Rows {
        d_rows.map_rows(
            #[inline(always)]
            |index, d_row| {
                let (row, factor) = (rows.row(index), factors.values[index]);
                let along = dot(row, d_row) / row.len() as f32;
                for (d_value, value) in d_row.iter_mut().zip(row) {
                    *d_value = factor * (*d_value - along * value);
                }
            },
        );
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
        let (block, inner) =
            (MambaBlock::new(mixer.sizes, &mixer.vectors.values()), mixer.sizes.inner_width());
        let mut output = vec![0.0; projected.values.len() / projected.columns * inner];
        let sequences = projected.values.chunks(mixer.length * projected.columns);
        for (sequence, output) in sequences.zip(output.chunks_mut(mixer.length * inner)) {
            match state.take() {
                None if mixer.sizes.state == 0 => block.forward_without_state(sequence, output),
                state => output
                    .copy_from_slice(&block.forward(sequence, state.unwrap_or(&mut MambaState::default()))),
            }
        }
        (Rows::new(output, inner), ())
    }

    fn mamba_backward(&self, mixer: Mixer, projected: &Rows, (): (), d_output: &Rows) -> (Rows, Gradient) {
        let block = MambaBlock::new(mixer.sizes, &mixer.vectors.values());
        let (mut d_projected, mut d_vectors) =
            (vec![0.0; projected.values.len()], vec![0.0; mixer.sizes.vectors_len()]);
        let [sequences, d_outputs] =
            [projected, d_output].map(|rows| rows.values.chunks(mixer.length * rows.columns));
        let d_sequences = d_projected.chunks_mut(mixer.length * projected.columns);
        for ((sequence, d_output), d_sequence) in sequences.zip(d_outputs).zip(d_sequences) {
            match mixer.sizes.state {
                0 => block.backward_without_state(sequence, d_output, d_sequence, &mut d_vectors),
                _ => d_sequence.copy_from_slice(&block.backward(sequence, d_output, &mut d_vectors)),
            }
        }
        (Rows::new(d_projected, projected.columns), Gradient::of_vector(d_vectors))
    }

    fn cross_entropy(&self, mut logits: Rows, targets: &[u32]) -> (f32, Rows) {
        let nats = logits.map_rows(
            #[inline(always)]
            |index, row| {
                if targets[index] == NOT_LEARNED {
                    row.fill(0.0);
                    return 0.0;
                }
                let target = targets[index] as usize;
                let (logit, log_sum_exp) = (row[target], softmax(row));
                row[target] -= 1.0;
                f64::from(log_sum_exp - logit)
            },
        );
        (nats.iter().sum::<f64>() as f32, logits)
    }

    fn learn_head(&self, head: Head, x: &Rows, targets: &[u32]) -> Option<HeadLoss<Self>> {
        self.sampled_loss(head, x, targets)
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
