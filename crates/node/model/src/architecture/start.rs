//! What a model knows before it has trained: how rare each token is, and how to copy from its context.

use serde::{Deserialize, Serialize};

use crate::ModelSpec;
use crate::architecture::induction::Wiring;

/// A token's bits are one digit of this radix.
const RADIX: u32 = 36;
/// So many tokens have a digit each. Tokenizers number their tokens roughly by frequency, so later ones can share.
const SINGLE_TOKENS: usize = 4096;
/// For each doubling of the vocabulary beyond those.
const DIGITS_PER_OCTAVE: usize = 512;
/// Enough for the largest vocabulary, and half of what a signed run file may take.
const DIGITS_MAX: usize = 8192;

/// How a run's first weights differ from random ones. The default is not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Start {
    /// Whether it has them, if its shape allows. See `induction.rs`.
    pub induction_heads: bool,
    /// `-log2` of each token's share of the corpus, in digits from `0` to `z`, for the head's bias. Without any, all
    /// tokens are equally likely.
    token_bits: String,
}

impl Start {
    /// For a new run on these sources, each of which has a weight in the mix and a sample of its tokens.
    pub fn for_corpus<T: Iterator<Item = u32>>(
        spec: &ModelSpec,
        sources: impl IntoIterator<Item = (f64, T)>,
    ) -> Self {
        // One byte says too little to match by. Without induction heads, the counts would only save a few steps.
        if spec.vocab <= 256 || Wiring::of(spec).is_none() {
            return Self::default();
        }
        let mut sharers = vec![0.0; digit_of(spec.vocab - 1) + 1];
        (0..spec.vocab).for_each(|token| sharers[digit_of(token)] += 1.0);
        let mut shares = vec![0.0; sharers.len()];
        for (weight, tokens) in sources {
            // Laplace's rule, so that a token that wasn't seen is merely rare.
            let mut counts = sharers.clone();
            tokens.for_each(|token| counts[digit_of(token as usize)] += 1.0);
            let total: f64 = counts.iter().sum();
            shares.iter_mut().zip(counts).for_each(|(share, count)| *share += weight * count / total);
        }
        let total: f64 = shares.iter().sum();
        let digit = |(share, sharers): (f64, f64)| {
            char::from_digit((total * sharers / share).log2().round() as u32, RADIX).unwrap_or('z')
        };
        let token_bits = shares.into_iter().zip(sharers).map(digit).collect();
        Self { induction_heads: true, token_bits }
    }

    pub fn is_random(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.token_bits.len() <= DIGITS_MAX && self.token_bits.chars().all(|digit| digit.is_digit(RADIX))
    }
}

/// A token's place in [`Start::token_bits`].
fn digit_of(token: usize) -> usize {
    let Some(octave) = (token / SINGLE_TOKENS).checked_ilog2() else { return token };
    let within = (token >> octave) - SINGLE_TOKENS;
    SINGLE_TOKENS + octave as usize * DIGITS_PER_OCTAVE + within * DIGITS_PER_OCTAVE / SINGLE_TOKENS
}

impl ModelSpec {
    /// The head's bias for a token. It is near zero for one of middling frequency, so that its 8 bits are fine.
    pub(crate) fn initial_bias(&self, token: usize) -> f32 {
        (self.vocab.ilog2() as f32 - self.token_bits(token)) * std::f32::consts::LN_2
    }

    /// Tokens beyond the last digit share it.
    pub(crate) fn token_bits(&self, token: usize) -> f32 {
        let digits = self.start.token_bits.as_bytes();
        let digit = digits.get(digit_of(token)).or(digits.last());
        digit.and_then(|&digit| char::from(digit).to_digit(RADIX)).unwrap_or(self.vocab.ilog2()) as f32
    }
}

#[test]
fn the_largest_vocabulary_uses_every_digit() {
    let tokens = [4095, 4096, 4103, 4104, 8191, 8192, (1 << 20) - 1];
    assert_eq!(tokens.map(digit_of), [4095, 4096, 4096, 4097, 4607, 4608, DIGITS_MAX - 1]);
}
