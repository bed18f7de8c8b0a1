//! An expert's optimizer step, taken away from its state so that the expert can answer calls meanwhile.

use std::mem::{replace, take};

use hivemesh_ids::{CallId, Version};
use hivemesh_model::{StepTiming, TrainablePart};
use hivemesh_world::World;

use super::{Part, RateSettings, TrainingState};

pub struct StepApart {
    trainable: TrainablePart,
    timing: StepTiming,
    /// The gradients that it applies. Those that come while it runs are for the step after.
    pending: Vec<(CallId, Version)>,
    visits: u64,
}

impl StepApart {
    pub fn run(&mut self) {
        self.trainable.step(self.timing);
    }
}

impl Part {
    /// The caller must hold [`Part::stepping`] until it has called [`Part::rejoin`].
    pub fn split_off_step(&self, state: &mut TrainingState, world: &World, rates: RateSettings) -> StepApart {
        let timing = self.begin_step(state, world, rates);
        state.is_stepping = true;
        let (pending, visits) = (take(&mut state.pending), take(&mut state.pending_visits));
        StepApart { trainable: state.trainable.split_off_optimizer(), timing, pending, visits }
    }

    /// Makes the step's version.
    pub fn rejoin(&self, state: &mut TrainingState, step: StepApart, world: &World) {
        state.earlier_weights.leave(state.version, state.trainable.quantized(), world.memory());
        state.trainable.rejoin(step.trainable);
        state.is_stepping = false;
        let later =
            (replace(&mut state.pending, step.pending), replace(&mut state.pending_visits, step.visits));
        self.end_step(state, world, true);
        (state.pending, state.pending_visits) = later;
    }
}
