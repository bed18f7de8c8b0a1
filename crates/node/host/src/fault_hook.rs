//! Where the lab and the simulator can change what a host sends. In the volunteers' build, nothing does.

use std::sync::Arc;

use hivemesh_custody::PartState;
use hivemesh_ids::{Fingerprint, PartId, PeerId};
use hivemesh_model::ModelSpec;
use hivemesh_protocol::calls::{ForwardInput, InputGradient, OutputBody, Refusal};
use hivemesh_world::World;

/// A method that is given the `truth` returns what is used in its place.
pub trait FaultHook: Send + Sync {
    fn before_forward(&self, _: PartId) -> Result<(), Refusal> {
        Ok(())
    }

    /// A forward call's answer, and the hash of the weights that it names.
    fn output(
        &self,
        _caller: PeerId,
        _: &ForwardInput,
        truth: (OutputBody, Fingerprint),
    ) -> (OutputBody, Fingerprint) {
        truth
    }

    fn input_gradient(&self, truth: InputGradient) -> InputGradient {
        truth
    }

    fn checkpoint(&self, _: PartId, truth: PartState) -> PartState {
        truth
    }
}

#[cfg(not(feature = "hostile"))]
pub fn new(_: &World, _: &Arc<ModelSpec>) -> Box<dyn FaultHook> {
    struct NoFaults;
    impl FaultHook for NoFaults {}
    Box::new(NoFaults)
}

#[cfg(feature = "hostile")]
pub fn new(world: &World, spec: &Arc<ModelSpec>) -> Box<dyn FaultHook> {
    Box::new(crate::attack::Attacker { world: world.clone(), spec: spec.clone() })
}
