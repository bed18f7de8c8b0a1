//! One expert: `y = relu(x · inputᵀ)² · outputᵀ`.

pub(crate) mod packed;

use std::sync::OnceLock;

use faer::Accum;

use self::packed::{PackedExpert, PackedFactors};
use crate::kernels::matrix::{dot, root_mean_square, view};
use crate::kernels::product::{Group, Operand, Precision};
use crate::kernels::simd::with_simd;
use crate::{Bits, ModelSpec, Quantized};

/// A view of an expert's weights: its input matrix `[hidden, width]`, then its output matrix `[width, hidden]`.
pub(crate) struct Expert<'a> {
    weights: Weights<'a>,
    width: usize,
    hidden: usize,
    precision: Precision,
    /// What `packed` is made from.
    stored: Option<(&'a ModelSpec, &'a Quantized)>,
    /// What the processor computes from instead, at a quarter of the precision.
    packed: Option<&'a PackedWeights>,
}

/// One version's weights, from when a call first needs them packed.
pub(crate) type PackedWeights = OnceLock<Option<PackedExpert>>;

enum Weights<'a> {
    Floats(&'a [f32]),
    Stored(&'a Quantized),
}

/// Adding to the weights' gradient rewrites all of it, however few rows are added, so this many are buffered first.
pub(crate) const ROWS_BUFFERED: usize = 128;

/// The activations and gradients of rows that have yet to be added to the weights' gradient. Among thousands of
/// experts, a call has only a few rows.
///
/// All callers' rows are rounded together. So `x` and `dy` are kept at unit size, and the other two carry each row's
/// weight. Otherwise an enormous row that counts for nothing would round the rest to zero.
#[derive(Default)]
pub(crate) struct GradientFactors {
    x: Vec<f32>,
    dy: Vec<f32>,
    active: Vec<f32>,
    d_hidden: Vec<f32>,
    packed: PackedFactors,
}

impl GradientFactors {
    pub fn is_full(&self, spec: &ModelSpec) -> bool {
        self.x.len() >= ROWS_BUFFERED * spec.expert_width
            || self.packed.x.len() >= packed::ROWS_BUFFERED * spec.expert_width
    }

    /// Adds the buffered rows to `gradient`, and empties the buffer. An empty gradient is zero.
    pub fn add_to(&mut self, gradient: &mut Vec<f32>, spec: &ModelSpec) {
        let (width, hidden) = (spec.expert_width, spec.stored_hidden());
        if self.x.is_empty() && self.packed.x.is_empty() {
            return;
        }
        // Fresh memory that is read before it is written faults twice, and interrupts every other thread.
        let accum = if gradient.is_empty() { Accum::Replace } else { Accum::Add };
        if gradient.is_empty() {
            *gradient = vec![0.0; 2 * width * hidden];
        }
        let [x, dy, active, d_hidden] =
            [&mut self.x, &mut self.dy, &mut self.active, &mut self.d_hidden].map(std::mem::take);
        let (d_input, d_output) = gradient.split_at_mut(width * hidden);
        self.packed.add_to([d_input, d_output], accum, width, hidden);
        if !x.is_empty() {
            Precision::Half.add_product(d_input, 1.0, view(&d_hidden, hidden).transpose(), view(&x, width));
            Precision::Half.add_product(d_output, 1.0, view(&dy, width).transpose(), view(&active, hidden));
        }
    }
}

impl ModelSpec {
    /// What an expert with these saved `weights` answers to `rows`.
    pub fn expert_output(&self, weights: &Quantized, rows: &[f32]) -> Vec<f32> {
        Expert::stored(self, weights).forward(rows)
    }

    /// `dy · y` for each row of a backward call to one expert, from the call's input and that input's gradient.
    ///
    /// An expert is homogeneous of degree two, so by Euler's theorem it is half of `dx · x`.
    pub fn output_dots(&self, x: &[f32], dx: &[f32]) -> Vec<f32> {
        let rows = x.chunks(self.expert_width).zip(dx.chunks(self.expert_width));
        rows.map(|(x, dx)| dot(x, dx) / 2.0).collect()
    }
}

impl<'a> Expert<'a> {
    /// At full precision.
    pub fn new(spec: &ModelSpec, weights: &'a [f32]) -> Self {
        Self::of(spec, Weights::Floats(weights), Precision::Full)
    }

    /// As a host serves it: at half precision, and from the 8-bit weights themselves if they are many.
    pub fn stored(spec: &'a ModelSpec, weights: &'a Quantized) -> Self {
        Self { stored: Some((spec, weights)), ..Self::of(spec, Weights::Stored(weights), Precision::Half) }
    }

    /// For an answer that travels in `bits`. An exact one is computed in floats.
    pub fn answering_in(self, bits: Bits) -> Self {
        if bits == Bits::Full { Self { precision: Precision::Full, stored: None, ..self } } else { self }
    }

    /// An answer that travels in under 8 `bits` is computed in 8, from these `packed` weights.
    pub fn packed_for(self, bits: Bits, packed: &'a PackedWeights) -> Self {
        Self { packed: (bits < Bits::Eight).then_some(packed), ..self.answering_in(bits) }
    }

    fn packed(&self) -> Option<&PackedExpert> {
        let (spec, weights) = self.stored?;
        self.packed?.get_or_init(|| PackedExpert::new(spec, weights)).as_ref()
    }

    fn of(spec: &ModelSpec, weights: Weights<'a>, precision: Precision) -> Self {
        Self {
            weights,
            width: spec.expert_width,
            hidden: spec.stored_hidden(),
            precision,
            stored: None,
            packed: None,
        }
    }

    fn with_matrices<T>(&self, work: impl FnOnce([Operand; 2]) -> T) -> T {
        let values = match self.weights {
            Weights::Floats(values) => values,
            Weights::Stored(weights) => match stored_matrices(weights, self.width, self.hidden) {
                Some(both) => {
                    return work(both.each_ref().map(|rows| Operand::Codes { rows, is_transposed: false }));
                }
                None => &weights.values(),
            },
        };
        let (input, output) = values.split_at(values.len() / 2);
        work([view(input, self.width).into(), view(output, self.hidden).into()])
    }

    pub fn forward(&self, x: &[f32]) -> Vec<f32> {
        if let Some(packed) = self.packed() {
            return packed.forward(x);
        }
        let (width, hidden, precision) = (self.width, self.hidden, self.precision);
        self.with_matrices(|[input, output]| {
            let mut active = precision.product(view(x, width), input.transpose());
            activate(&mut active);
            precision.product(view(&active, hidden), output.transpose())
        })
    }

    /// Returns the gradient of `x`, and buffers each row in `factors`, scaled by its entry in `row_weights`.
    pub fn backward(
        &self,
        x: &[f32],
        dy: &[f32],
        row_weights: &[f32],
        factors: &mut GradientFactors,
    ) -> Vec<f32> {
        if let Some(packed) = self.packed() {
            return packed.backward(x, dy, row_weights, &mut factors.packed);
        }
        let (width, hidden, precision) = (self.width, self.hidden, self.precision);
        let (dx, active, d_hidden) = self.with_matrices(|[input, output]| {
            let mut active = precision.product(view(x, width), input.transpose());
            let mut d_hidden = precision.product(view(dy, width), output);
            activate_backward(&mut active, &mut d_hidden);
            (precision.product(view(&d_hidden, hidden), input), active, d_hidden)
        });
        let scales = row_scales([x, dy], self.width, row_weights, [&mut factors.x, &mut factors.dy]);
        with_simd(
            #[inline(always)]
            || {
                for (row, [active_scale, d_hidden_scale]) in scales {
                    push_row(&mut factors.active, active_scale, &active[row * hidden..][..hidden]);
                    push_row(&mut factors.d_hidden, d_hidden_scale, &d_hidden[row * hidden..][..hidden]);
                }
            },
        );
        dx
    }
}

/// Each matrix's rows, unless they have to be dequantized to be multiplied.
fn stored_matrices(weights: &Quantized, width: usize, hidden: usize) -> Option<[Vec<&[Group]>; 2]> {
    let rows = |half: usize, columns| {
        let rows = Precision::Half.stored_rows([weights].into_iter(), columns)?;
        let count = weights.width() / columns / 2;
        Some(rows.skip(half * count).take(count).collect())
    };
    Some([rows(0, width)?, rows(1, hidden)?])
}

fn activate(hidden: &mut [f32]) {
    with_simd(
        #[inline(always)]
        || hidden.iter_mut().for_each(|value| *value = value.max(0.0).powi(2)),
    );
}

/// Also turns the gradient of the activations into that of `hidden`.
fn activate_backward(hidden: &mut [f32], gradient: &mut [f32]) {
    with_simd(
        #[inline(always)]
        || {
            for (value, gradient) in hidden.iter_mut().zip(gradient) {
                *gradient *= 2.0 * value.max(0.0);
                *value = value.max(0.0).powi(2);
            }
        },
    );
}

/// Buffers the rows of `x` and `dy` that count, at unit size. Returns their indices, each with the scales of its `active`
/// and its `d_hidden`.
fn row_scales(
    [x, dy]: [&[f32]; 2],
    width: usize,
    row_weights: &[f32],
    [x_buffer, dy_buffer]: [&mut Vec<f32>; 2],
) -> Vec<(usize, [f32; 2])> {
    let mut scales = Vec::with_capacity(row_weights.len());
    for (row, ((x, dy), &weight)) in x.chunks(width).zip(dy.chunks(width)).zip(row_weights).enumerate() {
        let (x_size, dy_size) = (root_mean_square(x), root_mean_square(dy));
        if weight != 0.0 && x_size != 0.0 && dy_size != 0.0 {
            push_row(x_buffer, x_size.recip(), x);
            push_row(dy_buffer, dy_size.recip(), dy);
            scales.push((row, [weight * dy_size, weight * x_size]));
        }
    }
    scales
}

#[inline(always)]
fn push_row(buffer: &mut Vec<f32>, scale: f32, row: &[f32]) {
    if buffer.is_empty() {
        // The call that fills the buffer usually goes a little over.
        buffer.reserve((ROWS_BUFFERED + ROWS_BUFFERED / 4) * row.len());
    }
    buffer.extend(row.iter().map(|value| scale * value));
}

#[cfg(test)]
mod tests {
    use hivemesh_ids::PartId;

    use super::*;
    use crate::kernels::matrix::add_scaled;

    fn assert_near(mut values: Vec<f32>, expected: &[f32], error_max: f32) {
        add_scaled(&mut values, -1.0, expected);
        let error = root_mean_square(&values[..expected.len()]) / root_mean_square(expected);
        assert!(error < error_max, "{error}");
    }

    #[test]
    fn a_stored_expert_follows_the_formulas_beside_an_enormous_row_that_hardly_counts() {
        const ROWS: usize = 70;
        let (width, hidden) = (128, 320);
        let spec = ModelSpec { expert_width: width, expert_hidden: hidden, ..ModelSpec::tiny() };
        let stored = spec.initial_weights(PartId(0));
        let [mut x, mut dy] = [0.3, 0.7]
            .map(|phase| Vec::from_iter((0..ROWS * width).map(|at| (at as f32 + phase).powi(2).sin())));

        let weights = stored.values();
        let [mut y, mut dx, mut gradient] = [x.len(), x.len(), weights.len()].map(|len| vec![0.0; len]);
        for (row, (x, dy)) in x.chunks(width).zip(dy.chunks(width)).enumerate() {
            for (unit, input) in weights.chunks(width).take(hidden).enumerate() {
                let (relu, mut d_active) = (dot(x, input).max(0.0), 0.0);
                for column in 0..width {
                    let at = (width + column) * hidden + unit;
                    y[row * width + column] += relu * relu * weights[at];
                    gradient[at] += 0.5 * relu * relu * dy[column];
                    d_active += dy[column] * weights[at];
                }
                add_scaled(&mut dx[row * width..], 2.0 * relu * d_active, input);
                add_scaled(&mut gradient[unit * width..], relu * d_active, x);
            }
        }

        [&mut x, &mut dy].into_iter().for_each(|rows| rows.resize((ROWS + 1) * width, 1e6));
        let dots = Vec::from_iter(y.chunks(width).zip(dy.chunks(width)).map(|(y, dy)| dot(y, dy)));
        assert_near(spec.output_dots(&x, &dx), &dots, 1e-4);
        for (bits, error_max) in [(Bits::Eight, 2e-3), (Bits::Four, 0.04)] {
            let (packed, mut factors) = (PackedWeights::new(), GradientFactors::default());
            let expert = Expert::stored(&spec, &stored).packed_for(bits, &packed);
            assert_near(expert.forward(&x), &y, error_max);
            let row_weights = [&[0.5; ROWS][..], &[1e-24]].concat();
            assert_near(expert.backward(&x, &dy, &row_weights, &mut factors), &dx, error_max);
            let mut sum = vec![0.0; gradient.len()];
            // The second time, the buffer is empty.
            (0..2).for_each(|_| factors.add_to(&mut sum, &spec));
            assert_near(sum, &gradient, error_max);
        }
    }
}
