//! The catalog goes back in time with the rest of a council's record. What it has forgotten is on the members' disks,
//! and is [inherited](super::inheriting) from there. Until then a leader that took a snapshot could give an id other
//! weights, and one that listed them would leave some out.

use std::time::Duration;

use super::{Planner, View};
use crate::snapshots::Item;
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
}

fn epoch_in_review(council_state: &CouncilState) -> Option<u32> {
    council_state.records.values().find(|record| record.is_in_review()).map(|record| record.epoch)
}

impl Planner {
    pub fn note_review(&mut self, council_state: &CouncilState, time_as_leader: Duration) {
        let epoch = epoch_in_review(council_state);
        if epoch > self.doubt.epoch {
            self.doubt = Doubt { epoch, since: Some(time_as_leader) };
        }
    }

    pub(super) fn is_in_doubt(&self, view: &View<'_>) -> bool {
        self.doubt.since.is_some() || epoch_in_review(view.council_state) > self.doubt.epoch
    }

    pub(super) fn settle_doubt(&mut self, view: &View<'_>) {
        let Some(since) = self.doubt.since else { return };
        let is_forgotten = |item: &Item| {
            view.lacks(item)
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
