//! The transformer's operations, as products and kernels of `rows.wgsl`.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use hivemesh_model::device::{
    Attention, Device, EqualShards, Lookup, Mixer, NORM_EPSILON, Normed, StoredMatrix, WeightGradient,
};
use hivemesh_model::{CONVOLUTION_TAPS, ShardGradient};

use super::attention::Heads;
use super::product::Product;
use super::{Gpu, Tensor};
use crate::room::Turn;

/// A sum over all positions is divided among this many workgroups.
const SUMMING_WORKGROUPS: usize = 256;
const _: () = assert!(CONVOLUTION_TAPS == 4, "the shaders keep the taps in a vec4");

pub struct Gradient {
    gpu: Gpu,
    pub(crate) matrix: Tensor,
    _turn: Option<Arc<Turn>>,
}

impl WeightGradient for Gradient {
    fn rows(&self, rows: Range<usize>) -> Vec<f32> {
        self.gpu.read_rows(&self.matrix, rows)
    }

    fn compress(
        &self,
        shards: &EqualShards,
        tokens: u32,
        bytes: usize,
    ) -> Option<Vec<Option<ShardGradient>>> {
        self.gpu.compress(&self.matrix, shards, tokens, bytes)
    }

    fn hold(&self, shards: &EqualShards) -> bool {
        self.gpu.hold(&self.matrix, shards)
    }
}

impl Gpu {
    fn gradient(&self, matrix: Tensor) -> Gradient {
        let _turn = self.seat.as_ref().and_then(|seat| seat.turn());
        Gradient { gpu: self.clone(), matrix, _turn }
    }
}

/// It trains and scores. Sampling, and Mamba blocks that have a state, are left to the processor.
impl Device for Gpu {
    type Tensor = Tensor;
    type Kept = ();
    type MambaState = ();
    type Gradient = Gradient;
    const KEEPS_ACTIVATIONS: bool = false;

    fn wait_for_room(&self) -> Option<Arc<dyn Any>> {
        Some(self.seat.as_ref()?.wait_for_turn())
    }

    fn upload(&self, values: &[f32], columns: usize) -> Tensor {
        self.upload_words(bytemuck::cast_slice(values).to_vec(), columns)
    }

    fn download(&self, tensor: Tensor) -> Vec<f32> {
        self.read_rows(&tensor, 0..tensor.rows)
    }

    fn add(&self, sum: &mut Tensor, more: &Tensor) {
        self.for_each_row("add", &[more], &[self.unshare(sum)], &[]);
    }

    fn append(&self, _: &mut Tensor, _: &Tensor) {
        unreachable!("only the processor resumes a sequence");
    }

    fn embed(&self, table: StoredMatrix, lookups: &[Lookup]) -> Tensor {
        let (h, table) = (self.tensor(lookups[0].tokens.len(), table.shape[1]), self.dequantize(table));
        for Lookup { channels, tokens } in lookups {
            let tokens = self.upload_words(as_words(tokens).collect(), 1);
            self.for_each_row(
                "embed",
                &[&tokens, &table],
                &[&h],
                &[channels.start, channels.end, table.rows],
            );
        }
        h
    }

    fn embed_backward(&self, vocab: usize, lookups: &[Lookup], d_h: &Tensor) -> Gradient {
        let (d_table, shape) = (self.zeros(vocab, d_h.columns), [d_h.rows, d_h.columns]);
        for Lookup { channels, tokens } in lookups {
            let mut places = Vec::from_iter(as_words(tokens).zip(0..).map(<[u32; 2]>::from));
            places.sort_unstable();
            let places = self.upload_words(places.into_flattened(), 2);
            let arguments = [channels.start, channels.end, vocab];
            self.for_each_row_of(shape, "embed_backward", &[&places, d_h], &[&d_table], &arguments);
        }
        self.gradient(d_table)
    }

    fn linear(&self, weights: StoredMatrix, x: &Tensor) -> Tensor {
        self.product(x.view(), self.dequantize(weights).view().transposed())
    }

    fn add_linear(&self, sum: &mut Tensor, weights: StoredMatrix, x: &Tensor) {
        let weights = self.dequantize(weights);
        let product = Product::of(x.view(), weights.view().transposed());
        self.multiply(self.unshare(sum).view(), Product { adds: true, ..product });
    }

