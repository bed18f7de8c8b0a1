//! Checkpoints from the way that a fast-growing expert has come since its last save.
//!
//! Holders believe a save only within a few times the size of the one before. An expert that grows further between two
//! saves is saved by way of these, each of which holders check like any other (`journal/bugs/held-back-saves.md`).

use hivemesh_custody::PartState;
use hivemesh_ids::Version;
use hivemesh_world::{Memory, Reservation};

/// There is one for each doubling, and the oldest are needed first.
const KEPT_MAX: usize = 6;

/// Oldest first.
#[derive(Default)]
pub struct Waypoints(Vec<(PartState, Reservation)>);

impl Waypoints {
    /// Without memory to spare it keeps none, and the work is only saved later.
    pub fn keep(&mut self, state: PartState, memory: &Memory) {
        let bytes = state.bytes.len() as u64;
        if self.0.len() < KEPT_MAX
            && let Some(reservation) = memory.try_reserve(bytes, bytes)
        {
            self.0.push((state, reservation));
        }
    }

    pub fn all(&self) -> Vec<PartState> {
        self.0.iter().map(|(state, _)| state.clone()).collect()
    }

    pub fn drop_up_to(&mut self, saved: Version) {
        self.0.retain(|(state, _)| state.version > saved);
    }
}
