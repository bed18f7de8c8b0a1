//! Whose gradients are too stale to be evidence of a lie.
//!
//! A part's gradient turns within a few steps, so one from far older weights than the others' can steadily oppose
//! them, though it is true. It counts for as little as a liar's, but its sender is not accused
//! (`journal/bugs/slow-trainer-accused.md`).

use std::collections::VecDeque;

use hivemesh_ids::PeerId;

const GRADIENTS_KEPT: usize = 64;
/// Beside a usual staleness of 2 steps, honest gradients still agreed at 4 to 7, and no longer at 8 to 15.
const USUAL_RATIO_MAX: u64 = 2;
const SLACK_STEPS: u64 = 2;

/// The sender and the staleness of each of a part's latest gradients.
#[derive(Default)]
pub struct RecentStaleness(VecDeque<(PeerId, u64)>);

impl RecentStaleness {
    pub fn note(&mut self, member: PeerId, staleness: u64) {
        if self.0.len() == GRADIENTS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back((member, staleness));
    }

    /// Whether the member's mean is far above the others' median.
    pub fn is_far_behind(&self, member: PeerId) -> bool {
        let (own, mut others): (Vec<_>, Vec<_>) = self.0.iter().copied().partition(|&(id, _)| id == member);
        others.sort_by_key(|&(_, steps)| steps);
        let total: u64 = own.iter().map(|&(_, steps)| steps).sum();
        let median = others.get(others.len() / 2);
        median.is_some_and(|&(_, usual)| total > own.len() as u64 * (USUAL_RATIO_MAX * usual + SLACK_STEPS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_that_is_steadily_far_behind_is_excused() {
        let is_excused = |usual, own: [u64; 4]| {
            let mut recent = RecentStaleness::default();
            for staleness in own.repeat(10) {
                (1..5).for_each(|other| recent.note(PeerId([other; 32]), usual));
                recent.note(PeerId([0; 32]), staleness);
            }
            recent.is_far_behind(PeerId([0; 32]))
        };
        assert!(is_excused(2, [10, 9, 11, 1]));
        assert!(!is_excused(2, [2, 2, 2, 12]), "one stale gradient excuses the others");
        assert!(!is_excused(8, [10, 9, 11, 12]), "it is no staler than the rest");
    }
}
