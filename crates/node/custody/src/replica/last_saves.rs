//! How long each part has gone without a save of new weights, by this replica's own clock. Followers keep it too, so
//! that an election doesn't make work that is [held back](crate::allowance) begin its wait again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::{Fingerprint, PartId};

use crate::state_machine::{CouncilState, PartRecord};

/// When this replica first saw each part's saved weights.
#[derive(Default)]
pub struct LastSaves(BTreeMap<PartId, (Option<Fingerprint>, Instant)>);

fn weights(record: &PartRecord) -> Option<Fingerprint> {
    Some(record.saved.as_ref()?.label.weights)
}

impl LastSaves {
    pub fn observe(&mut self, council_state: &CouncilState, now: Instant) {
        for (&part, record) in &council_state.records {
            let seen = self.0.entry(part).or_insert((weights(record), now));
            if seen.0 != weights(record) {
                *seen = (weights(record), now);
            }
        }
    }

    /// At least this long. It is zero for a part that has been saved since the last look.
    pub fn unsaved_for(&self, council_state: &CouncilState, part: PartId, now: Instant) -> Duration {
        let saved = council_state.records.get(&part).map(weights);
        let seen = self.0.get(&part).filter(|&&(seen, _)| Some(seen) == saved);
        seen.map_or(Duration::ZERO, |&(_, since)| now.saturating_duration_since(since))
    }
}
