//! Which pieces seem to be gone from the swarm.
//!
//! A survey is a sample, and in a large swarm it always misses some pieces by chance. So a piece
//! counts as lost only once it has been missed by survey after survey.

use std::collections::BTreeSet;

use crate::limits::SURVEY_ASKS_AT_ONCE;

/// A piece counts as lost once this many further peers lack it, or all do. Replication keeps a piece on one peer
/// in six, and this many would all lack such a piece once in 40 million times.
const LOSS_PEERS_MAX: usize = 96;
/// It also takes this many further surveys, in which a newcomer meets its peers.
const LOSS_SURVEYS_MIN: usize = 8;
/// Where a sample can't be expected to have a piece, its keepers must also have been asked this often.
const LOSS_LOOKS_MIN: usize = 3;
/// So many surveys after the first doubt give an organiser who is still sending first copies, and whom this node hasn't met,
/// the time to offer them the piece.
const SEEDING_SURVEYS: usize = 24;
/// The same for a piece whose first copy is known to have gone out. Surveys are slow while its holders are newly dead.
const SPREAD_SURVEYS: usize = 8;

#[derive(Default)]
pub(crate) struct Losses {
    /// For each piece, how many surveys in a row have missed it.
    missed: Vec<usize>,
    /// The number of surveys that it takes to have asked every peer, or a great many.
    enough: usize,
    /// For each piece, how often its keepers have been asked meanwhile. It is empty unless that is needed.
    looks: Vec<usize>,
    /// The pieces that have been seen on a volunteer's disk.
    spread: BTreeSet<usize>,
}

impl Losses {
    /// A node without peers has asked nobody, and so learns nothing.
    pub fn note(&mut self, seen: Vec<bool>, peers: usize) {
        self.enough = LOSS_SURVEYS_MIN + peers.min(LOSS_PEERS_MAX).div_ceil(SURVEY_ASKS_AT_ONCE);
        self.missed.resize(seen.len(), 0);
        for (missed, seen) in self.missed.iter_mut().zip(seen) {
            *missed = if seen || peers == 0 { 0 } else { missed.saturating_add(1) };
        }
        self.looks
            .iter_mut()
            .zip(&self.missed)
            .filter(|&(_, &missed)| missed == 0)
            .for_each(|(looks, _)| *looks = 0);
    }

    pub fn note_spread(&mut self, pieces: Vec<usize>) {
        self.spread.extend(pieces);
    }

    /// The piece whose keepers are to be asked next, of those that are halfway to counting as lost, or more.
    pub fn next_doubted(&mut self) -> Option<usize> {
        self.looks.resize(self.missed.len(), 0);
        let doubted = (0..self.missed.len()).filter(|&piece| 2 * self.missed[piece] >= self.enough);
        let piece = doubted.min_by_key(|&piece| self.looks[piece])?;
        self.looks[piece] += 1;
        Some(piece)
    }

    /// The survey has no keepers to ask, as when the node's cache has grown.
    pub fn need_no_looks(&mut self) {
        self.looks.clear();
    }

    pub fn count(&self) -> usize {
        let is_sought = |piece: usize| {
            let surveys = if self.spread.contains(&piece) { SPREAD_SURVEYS } else { SEEDING_SURVEYS };
            self.looks.get(piece).is_none_or(|&looks| {
                looks >= LOSS_LOOKS_MIN && self.missed[piece] >= self.enough / 2 + surveys
            })
        };
        (0..self.missed.len()).filter(|&piece| self.missed[piece] >= self.enough && is_sought(piece)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_piece_is_lost_before_its_keepers_have_been_asked_however_many_are_doubted() {
        let (mut losses, mut asked) = (Losses::default(), [0; 40]);
        for _ in 0..1000 {
            losses.next_doubted().into_iter().for_each(|piece| asked[piece] += 1);
            losses.note(vec![false; 40], 1000);
            assert!(losses.count() <= asked.iter().filter(|&&looks| looks >= LOSS_LOOKS_MIN).count());
        }
        assert_eq!(losses.count(), 40);
    }

    #[test]
    fn only_a_piece_that_never_went_out_waits_for_the_organiser() {
        let mut losses = Losses::default();
        losses.note_spread(vec![0]);
        for _ in 0..20 {
            losses.next_doubted();
            losses.note(vec![false; 2], 20);
        }
        assert_eq!(losses.count(), 1);
    }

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
