//! A trainer that reverses its gradients (`flip`), or sends worthless ones (`bad_gradients`).

use std::sync::atomic::{AtomicUsize, Ordering};

use hivemesh_client::Payload;
use hivemesh_model::{Bits, Quantized, ShardGradient};
use hivemesh_world::{Attack, World};

use crate::fault_hook::FaultHook;

/// A push claims this many times its tokens, and is as much larger, so that it is ordinary for each token.
const TOKENS_CLAIMED: f32 = 200.0;
/// An expert counts its rows for itself. They are as large as they can be without being outliers.
const ROWS_ENLARGED: f32 = 10.0;
/// Bad gradients are filled with each of these in turn.
const BAD_VALUES: [f32; 5] = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, 1e30, 9e5];

/// It changes nothing until its world is given an attack.
pub struct Attacker {
    world: World,
    bad_gradients_sent: AtomicUsize,
}

impl Attacker {
    pub fn new(world: World) -> Self {
        Self { world, bad_gradients_sent: AtomicUsize::new(0) }
    }

    fn flips(&self) -> bool {
        self.world.is_attacking(Attack::Flip)
    }
}

impl FaultHook for Attacker {
    fn output_gradient(&self, rows: Vec<f32>) -> Vec<f32> {
        if self.flips() { scaled(rows, -ROWS_ENLARGED) } else { rows }
    }

    /// A liar still needs the true gradient, to reverse it.
    fn input_gradient(&self, rows: Vec<f32>) -> Vec<f32> {
        if self.flips() { scaled(rows, -ROWS_ENLARGED.recip()) } else { rows }
    }

    fn shard_gradient(&self, gradient: Vec<f32>, tokens: usize) -> (Vec<f32>, usize) {
        if !self.flips() {
            return (gradient, tokens);
        }
        (scaled(gradient, -TOKENS_CLAIMED), tokens * TOKENS_CLAIMED as usize)
    }

    fn payload(&self, payload: Payload, len: usize, width: usize) -> Payload {
        if !self.world.is_attacking(Attack::BadGradients) {
            return payload;
        }
        let value = BAD_VALUES[self.bad_gradients_sent.fetch_add(1, Ordering::Relaxed) % BAD_VALUES.len()];
        let spoilt = Quantized::new(&vec![value; len], width, Bits::Eight);
        match payload {
            Payload::Rows(_) => Payload::Rows(spoilt),
            Payload::Shard(sound) => Payload::Shard(ShardGradient::whole(spoilt, sound.tokens)),
        }
    }
}

fn scaled(mut values: Vec<f32>, factor: f32) -> Vec<f32> {
    values.iter_mut().for_each(|value| *value *= factor);
    values
}
