//! Without a state, a position sees only the three before it. A whole sequence is then cut into overlapping spans, which
//! fit in the cache and can go to different threads.

use std::ops::Range;

use super::{MambaBlock, MambaState};
use crate::CONVOLUTION_TAPS;
use crate::kernels::cpu::SHARE_LEN;
use crate::kernels::matrix::add_scaled;
use crate::kernels::threads;

impl MambaBlock {
    /// Appends the sequence's output.
    pub fn forward_in_spans(&self, projected: &[f32], output: &mut Vec<f32>) {
        let (width, inner) = (self.sizes.projected_width(), self.sizes.inner_width());
        let outputs = threads::map(self.spans(projected.len() / width), |(seen, overlap)| {
            (
                self.forward(&projected[seen.start * width..seen.end * width], &mut MambaState::default()),
                overlap,
            )
        });
        output.reserve(projected.len() / width * inner);
        outputs.iter().for_each(|(rows, overlap)| output.extend_from_slice(&rows[overlap * inner..]));
    }

    /// Appends the sequence's gradient, and adds to that of the vectors.
    pub fn backward_in_spans(
        &self,
        projected: &[f32],
        d_output: &[f32],
        d_projected: &mut Vec<f32>,
        d_vectors: &mut [f32],
    ) {
        let (width, inner) = (self.sizes.projected_width(), self.sizes.inner_width());
        let gradients = threads::map(self.spans(projected.len() / width), |(seen, overlap)| {
            let (mut d_own, mut d_vectors) =
                (d_output[seen.start * inner..seen.end * inner].to_vec(), vec![0.0; d_vectors.len()]);
            d_own[..overlap * inner].fill(0.0);
            (
                self.backward(&projected[seen.start * width..seen.end * width], &d_own, &mut d_vectors),
                d_vectors,
                overlap,
            )
        });
        d_projected.reserve(projected.len());
        for (d_rows, d_span_vectors, overlap) in gradients {
            let ((d_earlier, d_own), start) =
                (d_rows.split_at(overlap * width), d_projected.len() - overlap * width);
            add_scaled(&mut d_projected[start..], 1.0, d_earlier);
            d_projected.extend_from_slice(d_own);
            add_scaled(d_vectors, 1.0, &d_span_vectors);
        }
    }

    /// The positions that each span sees, and how many of those belong to earlier spans.
    fn spans(&self, length: usize) -> impl Iterator<Item = (Range<usize>, usize)> {
        let count = if self.sizes.state == 0 { SHARE_LEN.div_ceil(self.sizes.inner_width()) } else { length };
        (0..length).step_by(count).map(move |start| {
            let overlap = start.min(CONVOLUTION_TAPS - 1);
            (start - overlap..length.min(start + count), overlap)
        })
    }
}

#[test]
fn spans_give_what_the_whole_sequence_gives() {
    const LENGTH: usize = 80;
    let sizes = crate::Mamba { heads: 32, head_width: 64, state: 0 };
    let [vectors, projected, d_output] =
        [sizes.vectors_len(), LENGTH * sizes.projected_width(), LENGTH * sizes.inner_width()]
            .map(|len| Vec::from_iter((0..len).map(|at| ((at * at + len) % 1009) as f32 / 500.0 - 1.0)));
    let block = MambaBlock::new(sizes, &vectors);
    assert_eq!(block.spans(LENGTH).count(), 3);

    let (mut output, mut d_projected) = (Vec::new(), Vec::new());
    let [mut d_vectors, mut d_whole] = [(); 2].map(|()| vec![0.0; vectors.len()]);
    block.forward_in_spans(&projected, &mut output);
    block.backward_in_spans(&projected, &d_output, &mut d_projected, &mut d_vectors);
    assert!(output == block.forward(&projected, &mut MambaState::default()));
    for (spans, whole) in
        [(d_projected, block.backward(&projected, &d_output, &mut d_whole)), (d_vectors, d_whole)]
    {
        assert!(spans.len() == whole.len() && spans.iter().zip(whole).all(|(a, b)| (a - b).abs() < 1e-4));
    }
}
