//! How long each part has gone without a save of new weights, by this replica's own clock. Followers keep it too, so
//! that an election doesn't make work that is [held back](crate::allowance) begin its wait again.
//!
//! It also remembers the saves with which the last few epochs ended, for an owner that hears late that its own has.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hivemesh_ids::{Fingerprint, PartId};

use super::validation::OwnSaves;
use crate::checkpoint::{Digest, Label};
use crate::state_machine::{CouncilState, PartRecord};

/// A part seldom changes owner this often while a leaver is out of touch. A guess.
const EPOCHS_REMEMBERED: usize = 8;

#[derive(Default)]
pub struct LastSaves {
    /// When this replica first saw each part's saved weights.
    first_seen: BTreeMap<PartId, (Option<Fingerprint>, Instant)>,
    /// How long before that they may have been taken: the wait for their save, or what other replicas had seen.
    head_starts: BTreeMap<PartId, Duration>,
    /// The last that it saw of each epoch, the newest first.
    of_epochs: BTreeMap<PartId, VecDeque<Label>>,
    pub has_begun_to_inherit: bool,
    pub own: OwnSaves,
}

fn weights(record: &PartRecord) -> Option<Fingerprint> {
    Some(record.saved.as_ref()?.label.weights)
}

impl LastSaves {
    pub fn observe(&mut self, council_state: &CouncilState, now: Instant) {
        for (&part, record) in &council_state.records {
            if let Some(saved) = &record.saved {
                let labels = self.of_epochs.entry(part).or_default();
                labels.retain(|label| !label.version.same_epoch(saved.label.version));
                labels.truncate(EPOCHS_REMEMBERED - 1);
                labels.push_front(saved.label);
            }
            let seen = self.first_seen.entry(part).or_insert((weights(record), now));
            if seen.0 != weights(record) {
                self.head_starts.insert(part, now.saturating_duration_since(seen.1));
                *seen = (weights(record), now);
            }
        }
    }

    /// For how long the part may have trained since the last save that this replica has seen was taken.
    pub fn trained_for(&self, council_state: &CouncilState, part: PartId, now: Instant) -> Duration {
        self.unsaved_for(council_state, part, now) + self.head_starts.get(&part).copied().unwrap_or_default()
    }

    pub fn inherit(
        &mut self,
        council_state: &CouncilState,
        part: PartId,
        trained_for: Duration,
        now: Instant,
    ) {
        let more = trained_for.saturating_sub(self.trained_for(council_state, part, now));
        *self.head_starts.entry(part).or_default() += more;
    }

    pub fn has_seen(&self, part: PartId, digest: Option<Digest>) -> bool {
        self.of_epochs.get(&part).into_iter().flatten().any(|label| Some(label.digest) == digest)
    }

    /// At least this long. It is zero for a part that has been saved since the last look.
    pub fn unsaved_for(&self, council_state: &CouncilState, part: PartId, now: Instant) -> Duration {
        let saved = council_state.records.get(&part).map(weights);
        let seen = self.first_seen.get(&part).filter(|&&(seen, _)| Some(seen) == saved);
        seen.map_or(Duration::ZERO, |&(_, since)| now.saturating_duration_since(since))
    }
}
