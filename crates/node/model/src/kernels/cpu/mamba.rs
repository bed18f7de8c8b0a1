//! The mixer of a Mamba-2 block, as a sequential scan over one sequence.
//!
//! ```text
//! gate, raw, raw_step = split(projected[t])
//! x, B, C = split(silu(Σ taps[k] · raw[t - 3 + k]))      a causal convolution of each channel
//! for each head, which has its own channels of x:
//!     step  = softplus(raw_step + dt_bias)
//!     state = exp(-exp(A_log) · step) · state + step · B ⊗ x
//!     y     = C · state + D · x
//! output[t] = y · silu(gate)
//! ```
//!
//! With a state of size 0 there are no `B`, `C` or steps, and `y = x`.
//!
//! The backward pass runs the scan again, a head at a time, since the states of all positions are too many to keep.
//! In the shapes, `T` is the sequence's length, `S` the state's size and `P` a head's width.

mod stateless;

use crate::kernels::matrix::{add_scaled, dot, scale};
use crate::kernels::simd::{exp_of_negative, sigmoid, softplus, with_simd};
use crate::{CONVOLUTION_TAPS, Mamba};

/// Empty at a sequence's start.
#[derive(Default)]
pub struct MambaState {
    /// The convolution's inputs at the last three positions.
    recent: Vec<f32>,
    /// `[heads, S, P]`
    heads: Vec<f32>,
}

pub struct MambaBlock {
    sizes: Mamba,
    /// For each tap, its weight in every channel.
    taps: [Vec<f32>; CONVOLUTION_TAPS],
    step_biases: Vec<f32>,
    /// `exp(A_log)` and `D`
    rates: Vec<f32>,
    skips: Vec<f32>,
}

/// What one head takes in at one position.
struct Inputs<'a> {
    x: &'a [f32],
    b: &'a [f32],
    c: &'a [f32],
    biased_step: f32,
    step: f32,
    decay: f32,
    skip: f32,
}

impl MambaBlock {
    pub fn new(sizes: Mamba, vectors: &[f32]) -> Self {
        let [taps, step_biases, log_rates, skips] = sizes.split_vectors(vectors);
        Self {
            sizes,
            taps: std::array::from_fn(|tap| taps[tap..].iter().step_by(CONVOLUTION_TAPS).copied().collect()),
            step_biases: step_biases.to_vec(),
            rates: log_rates.iter().map(|log| log.exp()).collect(),
            skips: skips.to_vec(),
        }
    }

    /// `[T, inner width]`
    pub fn forward(&self, projected: &[f32], state: &mut MambaState) -> Vec<f32> {
        with_simd(
            #[inline(always)]
            || {
                let (Mamba { head_width, .. }, inner) = (self.sizes, self.sizes.inner_width());
                let mut raw = self.raw_after(std::mem::take(&mut state.recent), projected);
                let activated = silu(self.convolve(&raw));
                state.recent = raw.split_off(activated.len());
                state.heads.resize(self.sizes.state * inner, 0.0);

                let mut output = silu(self.gates(projected));
                if self.sizes.state == 0 {
                    multiply(&mut output, &activated);
                    return output;
                }
                let mut y = vec![0.0; head_width];
                for (head, state) in state.heads.chunks_mut(self.sizes.state * head_width).enumerate() {
                    for (position, output) in output.chunks_mut(inner).enumerate() {
                        self.inputs(projected, &activated, position, head).advance(state, &mut y);
                        multiply(&mut output[head * head_width..], &y);
                    }
                }
                output
            },
        )
    }

    /// Returns the gradient of `projected`, and adds to that of the vectors.
    pub fn backward(&self, projected: &[f32], d_output: &[f32], d_vectors: &mut [f32]) -> Vec<f32> {
        with_simd(
            #[inline(always)]
            || {
                let (inner, width) = (self.sizes.inner_width(), self.sizes.convolved_width());
                let (d_taps, d_scalars) = d_vectors.split_at_mut(CONVOLUTION_TAPS * width);
                let (raw, gates) = (self.raw_after(Vec::new(), projected), self.gates(projected));
                let convolved = self.convolve(&raw);
                let mut d_y = silu(gates.clone());
                multiply(&mut d_y, d_output);

                let [mut d_gates, mut d_convolved, d_steps] =
                    self.scan_backward(projected, &silu(convolved.clone()), &d_y, d_scalars);
                multiply(&mut d_gates, d_output);
                silu_backward(&mut d_gates, &gates);
                silu_backward(&mut d_convolved, &convolved);
                let d_raw = self.convolve_backward(&raw, &d_convolved, d_taps);

                let (rows, mut d_steps) =
                    (d_gates.chunks(inner).zip(d_raw.chunks(width)), d_steps.chunks(self.sizes.heads));
                Vec::from_iter(rows.flat_map(|(gates, raw)| [gates, raw, d_steps.next().unwrap_or_default()]))
                    .concat()
            },
        )
    }

