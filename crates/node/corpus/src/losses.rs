//! Which pieces seem to be gone from the swarm.
//!
//! A survey is a sample, and in a large swarm it always misses some pieces by chance. So a piece
//! counts as lost only once it has been missed by survey after survey.

use crate::limits::SURVEY_ASKS_AT_ONCE;

/// A piece counts as lost once this many further peers lack it, or all do. Replication keeps a piece on one peer
/// in six, and this many would all lack such a piece once in 40 million times.
const LOSS_PEERS_MAX: usize = 96;
/// It also takes this many further surveys, in which a newcomer meets its peers.
const LOSS_SURVEYS_MIN: usize = 8;

#[derive(Default)]
pub(crate) struct Losses {
    /// For each piece, how many surveys in a row have missed it.
    missed: Vec<usize>,
    /// The number of surveys that it takes to have asked every peer, or a great many.
    enough: usize,
}

impl Losses {
    /// A node without peers has asked nobody, and so learns nothing.
    pub fn note(&mut self, seen: Vec<bool>, peers: usize) {
        self.enough = LOSS_SURVEYS_MIN + peers.min(LOSS_PEERS_MAX).div_ceil(SURVEY_ASKS_AT_ONCE);
        self.missed.resize(seen.len(), 0);
        for (missed, seen) in self.missed.iter_mut().zip(seen) {
            *missed = if seen || peers == 0 { 0 } else { missed.saturating_add(1) };
        }
    }

    /// The pieces that are halfway to counting as lost, or more.
    pub fn doubted(&self) -> Vec<usize> {
        (0..self.missed.len()).filter(|&piece| 2 * self.missed[piece] >= self.enough).collect()
    }

    pub fn count(&self) -> usize {
        self.missed.iter().filter(|&&missed| missed >= self.enough).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_that_samples_miss_now_and_then_is_not_lost() {
        let mut losses = Losses::default();
        for survey in 0..100 {
            losses.note(vec![survey % 20 == 0, survey % 20 == 10, false], 1000);
            assert!(losses.count() <= 1);
        }
        assert_eq!(losses.count(), 1);
    }
}