    fn input_gradient(&self, weights: StoredMatrix, d_y: &Tensor) -> Tensor {
        self.product(d_y.view(), self.dequantize(weights).view())
    }

    fn weight_gradient(&self, x: &Tensor, d_y: &Tensor) -> Gradient {
        self.gradient(self.product(d_y.view().transposed(), x.view()))
    }

    fn add_bias(&self, rows: &mut Tensor, bias: StoredMatrix) {
        self.for_each_row("add_bias", &[&self.dequantize(bias)], &[self.unshare(rows)], &[]);
    }

    fn bias_gradient(&self, d_rows: &Tensor) -> Gradient {
        let sums = self.product(self.upload(&vec![1.0; d_rows.rows], d_rows.rows).view(), d_rows.view());
        self.gradient(Tensor { rows: sums.columns, columns: 1, ..sums })
    }

    fn norm(&self, x: &Tensor) -> Normed<Tensor> {
        let (rows, factors) = (self.tensor(x.rows, x.columns), self.tensor(x.rows, 1));
        self.for_each_row("norm", &[x], &[&rows, &factors], &[NORM_EPSILON.to_bits() as usize]);
        Normed { rows, factors }
    }

    fn norm_backward(&self, Normed { rows, factors }: &Normed<Tensor>, mut d_rows: Tensor) -> Tensor {
        self.for_each_row("norm_backward", &[rows, factors], &[self.unshare(&mut d_rows)], &[]);
        d_rows
    }

    fn attention(&self, shape: Attention, inputs: &[Tensor; 3]) -> (Tensor, ()) {
        (Heads::new(self, shape, &inputs[0]).forward(inputs), ())
    }

    fn attention_backward(
        &self,
        shape: Attention,
        inputs: &[Tensor; 3],
        _: &Tensor,
        (): (),
        d_output: &Tensor,
    ) -> [Tensor; 3] {
        Heads::new(self, shape, &inputs[0]).backward(inputs, d_output)
    }

    fn mamba(&self, mixer: Mixer, projected: &Tensor, state: Option<&mut ()>) -> (Tensor, ()) {
        assert!(mixer.sizes.state == 0 && state.is_none(), "only the processor keeps a state");
        let (taps, output) =
            (self.dequantize(mixer.vectors), self.tensor(projected.rows, mixer.sizes.inner_width()));
        self.for_each_row("gated_convolution", &[projected, &taps], &[&output], &[mixer.length]);
        (output, ())
    }

    fn mamba_backward(
        &self,
        mixer: Mixer,
        projected: &Tensor,
        (): (),
        d_output: &Tensor,
    ) -> (Tensor, Gradient) {
        let (taps, shape @ [rows, width]) =
            (self.dequantize(mixer.vectors), [d_output.rows, d_output.columns]);
        let (d_projected, d_convolved) = (self.tensor(rows, 2 * width), self.tensor(rows, width));
        let (d_taps, sizes) =
            (self.tensor(SUMMING_WORKGROUPS, CONVOLUTION_TAPS * width), [mixer.length, rows]);
        let run = |shape, kernel, inputs: &[&Tensor], outputs: &[&Tensor]| {
            self.for_each_row_of(shape, kernel, inputs, outputs, &sizes);
        };
        run(shape, "gate_backward", &[projected, &taps, d_output], &[&d_projected, &d_convolved]);
        run(shape, "convolution_backward", &[&d_convolved, &taps], &[&d_projected]);
        run([d_taps.rows, width], "taps_backward", &[projected, &d_convolved], &[&d_taps]);
        (d_projected, self.bias_gradient(&d_taps))
    }

    fn cross_entropy(&self, mut logits: Tensor, targets: &[u32]) -> (f32, Tensor) {
        let (targets, losses) = (self.upload_words(targets.to_vec(), 1), self.tensor(logits.rows, 1));
        self.for_each_row("cross_entropy", &[&targets], &[self.unshare(&mut logits), &losses], &[]);
        (self.download(losses).into_iter().map(f64::from).sum::<f64>() as f32, logits)
    }
}

/// To the shaders, a missing token is one outside the vocabulary.
fn as_words(tokens: &[Option<u32>]) -> impl Iterator<Item = u32> {
    tokens.iter().map(|token| token.unwrap_or(u32::MAX))
}