    /// Returns `y` and the gradients of `activated` and of the raw steps. Adds to those of `dt_bias`, `A_log` and `D`.
    #[inline(always)]
    fn scan_backward(
        &self,
        projected: &[f32],
        activated: &[f32],
        d_y: &[f32],
        d_scalars: &mut [f32],
    ) -> [Vec<f32>; 3] {
        let (Mamba { heads, head_width, state }, inner) = (self.sizes, self.sizes.inner_width());
        if state == 0 {
            return [activated.to_vec(), d_y.to_vec(), Vec::new()];
        }
        let (length, size) = (d_y.len() / inner, state * head_width);
        let [mut y, mut d_activated, mut d_steps] =
            [d_y.len(), activated.len(), length * heads].map(|len| vec![0.0; len]);
        // Before the first position, and after each.
        let mut states = vec![0.0; (length + 1) * size];
        for head in 0..heads {
            let own = |position: usize| {
                position * inner + head * head_width..position * inner + (head + 1) * head_width
            };
            let inputs =
                Vec::from_iter((0..length).map(|position| self.inputs(projected, activated, position, head)));
            for (position, inputs) in inputs.iter().enumerate() {
                states.copy_within(position * size..(position + 1) * size, (position + 1) * size);
                inputs.advance(&mut states[(position + 1) * size..][..size], &mut y[own(position)]);
            }

            let mut d_state = vec![0.0; size];
            for (position, d_row) in d_activated.chunks_mut(self.sizes.convolved_width()).enumerate().rev() {
                let (inputs, d_y) = (&inputs[position], &d_y[own(position)]);
                let (d_x, d_shared) = d_row.split_at_mut(inner);
                let around = &states[position * size..][..2 * size];
                let [d_step, d_decay] = inputs.retreat(around, d_y, &mut d_state, &mut d_x[own(0)], d_shared);
                let through_decay = -self.rates[head] * inputs.decay * d_decay;
                let d_raw_step = (d_step + through_decay) * sigmoid(inputs.biased_step);
                d_steps[position * heads + head] = d_raw_step;
                d_scalars[head] += d_raw_step;
                d_scalars[heads + head] += through_decay * inputs.step;
                d_scalars[2 * heads + head] += dot(d_y, inputs.x);
            }
        }
        [y, d_activated, d_steps]
    }

