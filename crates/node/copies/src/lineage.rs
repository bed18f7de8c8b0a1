//! Which older versions a part's saved version descends from. A holder drops copies only of those.
//!
//! Usually that is all of them. But the history branches when a part goes on without its last save, because that was
//! lost, given up or missed by a census. It also branches after a restart of its council, in case every disk had gone back.

use hivemesh_ids::Version;
use serde::{Deserialize, Serialize};

/// Forgetting the oldest range only makes holders keep more. Every blackout adds one.
const RANGES_MAX: usize = 16;

/// Ranges of versions. Besides ancestors, they hold checkpoints that were never committed, such as a deposed owner's
/// last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The first and last version of each range before the present branch, in order.
    earlier: Vec<(Version, Version)>,
    /// Where the present branch begins.
    pub since: Version,
}

impl Lineage {
    /// For a council that knows nothing of earlier generations.
    pub fn of_generation(generation: u32) -> Self {
        Self { earlier: Vec::new(), since: Version { generation, ..Version::default() } }
    }

    /// No checkpoint has this version. A lineage has it once `order recover` has gone on from that generation.
    pub fn end_of(generation: u32) -> Version {
        Version { generation, epoch: u32::MAX, step: 0 }
    }

    /// Whether nothing but restarts has ended that generation's eras, as far as is still known.
    pub fn goes_on_from(&self, generation: u32) -> bool {
        generation == self.since.generation
            || self.earlier.iter().any(|&(_, last)| last == Self::end_of(generation))
    }

    pub fn includes(&self, version: Version) -> bool {
        version >= self.since || self.earlier.iter().any(|&(first, last)| (first..=last).contains(&version))
    }

    /// Whether the part went on without this version. Of those before the first range, nothing is known.
    pub fn has_abandoned(&self, version: Version) -> bool {
        !self.includes(version) && self.earlier.first().is_none_or(|&(first, _)| first < version)
    }

    /// Whether the range that would say what became of this version may have been dropped to make room.
    pub fn has_forgotten(&self, version: Version) -> bool {
        let Some(oldest) = self.earlier.len().checked_sub(RANGES_MAX) else { return false };
        // Without the empty range in front, the lineage began with a census, which never knew the generations before.
        version < self.earlier[oldest].0 && (oldest > 0 || version.generation == self.since.generation)
    }

    /// What the part went on from instead of an abandoned version. That is `None` for the initial weights, and the default
    /// version if it is no longer known.
    pub fn last_before(&self, version: Version) -> Option<Version> {
        self.earlier
            .iter()
            .map(|&(_, last)| last)
            .rfind(|&last| last < version && last != Self::end_of(last.generation))
    }

    /// Whether this version, made when `last_save` was the last, is one that the part went on without at this very `restart`.
    pub fn is_cut_off_by(&self, restart: Version, version: Version, last_save: Option<Version>) -> bool {
        !self.includes(version) && self.last_before(restart) < Some(version) && last_save < Some(restart)
    }

    /// From now on every earlier version counts as an ancestor, so that its copies are dropped.
    pub fn adopt_all(&mut self) {
        self.earlier = vec![(Version::default(), self.since)];
    }

    /// The same branch, which began from `parent`, with nothing from `save` up to that counted as an ancestor.
    pub fn without(&self, save: Version, parent: Version) -> Self {
        let before = save.step.checked_sub(1).map(|step| Version { step, ..save });
        let mut lineage = self.branch(before.filter(|&before| self.includes(before)), self.since);
        if lineage.earlier.is_empty() {
            lineage.earlier.push(Default::default());
        }
        lineage.earlier.push((parent, parent));
        lineage
    }

    /// The lineage of a new branch that begins at `since`, from `parent` or from the initial weights.
    pub fn branch(&self, parent: Option<Version>, since: Version) -> Self {
        let mut earlier: Vec<_> = match parent {
            None => Vec::new(),
            Some(parent) if self.includes(parent) => (self.earlier.iter().copied())
                .chain([(self.since, parent)])
                .filter(|&(first, _)| first <= parent)
                .map(|(first, last)| (first, last.min(parent)))
                .collect(),
            Some(parent) => vec![(Version { step: 0, ..parent }, parent)],
        };
        let is_complete = self.earlier.first().is_none_or(|&(first, _)| first == Version::default())
            && parent.is_some_and(|parent| self.includes(parent));
        earlier.drain(..earlier.len().saturating_sub(RANGES_MAX));
        // No checkpoint has this version. Its range only shows that whatever lies outside the others was abandoned.
        if is_complete && earlier.first().is_some_and(|&(first, _)| first > Version::default()) {
            earlier.insert(0, Default::default());
        }
        Self { earlier, since }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u32, step: u64) -> Version {
        Version { generation: 0, epoch, step }
    }

    #[test]
    fn a_branch_keeps_its_parents_ancestors_and_nothing_after_them() {
        let lineage = Lineage::default().branch(Some(at(2, 50)), at(5, 0));
        assert!([at(1, 9), at(2, 50), at(5, 50), at(7, 90)].iter().all(|&version| lineage.includes(version)));
        assert!([at(2, 51), at(4, 90)].iter().all(|&version| lineage.has_abandoned(version)));

        let further_back = lineage.branch(Some(at(1, 5)), at(8, 0));
        assert!(further_back.includes(at(1, 5)));
        assert!([at(1, 9), at(2, 50), at(7, 90)].iter().all(|&version| further_back.has_abandoned(version)));
        assert!(lineage.branch(None, at(8, 0)).has_abandoned(at(1, 1)));
    }

    #[test]
    fn what_was_abandoned_stays_so_through_any_number_of_branches() {
        let mut lineage = Lineage::default().branch(None, at(2, 0));
        for epoch in 2..40 {
            lineage = lineage.branch(Some(at(epoch, 7)), at(epoch + 1, 0));
            assert!(lineage.has_abandoned(at(1, 5)) && lineage.earlier.len() <= RANGES_MAX + 1);
        }
    }

    #[test]
    fn a_parent_of_unknown_descent_vouches_only_for_its_own_epoch() {
        let since = Version { generation: 1, epoch: 1, step: 0 };
        let lineage = Lineage::of_generation(1).branch(Some(at(3, 50)), since);
        assert!(lineage.includes(at(3, 40)) && lineage.has_abandoned(at(3, 51)));
        assert!(!lineage.includes(at(2, 30)) && !lineage.has_abandoned(at(2, 30)));
    }
}
