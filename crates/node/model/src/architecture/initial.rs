//! The weights that a run begins with, which every node makes from the seed.
//!
//! A `nemotron_h` begins by doing what the other architecture has built in. Its residual stream has a constant
//! direction, and its Mamba blocks pass on the last few tokens, as a lagged embedding does (journal/stock-architecture.md).

use hivemesh_ids::PartId;
use rand::Rng;

use crate::architecture::induction::Wiring;
use crate::architecture::layout::Weight;
use crate::stand_in::hollow::Missing;
use crate::{Bits, CONVOLUTION_TAPS, Mamba, ModelSpec, Quantized};

/// The mean of an embedding's channels, which the head's bias and the Mamba blocks' gates read as a constant.
pub(super) const EMBEDDING_MEAN: f32 = 0.7;
/// A Mamba block's gate is this many times the mean of its input. It is then open, and the block nearly linear.
const OPEN_GATE: f32 = 4.0;
/// A channel of the convolution has one tap, of this size, which looks back by its entry of [`LAGS`].
const TAP: f32 = 2.0;
pub(super) const LAGS: [usize; 8] = [1, 2, 1, 3, 1, 2, 1, 0];

impl ModelSpec {
    pub(crate) fn initial_weights(&self, part: PartId) -> Quantized {
        let mut rng = self.rng("weights", part.0.into());
        let (mut weights, wiring) = (Vec::new(), self.induction_heads.then(|| Wiring::of(self)).flatten());
        for block in self.blocks(part) {
            let (start, reach) =
                (weights.len(), block.weight.initial_std(self, block.columns) * 12f32.sqrt());
            weights.extend((0..block.len()).map(|_| (rng.random::<f32>() - 0.5) * reach));
            if self.nemotron_h().is_some() {
                let rows = weights[start..].chunks_mut(block.columns).zip(block.rows);
                for (values, row) in rows {
                    block.weight.shape_row(self.mamba(), row, values);
                    wiring.iter().for_each(|wiring| wiring.set_row(block.weight, row, values));
                }
            }
        }
        Quantized::new(&weights, weights.len(), Bits::Eight).with_missing(Missing::of(part))
    }
}

impl Weight {
    /// Gives a random row of a `nemotron_h` its structure.
    fn shape_row(self, mamba: Mamba, row: usize, values: &mut [f32]) {
        match self {
            Self::Embedding => values.iter_mut().for_each(|value| *value += EMBEDDING_MEAN),
            Self::MambaInput(_) if row < mamba.inner_width() => values.fill(OPEN_GATE / values.len() as f32),
            Self::MambaVectors(_) => values.fill(mamba_vectors(mamba, row)),
            _ => {}
        }
    }

    /// The standard deviation of its initial entries.
    fn initial_std(self, spec: &ModelSpec, columns: usize) -> f32 {
        let unit = (columns as f32).sqrt().recip();
        match self {
            Self::Embedding => 1.0,
            Self::Value(_) | Self::MambaInput(_) | Self::Down(_) | Self::Up(_) | Self::ExpertInput => unit,
            Self::Query(_) | Self::Key(_) | Self::Head => 0.5 * unit,
            // An expert's score has a variance of 1, which the skew and the biases count on.
            Self::Gate(_) => unit / (spec.grid.len() as f32).sqrt(),
            // What adds to the residual stream starts small, so that it doesn't drown the embedding.
            Self::Output(_) => 0.1 * unit,
            // But the last few bytes say as much as the newest.
            Self::MambaOutput(_) if spec.vocab <= 256 => unit,
            Self::MambaOutput(_) => 0.2 * unit,
            Self::ExpertOutput => 0.05 * unit,
            Self::HeadBias | Self::MambaVectors(_) | Self::Dense => 0.0,
        }
    }
}

/// The value at this place in [`Mamba::split_vectors`]' input. Each head's state begins as a moving average, whose
/// step is near one of ALiBi's slopes.
fn mamba_vectors(mamba: Mamba, place: usize) -> f32 {
    let Some(place) = place.checked_sub(CONVOLUTION_TAPS * mamba.convolved_width()) else {
        let lag = CONVOLUTION_TAPS - 1 - place % CONVOLUTION_TAPS;
        return if lag == LAGS[place / CONVOLUTION_TAPS % LAGS.len()] { TAP } else { 0.0 };
    };
    let dt_bias = -6.0 * std::f32::consts::LN_2 * (place % mamba.heads) as f32 / mamba.heads as f32;
    [dt_bias, 0.0, 1.0][place / mamba.heads]
}
