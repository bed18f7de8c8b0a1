//! The few chunks in memory, from which sequences are drawn.

use std::collections::VecDeque;

use hivemesh_world::Rng;
use rand::Rng as _;
use rand::distr::weighted::WeightedIndex;

use crate::limits::FRESH_PER_DRAWN;
use crate::{Digest, Tokens, sequence};

/// The chunks in memory, from which sequences are drawn.
const WORKING_CHUNKS_MIN: usize = 4;
const WORKING_CHUNKS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct WorkingSet {
    chunks: VecDeque<LoadedChunk>,
    /// Tokens that may yet be drawn before another chunk is due.
    credit: u64,
}

struct LoadedChunk {
    digest: Digest,
    tokens: Tokens,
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
        self.chunks.push_front(LoadedChunk { digest, tokens });
        self.chunks.truncate(WORKING_CHUNKS_MAX);
    }

    /// Chunks of all sizes are loaded equally often, so each counts by its size here.
    pub fn draw(&mut self, rng: &mut Rng, length: usize, end_of_text: Option<u32>) -> Option<Vec<u32>> {
        let sizes = self.chunks.iter().map(|chunk| chunk.tokens.count());
        let chunks = WeightedIndex::new(sizes.map(|size| if size < length { 0 } else { size })).ok()?;
        let chunk = &self.chunks[rng.sample(&chunks)];
        self.credit = self.credit.saturating_sub(length as u64);
        Some(sequence::draw(&chunk.tokens, rng, length, end_of_text))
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
}
