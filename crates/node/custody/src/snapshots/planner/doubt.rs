//! The catalog goes back in time with the rest of a council's record. What it has forgotten is on the members' disks,
//! and is [inherited](super::inheriting) from there. Until then a leader that listed the snapshots would leave some
//! out, and one that took the run's last could give it other weights.

use std::time::Duration;

use super::{Planner, View};
use crate::snapshots::{Item, TAKING_S};
use crate::state_machine::CouncilState;

/// A review waits a minute for absent members. The rest is for those that come at its end to say what they hold. It must
/// end, or one member with a made-up copy could stop all snapshots.
const DOUBT_MAX: Duration = Duration::from_secs(75);

#[derive(Default)]
pub(super) struct Doubt {
    /// The epoch of the last review that this leader has seen.
    epoch: Option<u32>,
    /// In time as leader. `None` once the doubt is over.
    since: Option<Duration>,
    /// It has been in doubt.
    has_begun: bool,
}

fn epoch_in_review(council_state: &CouncilState) -> Option<u32> {
    council_state.records.values().find(|record| record.is_in_review()).map(|record| record.epoch)
}

impl Planner {
    pub fn note_review(&mut self, council_state: &CouncilState, time_as_leader: Duration) {
        let epoch = epoch_in_review(council_state);
        if epoch > self.doubt.epoch {
            self.doubt = Doubt { epoch, since: Some(time_as_leader), has_begun: true };
        }
    }

    pub(super) fn is_in_doubt(&self, view: &View<'_>) -> bool {
        self.doubt.since.is_some()
            || epoch_in_review(view.council_state) > self.doubt.epoch
            || self.follows_a_review(view)
    }

    /// Whether an earlier leader has lately ended a review, and may not have lasted until it had entered what it found.
    fn follows_a_review(&self, view: &View<'_>) -> bool {
        let catalog = view.catalog();
        let is_recent = |date_s: u64| view.now_s < date_s.saturating_add(TAKING_S);
        !self.doubt.has_begun
            && ((catalog.awaits_reopening() && catalog.since_s().is_some())
                || catalog.reviewed_s().is_some_and(is_recent))
    }

    pub(super) fn settle_doubt(&mut self, view: &View<'_>) {
        if self.follows_a_review(view) {
            (self.doubt.since, self.doubt.has_begun) = (Some(view.time_as_leader), true);
        }
        let Some(since) = self.doubt.since else { return };
        let is_forgotten = |item: &Item| {
            self.may_inherit(view, item)
                || !(view.catalog().snapshots.contains_key(&item.id) || view.has_expired(item.id))
        };
        let is_whole = view.knows_members()
            && epoch_in_review(view.council_state).is_none()
            && self.members.values().all(|holder| holder.holdings.is_some())
            && !self.holders.keys().any(is_forgotten);
        if is_whole || view.time_as_leader >= since + DOUBT_MAX {
            self.doubt.since = None;
        }
    }
}
