//! Without a state, a position sees only the three before it. So threads take spans of a sequence, and go through each
//! once, straight from its input to its output.

use super::{MambaBlock, add_products};
use crate::CONVOLUTION_TAPS;
use crate::kernels::cpu::SHARE_LEN;
use crate::kernels::simd::{sigmoid, with_simd};
use crate::kernels::threads;

impl MambaBlock {
    /// As [`Self::forward`], for a whole sequence.
    pub fn forward_without_state(&self, projected: &[f32], output: &mut [f32]) {
        let (inner, count) = (self.sizes.inner_width(), self.span_len());
        threads::for_each((0..).step_by(count).zip(output.chunks_mut(count * inner)), |(first, span)| {
            with_simd(
                #[inline(always)]
                || {
                    for (position, row) in (first..).zip(span.chunks_mut(inner)) {
                        self.convolve_at(projected, position, row);
                        for (value, &gate) in row.iter_mut().zip(self.halves(projected, position).0) {
                            *value = gate * sigmoid(gate) * (*value * sigmoid(*value));
                        }
                    }
                },
            )
        });
    }

    /// As [`Self::backward`]. `d_projected` must be zeros.
    pub fn backward_without_state(
        &self,
        projected: &[f32],
        d_output: &[f32],
        d_projected: &mut [f32],
        d_vectors: &mut [f32],
    ) {
        let (inner, count) = (self.sizes.inner_width(), self.span_len());
        let spans = (0..).step_by(count).zip(d_projected.chunks_mut(count * 2 * inner));
        let d_taps_of_spans = threads::map(spans, |(first, span)| {
            with_simd(
                #[inline(always)]
                || self.span_backward(projected, d_output, first, span),
            )
        });
        for (tap, d_weights) in d_taps_of_spans.iter().flat_map(|d_taps| d_taps.chunks(inner).enumerate()) {
            let sums = d_vectors[tap..].iter_mut().step_by(CONVOLUTION_TAPS);
            sums.zip(d_weights).for_each(|(sum, more)| *sum += more);
        }
    }

    /// Fills in the gradient of the span that begins at `first`, and returns its share of each tap's.
    #[inline(always)]
    fn span_backward(&self, projected: &[f32], d_output: &[f32], first: usize, span: &mut [f32]) -> Vec<f32> {
        let inner = self.sizes.inner_width();
        let own = first..first + span.len() / (2 * inner);
        let [mut d_taps, mut d_convolved, mut d_gates] =
            [CONVOLUTION_TAPS, 1, 1].map(|rows| vec![0.0; rows * inner]);
        // The next span's first positions see this one's last.
        let positions = (first..own.end + CONVOLUTION_TAPS - 1).zip(d_output[first * inner..].chunks(inner));
        for (position, d_row) in positions {
            self.convolve_at(projected, position, &mut d_convolved);
            let inputs = self.halves(projected, position).0.iter().zip(d_row);
            for ((value, d_gate), (&gate, d_out)) in d_convolved.iter_mut().zip(&mut d_gates).zip(inputs) {
                let (gate_share, share) = (sigmoid(gate), sigmoid(*value));
                let common = d_out * gate_share * share;
                *d_gate = common * *value * (1.0 + gate * (1.0 - gate_share));
                *value = common * gate * (1.0 + *value * (1.0 - share));
            }
            if own.contains(&position) {
                span[2 * (position - first) * inner..][..inner].copy_from_slice(&d_gates);
            }
            for (tap, seen) in seen_from(position) {
                if own.contains(&position) {
                    add_products(&mut d_taps[tap * inner..], &d_convolved, self.halves(projected, seen).1);
                }
                if own.contains(&seen) {
                    add_products(
                        &mut span[(2 * (seen - first) + 1) * inner..],
                        &d_convolved,
                        &self.taps[tap],
                    );
                }
            }
        }
        d_taps
    }

    fn span_len(&self) -> usize {
        SHARE_LEN.div_ceil(self.sizes.inner_width())
    }

    /// A position's gates, and its input to the convolution.
    #[inline(always)]
    fn halves<'a>(&self, projected: &'a [f32], position: usize) -> (&'a [f32], &'a [f32]) {
        let inner = self.sizes.inner_width();
        projected[2 * position * inner..][..2 * inner].split_at(inner)
    }

    #[inline(always)]
    fn convolve_at(&self, projected: &[f32], position: usize, convolved: &mut [f32]) {
        convolved.fill(0.0);
        for (tap, seen) in seen_from(position) {
            add_products(convolved, &self.taps[tap], self.halves(projected, seen).1);
        }
    }
}

/// Each tap that falls within the sequence, and the position that it falls on.
#[inline(always)]
fn seen_from(position: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..CONVOLUTION_TAPS)
        .filter_map(move |tap| Some((tap, (position + tap).checked_sub(CONVOLUTION_TAPS - 1)?)))
}

#[test]
fn spans_give_what_the_whole_sequence_gives() {
    const LENGTH: usize = 80;
    let sizes = crate::Mamba { heads: 32, head_width: 64, state: 0 };
    let [vectors, projected, d_output] =
        [sizes.vectors_len(), LENGTH * sizes.projected_width(), LENGTH * sizes.inner_width()]
            .map(|len| Vec::from_iter((0..len).map(|at| ((at * at + len) % 1009) as f32 / 500.0 - 1.0)));
    let block = MambaBlock::new(sizes, &vectors);
    assert_eq!(LENGTH.div_ceil(block.span_len()), 3);

    let [mut output, mut d_projected] = [d_output.len(), projected.len()].map(|len| vec![0.0; len]);
    let [mut d_vectors, mut d_whole] = [(); 2].map(|()| vec![0.0; vectors.len()]);
    block.forward_without_state(&projected, &mut output);
    block.backward_without_state(&projected, &d_output, &mut d_projected, &mut d_vectors);
    assert!(output == block.forward(&projected, &mut super::MambaState::default()));
    for (spans, whole) in
        [(d_projected, block.backward(&projected, &d_output, &mut d_whole)), (d_vectors, d_whole)]
    {
        assert!(spans.len() == whole.len() && spans.iter().zip(whole).all(|(a, b)| (a - b).abs() < 1e-4));
    }
}
