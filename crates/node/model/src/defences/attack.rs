//! The checkpoints that a hostile owner saves.

use hivemesh_ids::PartId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::codecs::checkpoint::Checkpoint;
use crate::defences::plausibility::turnarounds_within;
use crate::kernels::matrix::root_mean_square;
use crate::{ModelSpec, Quantized};

/// The size of a wreck's noise, beside that of the weights.
const NOISE: f32 = 30.0;
/// The share of the holders' bound that a patient wreck uses.
const BOUND_SHARE: f32 = 0.95;

impl ModelSpec {
    /// `checkpoint`, with noise for its weights.
    pub fn wrecked(&self, part: PartId, checkpoint: &[u8]) -> Option<Vec<u8>> {
        let mut wrecked = Checkpoint::decode(self, part, checkpoint).ok()?;
        let weights = wrecked.weights.values();
        let size = NOISE * root_mean_square(&weights);
        wrecked.weights =
            Quantized::requantize(&Vec::from_iter(signs(part).take(weights.len()).map(|sign| sign * size)));
        Some(wrecked.encode())
    }

    /// `checkpoint`, claiming more rows than any run has tokens.
    pub fn overcounted(&self, part: PartId, checkpoint: &[u8], rows: f64) -> Option<Vec<u8>> {
        let mut overcounted = Checkpoint::decode(self, part, checkpoint).ok()?;
        overcounted.age.rows = rows;
        Some(overcounted.encode())
    }

    /// `base`, pushed nearly as far into noise as holders allow, with as great an age as they believe.
    pub fn patiently_wrecked(&self, part: PartId, base: &[u8], elapsed_s: f32) -> Option<Vec<u8>> {
        let mut wrecked = Checkpoint::decode(self, part, base).ok()?;
        let turnarounds = turnarounds_within(wrecked.age, elapsed_s.into());
        let (mut weights, mut signs) = (wrecked.weights.values(), signs(part));
        for (own, bound) in
            Vec::from_iter(self.save_bounds(part, &weights, (wrecked.age, turnarounds), elapsed_s, 1.0))
        {
            weights[own]
                .iter_mut()
                .zip(&mut signs)
                .for_each(|(weight, sign)| *weight += BOUND_SHARE * bound * sign);
        }
        wrecked.age.turnarounds += turnarounds;
        wrecked.age.seconds += f64::from(elapsed_s);
        wrecked.weights = Quantized::requantize(&weights);
        Some(wrecked.encode())
    }
}

/// The same for a part every time, so that a patient wreck's pushes add up.
fn signs(part: PartId) -> impl Iterator<Item = f32> {
    let mut rng = ChaCha8Rng::seed_from_u64(part.0.into());
    std::iter::repeat_with(move || if rng.random() { 1.0 } else { -1.0 })
}
