//! How long a trainer keeps a shard's residual, which is what compression has left out of its pushes. No clock and no I/O.
//!
//! Whatever is cleared is never learned, so it is kept for as long as the bound on staleness allows, with room for
//! the push's own delay (`journal/keeping-the-residual.md`).

use hivemesh_ids::Version;
use hivemesh_protocol::STALENESS_MAX;

/// A residual is cleared once in this many versions. The other six are for a push that is later than those before it.
const CYCLE_VERSIONS: u64 = 27;
const _: () = assert!(CYCLE_VERSIONS < STALENESS_MAX);

pub struct ResidualLife {
    /// Trainers begin together. If they cleared together too, a whole version's pushes would be poor ones.
    phase: u64,
    /// How many versions late the last push was.
    staleness: u8,
}

impl ResidualLife {
    pub fn new(draw: usize) -> Self {
        Self { phase: draw as u64 % CYCLE_VERSIONS, staleness: 0 }
    }

    pub fn note_push(&mut self, staleness: u8) {
        self.staleness = staleness;
    }

    /// How many versions before `version` the oldest gradient in a push may have been computed. A slow trainer leaves
    /// more room, so that its pushes aren't refused for their residuals.
    pub fn age_max(&self, version: Version) -> u8 {
        if hivemesh_model::knob!("X_AGE", 1.0) == 0.0 {
            let spare = 32u8.saturating_sub(self.staleness);
            return (spare - spare / 4).min(16);
        }
        let into_cycle = (version.step % CYCLE_VERSIONS + self.phase) % CYCLE_VERSIONS;
        into_cycle.min(STALENESS_MAX.saturating_sub(2 * u64::from(self.staleness) + 2)) as u8
    }
}
