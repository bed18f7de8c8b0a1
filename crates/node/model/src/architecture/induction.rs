//! First weights with *induction heads* (Olsson et al., 2022), which continue a phrase that came earlier in the context.
//!
//! Transformers grow them by themselves, but late: several matrices must agree, and so must each token's rows of the
//! embedding and the head. Here they are wired from the seed, in one head of each layer, and then learn like any other
//! weights. `journal/first-weights.md` has what they are worth, and where the numbers came from.
//!
//! The residual stream is cut into slices as wide as a head, one for each layer.
//!
//! 1. The embedding fills the *token slices*, and leaves the *key slices*, which come first, at zero.
//! 2. In each of the first layers, the head with the shortest sight writes a token slice of the previous token into
//!    its key slice.
//! 3. In each other layer, the head with the longest sight finds the positions whose key matches the present token.
//!    It adds its own token slice from there, reversed.
//! 4. A token's row of the head is its embedding, reversed in the same way. So the head predicts what was copied, and
//!    not the present token.

use std::ops::Range;

use rand::Rng;

use crate::ModelSpec;
use crate::architecture::layout::Weight;

/// One layer in this many writes keys.
const LAYERS_PER_KEY: usize = 4;
/// How far a position's attention score for itself is lowered, so that ALiBi favours the position before it.
const SELF_PENALTY: f32 = 3.0;
/// Makes up for the attention that goes to earlier positions, so that a key is about as large as an embedding.
const KEY_GAIN: f32 = 1.5;
/// The attention score of a key that matches. It must outweigh ALiBi's penalty on distance.
const MATCH_SCORE: f32 = 18.0;
/// How much the tokens before the present one count in a match. It is about their share of a key.
const CONTEXT_WEIGHT: f32 = 1.0 / 3.0;
/// How far copying raises a token's logit, for each of its bits. A rare token needs more to become likely.
const LOGIT_PER_BIT: f32 = 1.1;
/// A longer row of the head than this for each bit, as a narrow model would need, adds more noise than it is worth.
const LENGTH_PER_BIT_MAX: f32 = 0.07;

pub(crate) struct Wiring<'a> {
    spec: &'a ModelSpec,
    /// Slice `n` is written by layer `n`. Any further layers or channels stay random.
    slices: usize,
    key_slices: usize,
}

impl<'a> Wiring<'a> {
    /// `None` for a model that has no room for it, or no ALiBi, or whose embedding mixes several tokens.
    pub fn of(spec: &'a ModelSpec) -> Option<Self> {
        let slices = spec.layers.min(spec.width / spec.head_width);
        (slices >= LAYERS_PER_KEY && spec.architecture.is_hivemesh() && !spec.has_lagged_embedding())
            .then(|| Self { spec, slices, key_slices: slices.div_ceil(LAYERS_PER_KEY) })
    }

    fn channels(&self, slices: Range<usize>) -> Range<usize> {
        slices.start * self.spec.head_width..slices.end * self.spec.head_width
    }

    /// Changes a row of random weights, if it has a part in the circuit.
    pub fn set_row(&self, weight: Weight, row: usize, values: &mut [f32]) {
        let (head_width, token_channels) =
            (self.spec.head_width, self.channels(self.key_slices..self.slices));
        match weight {
            Weight::Embedding => {
                values[..token_channels.start].fill(0.0);
                self.draw_token(row, 1.0, &mut values[token_channels]);
            }
            Weight::Head => {
                let most = LENGTH_PER_BIT_MAX / (token_channels.len() as f32).sqrt();
                let std = self.spec.token_bits(row) * (LOGIT_PER_BIT / token_channels.len() as f32).min(most);
                values.fill(0.0);
                self.draw_token(row, std, &mut values[token_channels.clone()]);
                values[token_channels].chunks_mut(head_width).for_each(<[f32]>::reverse);
            }
            Weight::Output(layer) if layer < self.slices => {
                let own = &mut values[self.head(layer) * head_width..][..head_width];
                own.fill(0.0);
                if row / head_width == layer {
                    match layer < self.key_slices {
                        true => own[row % head_width] = KEY_GAIN,
                        false => own[head_width - 1 - row % head_width] = 1.0,
                    }
                }
            }
            Weight::Query(layer) | Weight::Key(layer) | Weight::Value(layer)
                if layer < self.slices && row / head_width == self.head(layer) =>
            {
                values.fill(0.0);
                for (slice, factor) in self.reads(weight, layer) {
                    values[slice * head_width + row % head_width] = factor;
                }
            }
            _ => {}
        }
    }

    /// The layer's head that is wired. ALiBi gives the first the shortest sight, and the last the longest.
    fn head(&self, layer: usize) -> usize {
        if layer < self.key_slices { 0 } else { self.spec.heads - 1 }
    }

    /// The slices whose sum is that head's query, key or value, each with its factor.
    fn reads(&self, weight: Weight, layer: usize) -> Vec<(usize, f32)> {
        let factor_for = |score: f32| (score / (self.spec.head_width as f32).sqrt()).sqrt();
        let (penalty, matching) = (factor_for(SELF_PENALTY), factor_for(MATCH_SCORE));
        // A key slice, and the token slice that it is a late copy of: one of the last, to which nothing is added till the end.
        let key = layer % self.key_slices;
        let (source, other) = (self.slices - self.key_slices + key, self.key_slices + key);
        match (weight, layer < self.key_slices) {
            (Weight::Query(_), true) => vec![(other, penalty)],
            (Weight::Key(_), true) => vec![(other, -penalty)],
            (_, true) => vec![(source, 1.0)],
            (Weight::Query(_), false) => vec![(source, matching), (key, CONTEXT_WEIGHT * matching)],
            (Weight::Key(_), false) => vec![(key, matching)],
            (_, false) => vec![(layer, 1.0)],
        }
    }

    /// The same random numbers for a token's row of the embedding and of the head.
    fn draw_token(&self, token: usize, std: f32, values: &mut [f32]) {
        let mut rng = self.spec.rng("token", token as u64);
        values.fill_with(|| (rng.random::<f32>() - 0.5) * 12f32.sqrt() * std);
    }
}
