//! The few shards in memory, from which sequences are drawn.

use std::collections::VecDeque;

use bytes::Bytes;
use hivemesh_world::Rng;
use rand::Rng as _;

use crate::limits::{FRESH_PER_DRAWN, PASSAGE_TOKENS, WORKING_SHARDS_MAX, WORKING_SHARDS_MIN};

#[derive(Default)]
pub(crate) struct WorkingSet {
    shards: VecDeque<Shard>,
    /// Tokens that may yet be drawn before another shard is due.
    credit: u64,
}

struct Shard {
    piece: usize,
    token_bytes: usize,
    bytes: Bytes,
}

impl Shard {
    fn tokens(&self) -> usize {
        self.bytes.len() / self.token_bytes
    }

    /// A sequence stays within one passage if it fits, since the next passage is from elsewhere.
    fn draw(&self, rng: &mut Rng, length: usize) -> Option<impl Iterator<Item = u32>> {
        let mut start = rng.random_range(0..=self.tokens().checked_sub(length)?);
        if let Some(last_start) = PASSAGE_TOKENS.checked_sub(length) {
            start -= (start % PASSAGE_TOKENS).saturating_sub(last_start);
        }
        let tokens = self.bytes[start * self.token_bytes..].chunks_exact(self.token_bytes).take(length);
        Some(tokens.map(|token| token.iter().rfold(0, |value, &byte| value << 8 | u32::from(byte))))
    }
}

impl WorkingSet {
    pub fn len(&self) -> usize {
        self.shards.len()
    }

    pub fn holds(&self, piece: usize) -> bool {
        self.shards.iter().any(|shard| shard.piece == piece)
    }

    pub fn is_hungry(&self) -> bool {
        self.credit == 0 || self.shards.len() < WORKING_SHARDS_MIN
    }

    pub fn admit(&mut self, piece: usize, token_bytes: usize, bytes: Bytes) {
        let shard = Shard { piece, token_bytes, bytes };
        self.credit += shard.tokens() as u64 / FRESH_PER_DRAWN;
        self.shards.push_front(shard);
        self.shards.truncate(WORKING_SHARDS_MAX);
    }

    pub fn draw(&mut self, rng: &mut Rng, sequences: usize, length: usize) -> Option<Vec<u32>> {
        let last = self.shards.len().checked_sub(1)?;
        let mut tokens = Vec::with_capacity(sequences * length);
        for _ in 0..sequences {
            let shard = &self.shards[rng.random_range(0..=last)];
            tokens.extend(shard.draw(rng, length)?);
        }
        self.credit = self.credit.saturating_sub(tokens.len() as u64);
        Some(tokens)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn sequences_never_cross_a_seam_and_drawing_makes_the_set_hungry() {
        let (mut set, mut rng) = (WorkingSet::default(), Rng::seed_from_u64(1));
        assert_eq!(set.draw(&mut rng, 1, 10), None);
        let passages = (0..3 * PASSAGE_TOKENS - 7).map(|at| 1000 + (at / PASSAGE_TOKENS) as u16);
        let shard: Bytes = passages.flat_map(u16::to_le_bytes).collect();
        (0..WORKING_SHARDS_MIN).for_each(|piece| set.admit(piece, 2, shard.clone()));
        assert!(!set.is_hungry());

        let tokens = set.draw(&mut rng, 200, 1025).unwrap();
        assert_eq!(tokens.len(), 200 * 1025);
        assert!(tokens.chunks(1025).all(|run| run[0] == run[1024] && (1000..1003).contains(&run[0])));
        assert!(set.is_hungry());
    }
}
