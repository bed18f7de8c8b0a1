//! A step on the processor and the card at once, to compare them. All that it gives is the processor's, so it is a
//! useful step whatever the card does.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_model::Cpu;
use hivemesh_model::device::{Attention, Device, Lookup, Mixer, Normed, StoredMatrix, WeightGradient};
use parking_lot::Mutex;

use crate::{Failure, Gpu};

/// How far any result may be from the processor's, as a share of its size. Rounding makes a few millionths, and the
/// quantization of what is sent, several thousandths at the least.
pub const ERROR_MAX: f64 = 1e-3;
/// Gradients are compared in pieces of about this many numbers, to need little memory.
const PIECE: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Comparison {
    /// The largest difference in any matrix's gradient, in anything meant for experts, or in the loss.
    pub error: f64,
    pub processor_time: Duration,
    pub card_time: Duration,
    /// Whether the step has come all the way back.
    pub is_complete: bool,
}

/// It gives the card up at the first result that differs.
#[derive(Clone)]
pub struct Checked {
    cpu: Cpu,
    gpu: Gpu,
    comparison: Arc<Mutex<Comparison>>,
}

type Pair = (<Cpu as Device>::Tensor, <Gpu as Device>::Tensor);
type Gradient = <Cpu as Device>::Gradient;
type Kept = <Cpu as Device>::Kept;

/// Sums of squares.
#[derive(Default)]
pub(crate) struct Difference {
    of_errors: f64,
    of_expected: f64,
}

impl Difference {
    pub fn with(mut self, expected: &[f32], found: &[f32]) -> Self {
        for (&expected, &found) in expected.iter().zip(found) {
            self.of_errors += (f64::from(found) - f64::from(expected)).powi(2);
            self.of_expected += f64::from(expected).powi(2);
        }
        self
    }

    /// Gives the card up if the error is too large, and returns it as a share of the expected size.
    pub fn judge(self, gpu: &Gpu) -> f64 {
        // A model that has blown up is not the card's fault, and its step is dropped.
        if !self.of_expected.is_finite() {
            return 0.0;
        }
        // Cards round the very smallest numbers to zero.
        let error = (self.of_errors / (self.of_expected + 1e-50)).sqrt();
        let error = if error.is_nan() { f64::INFINITY } else { error };
        if error > ERROR_MAX {
            gpu.session
                .process
                .end(Failure::Disagreed(format!("the processor's, by {error:.1e} of their size")));
        }
        error
    }
}

impl Checked {
    pub fn new(gpu: Gpu) -> Self {
        Self { cpu: Default::default(), gpu, comparison: Arc::default() }
    }

    pub fn comparison(&self) -> Comparison {
        *self.comparison.lock()
    }

    fn both<A, B>(&self, on_cpu: impl FnOnce(&Cpu) -> A, on_gpu: impl FnOnce(&Gpu) -> B) -> (A, B) {
        let (began, expected) = (Instant::now(), on_cpu(&self.cpu));
        let (between, found) = (Instant::now(), on_gpu(&self.gpu));
        let mut comparison = self.comparison.lock();
        comparison.processor_time += between - began;
        comparison.card_time += between.elapsed();
        (expected, found)
    }

    fn judge(&self, difference: Difference) {
        let (error, mut comparison) = (difference.judge(&self.gpu), self.comparison.lock());
        comparison.error = comparison.error.max(error);
    }

    fn compare(&self, (expected, found): (Gradient, <Gpu as Device>::Gradient)) -> Gradient {
        // The card's time is that of computing the gradient. An ordinary step doesn't read all of it.
        self.both(|_| (), |_| found.rows(0..1));
        let (rows, rows_each) = (found.matrix.rows, PIECE.div_ceil(found.matrix.columns));
        let add =
            |sums: Difference, rows: Range<usize>| sums.with(&expected.rows(rows.clone()), &found.rows(rows));
        let pieces = (0..rows).step_by(rows_each).map(|start| start..rows.min(start + rows_each));
        self.judge(pieces.fold(Difference::default(), add));
        expected
    }
}

fn unzip(pairs: &[Pair; 3]) -> ([<Cpu as Device>::Tensor; 3], [<Gpu as Device>::Tensor; 3]) {
    (pairs.clone().map(|pair| pair.0), pairs.clone().map(|pair| pair.1))
}

impl Device for Checked {
    type Tensor = Pair;
    type Kept = Kept;
    type MambaState = ();
    type Gradient = Gradient;
    const KEEPS_ACTIVATIONS: bool = Gpu::KEEPS_ACTIVATIONS;

    fn wait_for_room(&self) -> Option<Arc<dyn Any>> {
        self.gpu.wait_for_room()
    }

    fn upload(&self, values: &[f32], columns: usize) -> Pair {
        self.both(|cpu| cpu.upload(values, columns), |gpu| gpu.upload(values, columns))
    }

    fn download(&self, tensor: Pair) -> Vec<f32> {
        let (expected, found) = self.both(|cpu| cpu.download(tensor.0), |gpu| gpu.download(tensor.1));
        self.judge(Difference::default().with(&expected, &found));
        expected
    }

    fn add(&self, sum: &mut Pair, more: &Pair) {
        self.both(|cpu| cpu.add(&mut sum.0, &more.0), |gpu| gpu.add(&mut sum.1, &more.1));
    }

