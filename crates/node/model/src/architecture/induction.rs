//! First weights with *induction heads* (Olsson et al., 2022), which continue a phrase that came earlier in the context.
//!
//! Transformers grow them by themselves, but late: several matrices must agree, and so must each token's rows of the
//! embedding and the head. Here they are wired from the seed alone, know no text, and learn like any other weights.
//! `journal/first-weights.md` has what they are worth, and where the numbers came from.
//!
//! 1. A token's embedding is random in the *token channels*, and constant in the *key channels*, which come first.
//! 2. The first Mamba block writes some token channels of the two previous tokens into the key channels.
//! 3. The first attention heads, as many as can carry all token channels, attend to the positions whose key matches the
//!    last two tokens. They add the token channels from there, in reverse order.
//! 4. A token's row of the head is its embedding, reversed too. So it predicts what was copied, and not the present token.

use std::ops::Range;

use rand::Rng;

use crate::ModelSpec;
use crate::architecture::initial::{EMBEDDING_MEAN, LAGS};
use crate::architecture::layout::Weight;

/// About one channel in this many is a key channel.
const CHANNELS_PER_KEY: usize = 8;
/// A narrower model, in heads' widths, would give up too much of its embedding to one head's key.
const WIDTH_IN_HEADS_MIN: usize = 4;
/// Among each run of [`LAGS`], two channels that look one token back, and two that look two back. A pair passes a number
/// on unchanged, since `silu(x) - silu(-x) = x`.
const PAIRS: [[usize; 2]; 2] = [[0, 4], [1, 5]];
const _: () = assert!(LAGS[0] == 1 && LAGS[4] == 1 && LAGS[1] == 2 && LAGS[5] == 2);
/// Makes a key about as large as an embedding.
const KEY_GAIN: f32 = 0.8;
/// The size of the earlier token in a key or a query, beside the later one's.
const EARLIER_WEIGHT: f32 = 0.5;
/// The attention score for a match of the later token, before the norm shrinks it.
const MATCH_SCORE: f32 = 16.0;
/// The size of what is copied, beside the present token's embedding.
const COPY_GAIN: f32 = 1.5;
/// The length of a row of the head, which is that of a random one.
const HEAD_ROW_LENGTH: f32 = 0.5;

pub(crate) struct Wiring<'a> {
    spec: &'a ModelSpec,
    /// The key channels are those before these. Any after them are too few for a head, and stay random.
    token_channels: Range<usize>,
}

impl<'a> Wiring<'a> {
    /// `None` unless the model begins with a Mamba block, and has room.
    pub fn of(spec: &'a ModelSpec) -> Option<Self> {
        let (width_in_heads, pattern) = (spec.width / spec.head_width, spec.pattern());
        let key_heads = width_in_heads.div_ceil(CHANNELS_PER_KEY);
        let token_channels = key_heads * spec.head_width..width_in_heads * spec.head_width;
        let has_room = width_in_heads >= WIDTH_IN_HEADS_MIN
            && spec.mamba().inner_width() >= LAGS.len() * token_channels.start
            && pattern.matches('*').count() * spec.heads >= width_in_heads - key_heads;
        (has_room && pattern.starts_with('M')).then_some(Self { spec, token_channels })
    }

    /// Changes a row of first weights, if it has a part in the circuit.
    pub fn set_row(&self, weight: Weight, row: usize, values: &mut [f32]) {
        let (tokens, keys) = (self.token_channels.clone(), self.token_channels.start);
        match weight {
            Weight::Embedding => {
                values[..keys].fill(0.0);
                self.draw_token(row, 1.0, &mut values[tokens.clone()]);
                values[..tokens.end].iter_mut().for_each(|value| *value += EMBEDDING_MEAN);
            }
            Weight::MambaInput(0) => {
                // The gate's rows come first.
                let Some(channel) = row.checked_sub(self.spec.mamba().inner_width()) else { return };
                let (key, place) = (channel / LAGS.len(), channel % LAGS.len());
                let side = PAIRS.iter().find_map(|pair| pair.iter().position(|&one| one == place));
                if let Some(side) = side.filter(|_| key < keys) {
                    read(values, &[(self.source_of(key), [1.0, -1.0][side])]);
                }
            }
            Weight::MambaOutput(0) if row < keys => {
                values.fill(0.0);
                let terms = [(row, KEY_GAIN), (self.partner_of(row), KEY_GAIN * EARLIER_WEIGHT)];
                for ((key, gain), [plus, minus]) in terms.into_iter().zip(PAIRS) {
                    let run = &mut values[key * LAGS.len()..];
                    (run[plus], run[minus]) = (gain, -gain);
                }
            }
            Weight::Query(layer) | Weight::Key(layer) | Weight::Value(layer) => {
                let Some(channel) = self.carried_by(layer).nth(row) else { return };
                let (key, gain) =
                    (channel % keys, (MATCH_SCORE / (self.spec.head_width as f32).sqrt()).sqrt());
                let query = [(self.source_of(key), gain), (self.partner_of(key), EARLIER_WEIGHT * gain)];
                match weight {
                    Weight::Query(_) => read(values, &query),
                    Weight::Key(_) => read(values, &[(key, gain)]),
                    _ => read(values, &[(channel, 1.0)]),
                }
            }
            Weight::Output(layer) => {
                for (value, channel) in values.iter_mut().zip(self.carried_by(layer)) {
                    *value = if row + channel + 1 == tokens.start + tokens.end { COPY_GAIN } else { 0.0 };
                }
            }
            Weight::Head => {
                values.fill(0.0);
                let own = &mut values[tokens];
                self.draw_token(row, HEAD_ROW_LENGTH / (own.len() as f32).sqrt(), own);
                own.reverse();
                centre(own);
            }
            _ => {}
        }
    }

    /// The token channel whose value at the previous position is the larger part of this key channel.
    fn source_of(&self, key: usize) -> usize {
        self.token_channels.start + key
    }

    /// The key channel whose source, two positions back, is the smaller part of this one.
    fn partner_of(&self, key: usize) -> usize {
        self.token_channels.start - 1 - key
    }

    /// The token channels that an attention layer copies, one in each of its first channels.
    fn carried_by(&self, layer: usize) -> impl Iterator<Item = usize> {
        let width = self.spec.heads * self.spec.head_width;
        self.token_channels.clone().skip(layer * width).take(width)
    }

    /// The same random numbers for a token's row of the embedding and of the head.
    fn draw_token(&self, token: usize, std: f32, values: &mut [f32]) {
        let mut rng = self.spec.rng("token", token as u64);
        values.fill_with(|| (rng.random::<f32>() - 0.5) * 12f32.sqrt() * std);
    }
}

/// Makes a row that sums these channels, each times its factor.
fn read(row: &mut [f32], channels: &[(usize, f32)]) {
    row.fill(0.0);
    channels.iter().for_each(|&(channel, factor)| row[channel] = factor);
    centre(row);
}

/// Makes a row blind to the constant that all channels share.
fn centre(row: &mut [f32]) {
    let mean = row.iter().sum::<f32>() / row.len() as f32;
    row.iter_mut().for_each(|value| *value -= mean);
}
