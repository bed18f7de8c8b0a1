//! Where the lab and the simulator can change what a trainer sends. In the volunteers' build, nothing does.

use std::sync::Arc;

use hivemesh_client::Payload;
use hivemesh_world::World;

/// Each method returns what is used in place of its argument.
pub trait FaultHook: Send + Sync {
    /// For an expert, before it is quantized.
    fn output_gradient(&self, rows: Vec<f32>) -> Vec<f32> {
        rows
    }

    /// What an expert sent back.
    fn input_gradient(&self, rows: Vec<f32>) -> Vec<f32> {
        rows
    }

    /// Before it is compressed, with the tokens that are claimed for it.
    fn shard_gradient(&self, gradient: Vec<f32>, tokens: usize) -> (Vec<f32>, usize) {
        (gradient, tokens)
    }

    /// Either kind as it is sent: `len` numbers in rows of `width`.
    fn payload(&self, payload: Payload, _len: usize, _width: usize) -> Payload {
        payload
    }
}

#[cfg(not(feature = "hostile"))]
pub fn new(_: &World) -> Arc<dyn FaultHook> {
    struct NoFaults;
    impl FaultHook for NoFaults {}
    Arc::new(NoFaults)
}

#[cfg(feature = "hostile")]
pub fn new(world: &World) -> Arc<dyn FaultHook> {
    Arc::new(crate::attack::Attacker::new(world.clone()))
}
