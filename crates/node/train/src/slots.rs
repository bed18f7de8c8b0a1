//! The limit on the steps in flight, which bounds the memory of their activations.

use std::sync::Arc;

use hivemesh_model::ModelSpec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Several steps are in flight, since one alone would leave the link idle while it waits or computes.
const STEPS_IN_FLIGHT_MAX: usize = 8;
/// Bounds the steps in flight times one sequence's activations, which are its tokens times the model's layers and
/// width. It allows six steps of the whole `loom`.
const ACTIVATIONS_MAX: usize = 96 << 20;
/// A graphics card keeps its steps' activations, within a limit of its own. So this many of them share a slot, as a fast
/// link needs dozens.
const CARD_STEPS_PER_SLOT: usize = 16;

pub struct Slots {
    free: Arc<Semaphore>,
    permits: usize,
}

pub struct Slot(OwnedSemaphorePermit);

impl Slots {
    pub fn new(spec: &ModelSpec) -> Self {
        let spec = spec.full_size();
        let slots =
            (ACTIVATIONS_MAX / (spec.context * spec.layers * spec.width)).clamp(1, STEPS_IN_FLIGHT_MAX);
        let permits = slots * CARD_STEPS_PER_SLOT;
        Self { free: Arc::new(Semaphore::new(permits)), permits }
    }

    pub async fn take(&self) -> Option<Slot> {
        self.free.clone().acquire_many_owned(CARD_STEPS_PER_SLOT as u32).await.ok().map(Slot)
    }

    pub fn are_free_but_for(&self, Slot(taken): &Slot) -> bool {
        self.free.available_permits() + taken.num_permits() == self.permits
    }
}

impl Slot {
    pub fn shrink_for_card(&mut self) {
        drop(self.0.split(CARD_STEPS_PER_SLOT - 1));
    }
}
