//! When snapshots are taken, and for how long each is kept. It is part of the signed run file.

use serde::{Deserialize, Serialize};

use super::{SNAPSHOTS_MAX, SnapshotId};

const HOUR_S: u64 = 3600;
const DAY_S: u64 = 24 * HOUR_S;
/// A snapshot takes some seconds to make, and should be of use for longer than that.
const EVERY_S_MIN: u64 = 30;

/// A snapshot's lifetime follows from this and its id alone, so no holder need believe anyone about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Retention {
    pub tiers: Vec<Tier>,
    /// For those that the organiser asks for.
    pub keep_ordered_s: u64,
}

/// One snapshot at each multiple of `every_s` in Unix time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tier {
    pub every_s: u64,
    pub keep_s: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RetentionError {
    #[error("each tier's every_s must be at least {EVERY_S_MIN}, and its keep_s at least its every_s")]
    Tier,
    #[error(
        "the tiers would keep over {SNAPSHOTS_MAX} snapshots at once; lower a keep_s or raise an every_s"
    )]
    TooMany,
    #[error("keep_ordered_s must be at least {EVERY_S_MIN}")]
    Ordered,
}

/// There is always one that is over two hours old, one over a day and one over a week.
impl Default for Retention {
    fn default() -> Self {
        let tiers = [(HOUR_S, 3), (DAY_S, 2), (7 * DAY_S, 2)];
        Self {
            tiers: tiers.map(|(every_s, count)| Tier { every_s, keep_s: count * every_s }).into(),
            keep_ordered_s: 90 * DAY_S,
        }
    }
}

impl Tier {
    /// The newest of its ids at this date.
    pub(crate) fn due(&self, now_s: u64) -> SnapshotId {
        SnapshotId(now_s - now_s % self.every_s)
    }
}

impl Retention {
    pub fn validate(&self) -> Result<(), RetentionError> {
        if self.tiers.iter().any(|tier| tier.every_s < EVERY_S_MIN || tier.keep_s < tier.every_s) {
            return Err(RetentionError::Tier);
        }
        let counts = self.tiers.iter().map(|tier| tier.keep_s.div_ceil(tier.every_s));
        if counts.fold(0, u64::saturating_add) > SNAPSHOTS_MAX as u64 {
            return Err(RetentionError::TooMany);
        }
        if self.keep_ordered_s < EVERY_S_MIN { Err(RetentionError::Ordered) } else { Ok(()) }
    }

    /// An id that belongs to no tier is the organiser's.
    pub fn is_ordered(&self, id: SnapshotId) -> bool {
        self.tiers_of(id).next().is_none()
    }

    /// The first id from `earliest_s` on that the organiser may use.
    pub fn ordered_id(&self, earliest_s: u64) -> SnapshotId {
        let mut id = SnapshotId(earliest_s);
        while !self.is_ordered(id) {
            id.0 = id.0.wrapping_add(1);
        }
        id
    }

    /// For how much running time it is kept.
    pub(crate) fn keep_s(&self, id: SnapshotId) -> u64 {
        self.tiers_of(id).map(|tier| tier.keep_s).max().unwrap_or(self.keep_ordered_s)
    }

    /// The earliest date at which it may go, in Unix seconds.
    pub fn expiry_s(&self, id: SnapshotId) -> u64 {
        id.0.saturating_add(self.keep_s(id))
    }

    /// The newest of each tier. One that was missed while the swarm was down is taken late.
    pub(crate) fn due(&self, now_s: u64) -> impl Iterator<Item = SnapshotId> {
        self.tiers.iter().map(move |tier| tier.due(now_s))
    }

    fn tiers_of(&self, id: SnapshotId) -> impl Iterator<Item = &Tier> {
        self.tiers.iter().filter(move |tier| id.0.is_multiple_of(tier.every_s))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_default_keeps_at_most_seven_and_reaches_back_hours_a_day_and_a_week() {
        let (retention, mut kept) = (Retention::default(), BTreeSet::new());
        retention.validate().unwrap();
        for now_s in (0..40 * DAY_S).step_by(600) {
            kept.extend(retention.due(now_s));
            kept.retain(|&id| now_s < retention.expiry_s(id));
            assert!(kept.len() <= 7);
            for (from_s, to_s) in [(2 * HOUR_S, 3 * HOUR_S), (DAY_S, 2 * DAY_S), (7 * DAY_S, 14 * DAY_S)] {
                assert!(now_s < to_s || kept.iter().any(|id| (from_s..to_s).contains(&(now_s - id.0))));
            }
        }
    }

    #[test]
    fn one_that_is_ordered_on_the_hour_is_not_thinned_with_the_hourly_ones() {
        let retention = Retention::default();
        assert_eq!(retention.expiry_s(retention.ordered_id(5 * HOUR_S)), 5 * HOUR_S + 1 + 90 * DAY_S);
    }
}
