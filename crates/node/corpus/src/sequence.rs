//! Cuts a training sequence from a chunk, so that every token is as likely to be predicted as any other.
//!
//! A chunk's passages come from all over the text, so a sequence can't run on from one into the next. Nor can it just
//! start anywhere that leaves it room, since few such sequences cover a passage's ends. So a passage is either cut into
//! whole contexts, or read as a ring, with an end of text where it closes. `journal/drawing-evenly.md` has the choices.

use std::ops::Range;

use crate::Tokens;
use crate::limits::PASSAGE_TOKENS;

/// Shorter contexts always use the ring. They are those of small models, which read their text many times over and gain
/// from seeing it at every offset, and at most one of their sequences in 32 meets the place where the ring closes.
const WHOLE_CONTEXT_MIN: usize = PASSAGE_TOKENS / 32;

/// The sequence at `place`, from 0 up to 1. The chunk has at least `length` tokens. That is one more than the context, as a sequence's first is not predicted.
pub(crate) fn draw(chunk: &Tokens, place: f64, length: usize, end_of_text: Option<u32>) -> Vec<u32> {
    let context = length.saturating_sub(1);
    let at = place * chunk.count() as f64;
    let stretch = stretch_around((at as usize).min(chunk.count() - 1), chunk.count(), length);
    let ring = Ring::new(chunk, stretch.clone(), end_of_text);
    let tokens = stretch.len();
    let one_of = |count: usize| ((at - stretch.start as f64) / tokens as f64 * count as f64) as usize;
    let start = if context >= WHOLE_CONTEXT_MIN && tokens <= PASSAGE_TOKENS && tokens % context <= 1 {
        match tokens.checked_sub(length) {
            // Whole contexts may need one token more than there are, and the last then starts that much sooner.
            Some(last_start) => last_start.min(context * one_of(tokens / context)),
            // The context is the whole passage, and the end of text comes before it.
            None => ring.len() - 1,
        }
    } else {
        one_of(ring.len())
    };
    (start..start + length).map(|at| ring.token(at)).collect()
}

/// The passage of the token `at`. A chunk's last passage may be too short for a sequence, and then goes with the one before.
fn stretch_around(at: usize, tokens: usize, length: usize) -> Range<usize> {
    let rest = tokens % PASSAGE_TOKENS;
    let last_start = tokens.saturating_sub(if rest < length { rest + PASSAGE_TOKENS } else { rest });
    let start = at - at % PASSAGE_TOKENS;
    if start < last_start { start..start + PASSAGE_TOKENS } else { last_start..tokens }
}

/// Passages, each followed by an end of text, and then the same again.
struct Ring<'a> {
    chunk: &'a Tokens,
    /// Each with the end that follows it. None does if it has its own, or if the manifest is too old to name that token.
    passages: Vec<(Range<usize>, Option<u32>)>,
}

impl<'a> Ring<'a> {
    fn new(chunk: &'a Tokens, stretch: Range<usize>, end_of_text: Option<u32>) -> Self {
        let passage = |start| {
            let end = stretch.end.min(start + PASSAGE_TOKENS);
            (start..end, end_of_text.filter(|&id| chunk.id(end - 1) != id))
        };
        Self { chunk, passages: stretch.clone().step_by(PASSAGE_TOKENS).map(passage).collect() }
    }

    fn len(&self) -> usize {
        self.passages.iter().map(|(tokens, end)| tokens.len() + usize::from(end.is_some())).sum()
    }

    fn token(&self, mut at: usize) -> u32 {
        loop {
            for (tokens, end) in &self.passages {
                match (at.checked_sub(tokens.len()), end) {
                    (None, _) => return self.chunk.id(tokens.start + at),
                    (Some(0), Some(end)) => return *end,
                    (Some(beyond), _) => at = beyond - usize::from(end.is_some()),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_world::Rng;
    use rand::{Rng as _, SeedableRng};

    use super::*;

    const END: u32 = u32::MAX;
    const CONTEXTS: [usize; 12] = [1, 64, 100, 256, 1000, 1024, 2048, 3000, 4096, 6000, 8191, 8192];
    /// Whole passages; a last one that is long, or short; and less than two.
    const SIZES: [usize; 4] =
        [2 * PASSAGE_TOKENS, 2 * PASSAGE_TOKENS - 500, 2 * PASSAGE_TOKENS + 700, PASSAGE_TOKENS + 1];

    /// Each token is its own place in the chunk.
    fn sequences(tokens: usize, context: usize, count: usize) -> impl Iterator<Item = Vec<u32>> {
        let chunk = Tokens::pack(&Vec::from_iter(0..tokens as u32), 2);
        let mut rng = Rng::seed_from_u64(1);
        (0..count).map(move |_| draw(&chunk, rng.random(), context + 1, Some(END)))
    }

    #[test]
    fn every_token_is_predicted_equally_often_at_any_context() {
        const TIMES: usize = 600;
        for (tokens, context) in SIZES.into_iter().flat_map(|size| CONTEXTS.map(|context| (size, context))) {
            let mut counts = vec![0; tokens];
            for sequence in sequences(tokens, context, TIMES * tokens / context.max(16)) {
                sequence[1..].iter().filter(|&&id| id != END).for_each(|&id| counts[id as usize] += 1);
            }
            // Five standard deviations. Whole contexts leave out a passage's first token, and have another twice.
            let mean = (TIMES * context / context.max(16)) as f64;
            let uneven = counts.iter().filter(|&&count| (f64::from(count) - mean).abs() > 5.0 * mean.sqrt());
            assert!(
                uneven.count() <= 2 * (tokens / PASSAGE_TOKENS),
                "{tokens} tokens at a context of {context}"
            );
        }
    }

    #[test]
    fn a_sequence_has_no_token_twice_and_jumps_only_at_an_end_of_text() {
        for (tokens, context) in SIZES.into_iter().flat_map(|size| CONTEXTS.map(|context| (size, context))) {
            for mut sequence in sequences(tokens, context, 100) {
                assert_eq!(sequence.len(), context + 1);
                for text in sequence.split(|&id| id == END) {
                    let goes_on = |pair: &[u32]| {
                        pair[1] == pair[0] + 1 && !(pair[1] as usize).is_multiple_of(PASSAGE_TOKENS)
                    };
                    assert!(text.windows(2).all(goes_on), "{tokens} tokens at a context of {context}");
                }
                sequence.sort_unstable();
                assert!(sequence.windows(2).all(|pair| pair[0] != pair[1] || pair[0] == END));
            }
        }
    }

    #[test]
    fn at_the_usual_long_contexts_no_end_of_text_is_predicted_that_the_text_lacks() {
        for context in [256, 512, 1024, 2048, 4096, 8192] {
            let mut drawn = sequences(4 * PASSAGE_TOKENS, context, 200);
            assert!(drawn.all(|sequence| !sequence[1..].contains(&END)), "{context}");
        }
    }
}
