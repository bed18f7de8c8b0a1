//! One expert: `y = relu(x · inputᵀ)² · outputᵀ`.

use std::borrow::Cow;

use crate::kernels::matrix::{dot, root_mean_square, view};
use crate::kernels::offload::{self, ExpertJob};
use crate::kernels::product::{Group, Operand, Precision};
use crate::kernels::simd::with_simd;
use crate::{Bits, ModelSpec, Quantized};

/// A view of an expert's weights: its input matrix `[hidden, width]`, then its output matrix `[width, hidden]`.
pub(crate) struct Expert<'a> {
    weights: Weights<'a>,
    width: usize,
    hidden: usize,
    precision: Precision,
    /// What an accelerator would compute from.
    stored: Option<(&'a ModelSpec, &'a Quantized)>,
}

enum Weights<'a> {
    Floats(Cow<'a, [f32]>),
    /// Each matrix's rows.
    Codes([Vec<&'a [Group]>; 2]),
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
}

impl GradientFactors {
    pub fn is_full(&self, spec: &ModelSpec) -> bool {
        self.x.len() >= ROWS_BUFFERED * spec.expert_width
    }

    /// Adds the buffered rows to `gradient`, and empties the buffer.
    pub fn add_to(&mut self, gradient: &mut [f32], spec: &ModelSpec) {
        let (Self { x, dy, active, d_hidden }, width, hidden) =
            (std::mem::take(self), spec.expert_width, spec.stored_hidden());
        if !x.is_empty() {
            let (d_input, d_output) = gradient.split_at_mut(hidden * width);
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
        Self::of(spec, Weights::Floats(weights.into()), Precision::Full)
    }

    /// As a host serves it: at half precision, and from the 8-bit weights themselves if they are many.
    pub fn stored(spec: &'a ModelSpec, weights: &'a Quantized) -> Self {
        let rows = |half: usize, columns| {
            let rows = Precision::Half.stored_rows([weights].into_iter(), columns)?;
            let count = weights.width() / columns / 2;
            Some(rows.skip(half * count).take(count).collect())
        };
        let stored = Some((spec, weights));
        let weights = match rows(0, spec.expert_width).zip(rows(1, spec.stored_hidden())) {
            Some(matrices) => Weights::Codes(matrices.into()),
            None => Weights::Floats(weights.values().into()),
        };
        Self { stored, ..Self::of(spec, weights, Precision::Half) }
    }

    /// For an answer that travels in `bits`. An exact one is computed in floats, and never by an accelerator, which may round.
    pub fn answering_in(self, bits: Bits) -> Self {
        if bits == Bits::Full { Self { precision: Precision::Full, stored: None, ..self } } else { self }
    }

    fn of(spec: &ModelSpec, weights: Weights<'a>, precision: Precision) -> Self {
        Self { weights, width: spec.expert_width, hidden: spec.stored_hidden(), precision, stored: None }
    }

    fn matrices(&self) -> [Operand<'_>; 2] {
        match &self.weights {
            Weights::Floats(values) => {
                let (input, output) = values.split_at(values.len() / 2);
                [view(input, self.width).into(), view(output, self.hidden).into()]
            }
            Weights::Codes(matrices) => {
                matrices.each_ref().map(|rows| Operand::Codes { rows, is_transposed: false })
            }
        }
    }

    pub fn forward(&self, x: &[f32]) -> Vec<f32> {
        let [y] = self.compute(x, None);
        y
    }

    /// Returns the gradient of `x`, and buffers each row in `factors`, scaled by its entry in `row_weights`.
    pub fn backward(
        &self,
        x: &[f32],
        dy: &[f32],
        row_weights: &[f32],
        factors: &mut GradientFactors,
    ) -> Vec<f32> {
        let (Self { width, hidden, .. }, [dx, active, d_hidden]) = (self, self.compute(x, Some(dy)));
        with_simd(
            #[inline(always)]
            || {
                let rows = x.chunks(*width).zip(dy.chunks(*width));
                let hidden_rows = active.chunks(*hidden).zip(d_hidden.chunks(*hidden));
                for (((x, dy), (active, d_hidden)), &weight) in rows.zip(hidden_rows).zip(row_weights) {
                    let (x_size, dy_size) = (root_mean_square(x), root_mean_square(dy));
                    if weight != 0.0 && x_size != 0.0 && dy_size != 0.0 {
                        push_row(&mut factors.x, x_size.recip(), x);
                        push_row(&mut factors.d_hidden, weight * x_size, d_hidden);
                        push_row(&mut factors.dy, dy_size.recip(), dy);
                        push_row(&mut factors.active, weight * dy_size, active);
                    }
                }
            },
        );
        dx
    }

    /// The results of an [`ExpertJob::Call`], wherever it runs.
    fn compute<const N: usize>(&self, x: &[f32], dy: Option<&[f32]>) -> [Vec<f32>; N] {
        let offer = |(spec, weights)| offload::offer(|id| ExpertJob::Call { spec, id, weights, x, dy });
        let results = self.stored.and_then(offer).unwrap_or_else(|| self.on_processor(x, dy));
        results.try_into().expect("a call has one result forward, and three backward")
    }

    pub fn on_processor(&self, x: &[f32], dy: Option<&[f32]>) -> Vec<Vec<f32>> {
        let (&Self { width, hidden, precision, .. }, [input, output]) = (self, self.matrices());
        let mut active = precision.product(view(x, width), input.transpose());
        let Some(dy) = dy else {
            with_simd(
                #[inline(always)]
                || active.iter_mut().for_each(|value| *value = value.max(0.0).powi(2)),
            );
            return vec![precision.product(view(&active, hidden), output.transpose())];
        };
        let mut d_hidden = precision.product(view(dy, width), output);
        with_simd(
            #[inline(always)]
            || {
                for (active, d_hidden) in active.iter_mut().zip(&mut d_hidden) {
                    *d_hidden *= 2.0 * active.max(0.0);
                    *active = active.max(0.0).powi(2);
                }
            },
        );
        vec![precision.product(view(&d_hidden, hidden), input), active, d_hidden]
    }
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

    fn assert_near(mut values: Vec<f32>, expected: &[f32]) {
        add_scaled(&mut values, -1.0, expected);
        let error = root_mean_square(&values[..expected.len()]) / root_mean_square(expected);
        assert!(error < 2e-3, "{error}");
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
        let (expert, mut factors) = (Expert::stored(&spec, &stored), GradientFactors::default());
        assert_near(expert.forward(&x), &y);
        assert_near(expert.backward(&x, &dy, &[&[0.5; ROWS][..], &[1e-24]].concat(), &mut factors), &dx);
        let dots = Vec::from_iter(y.chunks(width).zip(dy.chunks(width)).map(|(y, dy)| dot(y, dy)));
        assert_near(spec.output_dots(&x, &dx), &dots);
        let mut sum = vec![0.0; gradient.len()];
        factors.add_to(&mut sum, &spec);
        assert_near(sum, &gradient);
    }
}