    #[inline(always)]
    fn inputs<'a>(
        &self,
        projected: &[f32],
        activated: &'a [f32],
        position: usize,
        head: usize,
    ) -> Inputs<'a> {
        let (Mamba { heads, head_width, state }, width) = (self.sizes, self.sizes.convolved_width());
        let (x, shared) = activated[position * width..][..width].split_at(heads * head_width);
        let biased_step =
            projected[(position + 1) * self.sizes.projected_width() - heads + head] + self.step_biases[head];
        let step = softplus(biased_step);
        Inputs {
            x: &x[head * head_width..][..head_width],
            b: &shared[..state],
            c: &shared[state..],
            biased_step,
            step,
            decay: exp_of_negative(-self.rates[head] * step),
            skip: self.skips[head],
        }
    }

    /// `[T, inner width]`
    fn gates(&self, projected: &[f32]) -> Vec<f32> {
        let rows = projected.chunks(self.sizes.projected_width());
        Vec::from_iter(rows.map(|row| &row[..self.sizes.inner_width()])).concat()
    }

    /// The convolution's inputs, `[3 + T, convolved width]`, beginning with the `recent` ones or with zeros.
    fn raw_after(&self, mut recent: Vec<f32>, projected: &[f32]) -> Vec<f32> {
        let width = self.sizes.convolved_width();
        recent.resize((CONVOLUTION_TAPS - 1) * width, 0.0);
        for row in projected.chunks(self.sizes.projected_width()) {
            recent.extend_from_slice(&row[self.sizes.inner_width()..][..width]);
        }
        recent
    }

    #[inline(always)]
    fn convolve(&self, raw: &[f32]) -> Vec<f32> {
        let width = self.sizes.convolved_width();
        let mut convolved = vec![0.0; raw.len() - (CONVOLUTION_TAPS - 1) * width];
        for (position, row) in convolved.chunks_mut(width).enumerate() {
            for (tap, weights) in self.taps.iter().enumerate() {
                add_products(row, weights, &raw[(position + tap) * width..]);
            }
        }
        convolved
    }

    /// Returns the gradient of the sequence's own inputs, and adds to that of the taps.
    #[inline(always)]
    fn convolve_backward(&self, raw: &[f32], d_convolved: &[f32], d_taps: &mut [f32]) -> Vec<f32> {
        let (width, mut d_raw) = (self.sizes.convolved_width(), vec![0.0; raw.len()]);
        for (tap, weights) in self.taps.iter().enumerate() {
            let mut d_weights = vec![0.0; width];
            for (position, d_row) in d_convolved.chunks(width).enumerate() {
                add_products(&mut d_weights, d_row, &raw[(position + tap) * width..]);
                add_products(&mut d_raw[(position + tap) * width..], d_row, weights);
            }
            d_taps[tap..]
                .iter_mut()
                .step_by(CONVOLUTION_TAPS)
                .zip(d_weights)
                .for_each(|(sum, more)| *sum += more);
        }
        d_raw.split_off((CONVOLUTION_TAPS - 1) * width)
    }
}

impl Inputs<'_> {
    /// Takes a head's `state`, `[S, P]`, past this position, and writes its output.
    #[inline(always)]
    fn advance(&self, state: &mut [f32], y: &mut [f32]) {
        y.iter_mut().zip(self.x).for_each(|(y, x)| *y = self.skip * x);
        for ((row, b), c) in state.chunks_mut(y.len()).zip(self.b).zip(self.c) {
            for ((state, y), x) in row.iter_mut().zip(&mut *y).zip(self.x) {
                *state = self.decay * *state + self.step * b * x;
                *y += c * *state;
            }
        }
    }

    /// Takes `d_state` back past this position, given the `states` before and after it. Adds to the gradients of `x`, and
    /// of `B` and `C`, and returns those of the step and of the decay.
    #[inline(always)]
    fn retreat(
        &self,
        states: &[f32],
        d_y: &[f32],
        d_state: &mut [f32],
        d_x: &mut [f32],
        d_shared: &mut [f32],
    ) -> [f32; 2] {
        let ((before, after), (d_b, d_c)) =
            (states.split_at(d_state.len()), d_shared.split_at_mut(self.b.len()));
        let mut d_step = 0.0;
        add_scaled(d_x, self.skip, d_y);
        for (index, (d_row, row)) in d_state.chunks_mut(d_y.len()).zip(after.chunks(d_y.len())).enumerate() {
            d_c[index] += dot(row, d_y);
            add_scaled(d_row, self.c[index], d_y);
            let along_x = dot(d_row, self.x);
            d_b[index] += self.step * along_x;
            d_step += self.b[index] * along_x;
            add_scaled(d_x, self.step * self.b[index], d_row);
        }
        let d_decay = dot(d_state, before);
        scale(d_state, self.decay);
        [d_step, d_decay]
    }
}

#[inline(always)]
fn silu(mut values: Vec<f32>) -> Vec<f32> {
    for value in &mut values {
        *value *= sigmoid(*value);
    }
    values
}

/// Turns the gradient of `silu(inputs)` into that of `inputs`.
#[inline(always)]
fn silu_backward(gradient: &mut [f32], inputs: &[f32]) {
    for (gradient, &input) in gradient.iter_mut().zip(inputs) {
        let share = sigmoid(input);
        *gradient *= share * (1.0 + input * (1.0 - share));
    }
}

#[inline(always)]
fn multiply(values: &mut [f32], factors: &[f32]) {
    values.iter_mut().zip(factors).for_each(|(value, factor)| *value *= factor);
}

#[inline(always)]
fn add_products(sums: &mut [f32], left: &[f32], right: &[f32]) {
    sums.iter_mut().zip(left.iter().zip(right)).for_each(|(sum, (left, right))| *sum += left * right);
}
