//! An expert's recent weights, kept for the tickets whose input gradients must be of the weights that gave their outputs.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use hivemesh_ids::Version;
use hivemesh_model::Quantized;
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_world::{Memory, Reservation};
use parking_lot::Mutex;

/// One version's weights, once the expert has moved on. Its tickets share it, so it goes with the last of them.
#[derive(Default)]
pub struct KeptWeights(Mutex<Option<(Quantized, Reservation)>>);

impl KeptWeights {
    /// `None` if there was no memory to spare.
    pub fn read<T>(&self, reader: impl FnOnce(&Quantized) -> T) -> Option<T> {
        self.0.lock().as_ref().map(|(weights, _)| reader(weights))
    }
}

/// What a program's ticket holds. A call that only looks at the model holds no weights.
#[derive(Default)]
pub struct ProgramsHold(pub Option<Arc<KeptWeights>>);

/// Oldest first.
#[derive(Default)]
pub struct EarlierWeights(VecDeque<(Version, Weak<KeptWeights>)>);

impl EarlierWeights {
    /// For a ticket of the present `version`.
    pub fn hold(&mut self, version: Version) -> Arc<KeptWeights> {
        self.held(version).unwrap_or_else(|| {
            let kept = Arc::default();
            self.0.retain(|(_, kept)| kept.strong_count() > 0);
            self.0.push_back((version, Arc::downgrade(&kept)));
            kept
        })
    }

    /// The expert is about to step from `version`.
    pub fn leave(&mut self, version: Version, weights: &Quantized, memory: &Memory) {
        while let Some((_, stale)) = self.0.pop_front_if(|(old, _)| old.step + STALENESS_MAX <= version.step)
        {
            stale.upgrade().inspect(|stale| *stale.0.lock() = None);
        }
        let bytes = weights.wire_bytes() as u64;
        if let Some(kept) = self.held(version) {
            *kept.0.lock() =
                memory.try_reserve(bytes, bytes).map(|reservation| (weights.clone(), reservation));
        }
    }

    fn held(&self, version: Version) -> Option<Arc<KeptWeights>> {
        self.0.back().filter(|(newest, _)| *newest == version)?.1.upgrade()
    }
}