    fn append(&self, rows: &mut Pair, more: &Pair) {
        self.both(|cpu| cpu.append(&mut rows.0, &more.0), |gpu| gpu.append(&mut rows.1, &more.1));
    }

    fn embed(&self, table: StoredMatrix, lookups: &[Lookup]) -> Pair {
        self.both(|cpu| cpu.embed(table, lookups), |gpu| gpu.embed(table, lookups))
    }

    fn embed_backward(&self, vocab: usize, lookups: &[Lookup], d_h: &Pair) -> Gradient {
        let gradient = self.compare(self.both(
            |cpu| cpu.embed_backward(vocab, lookups, &d_h.0),
            |gpu| gpu.embed_backward(vocab, lookups, &d_h.1),
        ));
        self.comparison.lock().is_complete = true;
        gradient
    }

    fn linear(&self, weights: StoredMatrix, x: &Pair) -> Pair {
        self.both(|cpu| cpu.linear(weights, &x.0), |gpu| gpu.linear(weights, &x.1))
    }

    fn add_linear(&self, sum: &mut Pair, weights: StoredMatrix, x: &Pair) {
        self.both(
            |cpu| cpu.add_linear(&mut sum.0, weights, &x.0),
            |gpu| gpu.add_linear(&mut sum.1, weights, &x.1),
        );
    }

    fn input_gradient(&self, weights: StoredMatrix, d_y: &Pair) -> Pair {
        self.both(|cpu| cpu.input_gradient(weights, &d_y.0), |gpu| gpu.input_gradient(weights, &d_y.1))
    }

    fn weight_gradient(&self, x: &Pair, d_y: &Pair) -> Gradient {
        self.compare(
            self.both(|cpu| cpu.weight_gradient(&x.0, &d_y.0), |gpu| gpu.weight_gradient(&x.1, &d_y.1)),
        )
    }

    fn add_bias(&self, rows: &mut Pair, bias: StoredMatrix) {
        self.both(|cpu| cpu.add_bias(&mut rows.0, bias), |gpu| gpu.add_bias(&mut rows.1, bias));
    }

    fn bias_gradient(&self, d_rows: &Pair) -> Gradient {
        self.compare(self.both(|cpu| cpu.bias_gradient(&d_rows.0), |gpu| gpu.bias_gradient(&d_rows.1)))
    }

    fn norm(&self, x: &Pair) -> Normed<Pair> {
        let (cpu, gpu) = self.both(|cpu| cpu.norm(&x.0), |gpu| gpu.norm(&x.1));
        Normed { rows: (cpu.rows, gpu.rows), factors: (cpu.factors, gpu.factors) }
    }

    fn norm_backward(&self, normed: &Normed<Pair>, d_rows: Pair) -> Pair {
        let (rows, factors) = (normed.rows.clone(), normed.factors.clone());
        self.both(
            |cpu| cpu.norm_backward(&Normed { rows: rows.0, factors: factors.0 }, d_rows.0),
            |gpu| gpu.norm_backward(&Normed { rows: rows.1, factors: factors.1 }, d_rows.1),
        )
    }

    fn attention(&self, shape: Attention, inputs: &[Pair; 3]) -> (Pair, Kept) {
        let inputs = unzip(inputs);
        let (cpu, gpu) =
            self.both(|cpu| cpu.attention(shape, &inputs.0), |gpu| gpu.attention(shape, &inputs.1));
        ((cpu.0, gpu.0), cpu.1)
    }

    fn attention_backward(
        &self,
        shape: Attention,
        inputs: &[Pair; 3],
        output: &Pair,
        kept: Kept,
        d_output: &Pair,
    ) -> [Pair; 3] {
        let inputs = unzip(inputs);
        let (cpu, gpu) = self.both(
            |cpu| cpu.attention_backward(shape, &inputs.0, &output.0, kept, &d_output.0),
            |gpu| gpu.attention_backward(shape, &inputs.1, &output.1, (), &d_output.1),
        );
        [0, 1, 2].map(|index| (cpu[index].clone(), gpu[index].clone()))
    }

    fn mamba(&self, mixer: Mixer, projected: &Pair, state: Option<&mut ()>) -> (Pair, Kept) {
        let (cpu, gpu) = self
            .both(|cpu| cpu.mamba(mixer, &projected.0, None), |gpu| gpu.mamba(mixer, &projected.1, state));
        ((cpu.0, gpu.0), cpu.1)
    }

    fn mamba_backward(
        &self,
        mixer: Mixer,
        projected: &Pair,
        kept: Kept,
        d_output: &Pair,
    ) -> (Pair, Gradient) {
        let (cpu, gpu) = self.both(
            |cpu| cpu.mamba_backward(mixer, &projected.0, kept, &d_output.0),
            |gpu| gpu.mamba_backward(mixer, &projected.1, (), &d_output.1),
        );
        ((cpu.0, gpu.0), self.compare((cpu.1, gpu.1)))
    }

    fn cross_entropy(&self, logits: Pair, targets: &[u32]) -> (f32, Pair) {
        let (cpu, gpu) =
            self.both(|cpu| cpu.cross_entropy(logits.0, targets), |gpu| gpu.cross_entropy(logits.1, targets));
        self.judge(Difference::default().with(&[cpu.0], &[gpu.0]));
        (cpu.0, (cpu.1, gpu.1))
    }
}
