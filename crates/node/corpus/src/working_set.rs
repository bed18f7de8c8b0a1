//! The few chunks in memory, from which sequences are drawn.

use std::collections::VecDeque;

use hivemesh_world::Rng;
use rand::Rng as _;
use rand::distr::weighted::WeightedIndex;

use crate::limits::FRESH_PER_DRAWN;
use crate::{Digest, Token, Tokens, sequence};

/// The chunks in memory, from which sequences are drawn.
const WORKING_CHUNKS_MIN: usize = 4;
const WORKING_CHUNKS_MAX: usize = 16;

/// Places that are this far apart, round and round a chunk, stay as far from each other as can be.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// A sequence that is all prompt teaches nothing, so another is drawn, up to so many.
const CHAT_DRAWS_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct WorkingSet {
    chunks: VecDeque<LoadedChunk>,
    /// Tokens that may yet be drawn before another chunk is due.
    credit: u64,
}

struct LoadedChunk {
    digest: Digest,
    tokens: Tokens,
    /// Of the last sequence, from 0 up to 1. Only the first is random: independent ones would have an eighth of the text twice.
    place: Option<f64>,
}

impl WorkingSet {
    pub fn len(&self) -> usize {
        self.chunks.len()
    }

    pub fn holds(&self, digest: Digest) -> bool {
        self.chunks.iter().any(|chunk| chunk.digest == digest)
    }

    pub fn needs_chunk(&self) -> bool {
        self.credit == 0 || self.chunks.len() < WORKING_CHUNKS_MIN
    }

    pub fn admit(&mut self, digest: Digest, tokens: Tokens) {
        self.credit += tokens.count() as u64 / FRESH_PER_DRAWN;
        self.chunks.push_front(LoadedChunk { digest, tokens, place: None });
        self.chunks.truncate(WORKING_CHUNKS_MAX);
    }

    /// Chunks of all sizes are loaded equally often, so each counts by its size here.
    pub fn draw(&mut self, rng: &mut Rng, length: usize, end_of_text: Option<u32>) -> Option<Vec<u32>> {
        let sizes = self.chunks.iter().map(|chunk| chunk.tokens.count());
        let chunks = WeightedIndex::new(sizes.map(|size| if size < length { 0 } else { size })).ok()?;
        let chunk = &mut self.chunks[rng.sample(&chunks)];
        let place = chunk.place.map_or_else(|| rng.random(), |last| (last + GOLDEN_RATIO).fract());
        chunk.place = Some(place);
        self.credit = self.credit.saturating_sub(length as u64);
        Some(sequence::draw(&chunk.tokens, place, length, end_of_text))
    }

    pub fn draw_chat(&mut self, rng: &mut Rng, length: usize, end_of_text: Option<u32>) -> Option<Vec<u32>> {
        let mut draw = || self.draw(rng, length, end_of_text.map(|id| id | Token::UNLEARNED));
        let teaches = |sequence: &Vec<u32>| sequence.iter().skip(1).any(|&id| Token::is_learned(id));
        (1..CHAT_DRAWS_MAX).map_while(|_| draw()).find(teaches).or_else(draw)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::limits::PASSAGE_TOKENS;

    #[test]
    fn sequences_stay_within_a_passage_and_drawing_calls_for_another_chunk() {
        let (mut set, mut rng) = (WorkingSet::default(), Rng::seed_from_u64(1));
        assert_eq!(set.draw(&mut rng, 10, None), None);
        let passages = (0..3 * PASSAGE_TOKENS - 7).map(|at| 1000 + (at / PASSAGE_TOKENS) as u16);
        let chunk = Tokens::new(passages.flat_map(u16::to_le_bytes).collect(), 2);
        (0..WORKING_CHUNKS_MIN).for_each(|_| set.admit(Digest::of(b""), chunk.clone()));
        assert!(!set.needs_chunk());

        let tokens = Vec::from_iter((0..200).flat_map(|_| set.draw(&mut rng, 1025, None).unwrap()));
        assert_eq!(tokens.len(), 200 * 1025);
        assert!(tokens.chunks(1025).all(|run| run[0] == run[1024] && (1000..1003).contains(&run[0])));
        assert!(set.needs_chunk());
    }

    #[test]
    fn a_sequence_of_chats_has_some_answer_and_no_end_of_text_is_learned_that_they_lack() {
        let (mut set, mut rng) = (WorkingSet::default(), Rng::seed_from_u64(1));
        let ids = (0..PASSAGE_TOKENS).map(|at| if at % 200 < 20 { 7 } else { 8 | Token::UNLEARNED });
        set.admit(Digest::of(b""), Tokens::pack(&Vec::from_iter(ids), 4));
        let drawn = Vec::from_iter((0..1000).flat_map(|_| set.draw_chat(&mut rng, 33, Some(3))));
        assert!(drawn.len() == 1000 && drawn.iter().all(|one| one[1..].contains(&7) && !one.contains(&3)));
        assert!(drawn.concat().contains(&(3 | Token::UNLEARNED)));
    }

    #[test]
    fn hardly_a_token_is_predicted_twice_before_the_next_chunk_is_due() {
        for context in [64, 1024, 3000] {
            let (mut set, mut rng) = (WorkingSet::default(), Rng::seed_from_u64(1));
            set.admit(Digest::of(b""), Tokens::pack(&Vec::from_iter(0..1 << 18), 4));
            let (mut predicted, mut twice) = (std::collections::BTreeSet::new(), 0);
            while set.credit > 0 {
                twice += set.draw(&mut rng, context + 1, None).unwrap()[1..]
                    .iter()
                    .filter(|&&id| !predicted.insert(id))
                    .count();
            }
            // Whole contexts overlap by a token, and two sequences may meet where a ring closes.
            assert!(twice < predicted.len() / 100, "{twice} at a context of {context}");
        }
    }
}
