//! Which of a run's earlier models a model was trained on from.
//!
//! Each rollback begins a **side** of the run, which is known by the rollback's number, and the run begins on side zero.
//! A side goes on from a snapshot of some earlier side, so the sides form a tree. Dates are compared only within a side.

use super::{SnapshotId, Stamps};

/// An ancestry is followed through this many sides. All that is older counts as part of it.
const SIDES_MAX: usize = 16;

/// The snapshot that a side goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub snapshot: SnapshotId,
    /// `None` if an earlier release took it.
    pub side: Option<u64>,
}

/// A path up the tree. The default includes everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ancestry {
    path: [Option<Stretch>; SIDES_MAX],
    /// The dates between which models don't count, the last to be added first.
    left_out_s: [(u64, u64); SIDES_MAX],
}

/// A side, from its start until a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Stretch {
    side: Option<u64>,
    until_s: u64,
}

impl Ancestry {
    /// All of `side`, and what led to it.
    pub fn of(side: u64, origin_of: impl Fn(u64) -> Option<Origin>) -> Self {
        let before = |later: &Stretch| {
            let Origin { snapshot, side } = origin_of(later.side?)?;
            Some(Stretch { side, until_s: snapshot.0 })
        };
        let mut path = std::iter::successors(Some(Stretch { side: Some(side), until_s: u64::MAX }), before);
        Self { path: std::array::from_fn(|_| path.next()), ..Self::default() }
    }

    /// Leaves out the models from between these two dates.
    pub fn without(mut self, (after_s, before_s): (u64, u64)) -> Self {
        self.left_out_s.rotate_right(1);
        self.left_out_s[0] = (after_s, before_s);
        self
    }

    /// Whether the model of that side and date is on the path. An earlier release named no side, and came before any that does.
    pub fn includes(&self, side: Option<u64>, unix_s: u64) -> bool {
        if self.left_out_s.iter().any(|&(after_s, before_s)| after_s < unix_s && unix_s < before_s) {
            return false;
        }
        let stretches = || self.path.iter().flatten();
        let Some(oldest) = stretches().next_back() else { return true };
        let stretch = stretches().find(|one| one.side == side).or((side < oldest.side).then_some(oldest));
        stretch.is_some_and(|stretch| unix_s <= stretch.until_s)
    }
}

/// The last model whose held-out loss was as good as any.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Best {
    /// When it was scored, in Unix seconds.
    pub until_s: u64,
    pub ancestry: Ancestry,
}

impl Best {
    pub fn came_from(&self, id: SnapshotId, stamps: Option<Stamps>) -> bool {
        id.0 <= self.until_s && self.ancestry.includes(stamps.map(|stamps| stamps.rollback), id.0)
    }
}

#[test]
fn a_rollback_leaves_out_what_followed_its_snapshot_and_a_later_one_can_bring_that_back() {
    // Rollbacks 1 and 2 go to snapshots of side 0, and rollback 3 to one of side 1.
    let origins = [None, Some((10, 0)), Some((20, 0)), Some((30, 1))];
    let origin_of = |side: u64| {
        origins[side as usize].map(|(id, side)| Origin { snapshot: SnapshotId(id), side: Some(side) })
    };
    let models =
        [(None, 5), (Some(0), 10), (Some(0), 15), (Some(0), 21), (Some(1), 25), (Some(1), 31), (Some(2), 40)];
    let dates = |side| {
        let ancestry = Ancestry::of(side, origin_of);
        Vec::from_iter(models.iter().filter(|&&(side, at_s)| ancestry.includes(side, at_s)).map(|one| one.1))
    };
    assert_eq!(
        [0, 1, 2, 3].map(dates),
        [&[5, 10, 15, 21][..], &[5, 10, 25, 31], &[5, 10, 15, 40], &[5, 10, 25]]
    );
}
