//! How finely a large expert's served weights follow its master weights.
//!
//! A save sends the change in every code, and each halving of the scale adds a bit to that. While weights move fast,
//! their low bits are out of date long before the next save. So a matrix is rounded to a scale that is about as large as
//! the distance that its weights move between saves. The master weights keep the remainder, and the scale grows finer
//! again as learning slows. `journal/cheap-saves.md` has the measurements.

use std::ops::Range;
use std::time::Duration;

use half::bf16;
use hivemesh_ids::PartId;

use crate::codecs::delta::{GROUP_BYTES, LARGEST_CODE_RANGE, LARGEST_CODE_TARGET, for_each_group, scale};
use crate::codecs::quantized::{GROUP_SIZE, codes, max_abs};
use crate::kernels::matrix::{root_mean_square, update_ema};
use crate::{ModelSpec, Quantized};

/// A smaller expert's saves cost little beside its calls.
const EXPERT_PARAMS_MIN: usize = 1 << 17;
/// How many of a matrix's weights are watched to see how fast it moves.
const SAMPLES: usize = 1024;
/// The time constant of their average: about half the time between saves.
const HORIZON: Duration = Duration::from_secs(120);
/// The scale, over the weights' distance from that average.
const SCALE_PER_DISTANCE: f32 = 2.0;
/// The coarsest scale, over the matrix's root mean square.
const SCALE_PER_SIZE_MAX: f32 = 0.5;
/// A new scale costs bits and rounds twice, so the old one is kept while it is within this factor of the best.
const SCALE_KEPT_WITHIN: f32 = 1.25;

pub(crate) struct Resolution(Vec<MatrixResolution>);

struct MatrixResolution {
    /// Its place among the expert's weights.
    range: Range<usize>,
    average: Vec<f32>,
    scale: f32,
}

impl ModelSpec {
    fn is_rounded_coarsely(&self, part: PartId) -> bool {
        self.is_expert(part) && self.full_len(part, self.expert_params()) >= EXPERT_PARAMS_MIN
    }

    /// How far such rounding alone can put two versions of one of the part's matrices apart, as a share of its size.
    pub(crate) fn coarse_rounding(&self, part: PartId) -> f32 {
        // Each version's error is uniform, with a variance of a twelfth of the scale's square.
        let most = SCALE_KEPT_WITHIN * SCALE_PER_SIZE_MAX / 6f32.sqrt();
        if self.is_rounded_coarsely(part) { most } else { 0.0 }
    }
}

impl Resolution {
    /// `None` unless the part is a large expert.
    pub fn of(spec: &ModelSpec, part: PartId, weights: &[f32]) -> Option<Self> {
        let mut end = 0;
        let matrices = spec.blocks(part).into_iter().map(|block| {
            let range = end..end + block.len();
            end = range.end;
            MatrixResolution { average: sample(&weights[range.clone()]), range, scale: 0.0 }
        });
        spec.is_rounded_coarsely(part).then(|| Self(matrices.collect()))
    }

    /// Rounds the `master` weights into `served`, after a step that came `elapsed` after the last.
    pub fn follow(&mut self, served: &mut Quantized, master: &[f32], elapsed: Duration) {
        for matrix in &mut self.0 {
            let Range { start, end } = matrix.range;
            matrix.choose_scale(&master[start..end], elapsed);
            let (first, bytes) = (start / GROUP_SIZE, served.bytes_mut());
            let own = first * GROUP_BYTES..bytes.len().min(end.div_ceil(GROUP_SIZE) * GROUP_BYTES);
            let master = &master[first * GROUP_SIZE..];
            for_each_group(
                &mut bytes[own],
                #[inline(always)]
                |group, own| round_group(group, &master[own], matrix.scale),
            );
        }
    }
}

impl MatrixResolution {
    fn choose_scale(&mut self, master: &[f32], elapsed: Duration) {
        let now = sample(master);
        let moves = Vec::from_iter(now.iter().zip(&self.average).map(|(now, average)| now - average));
        let best =
            (SCALE_PER_DISTANCE * root_mean_square(&moves)).min(SCALE_PER_SIZE_MAX * root_mean_square(&now));
        if !(best / SCALE_KEPT_WITHIN..best * SCALE_KEPT_WITHIN).contains(&self.scale) {
            self.scale = best;
        }
        update_ema(&mut self.average, elapsed.div_duration_f32(elapsed + HORIZON), &now);
    }
}

fn sample(weights: &[f32]) -> Vec<f32> {
    crate::codecs::delta::sampled_places(weights.len(), SAMPLES).map(|at| weights[at]).collect()
}

/// A group whose largest weight doesn't fit the matrix's scale has one of its own, as a small part's groups do.
#[inline(always)]
fn round_group(group: &mut [u8], master: &[f32], matrix_scale: f32) {
    let largest = max_abs(master);
    let new_scale = if largest < LARGEST_CODE_TARGET * matrix_scale {
        bf16::from_f32(matrix_scale)
    } else if LARGEST_CODE_RANGE.contains(&(largest / scale(group).to_f32())) {
        scale(group)
    } else {
        bf16::from_f32(largest / LARGEST_CODE_TARGET)
    };
    group[..2].copy_from_slice(&new_scale.to_le_bytes());
    group[2..].copy_from_slice(&codes(master, new_scale)[..master.len()]);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{StepTiming, TrainablePart};

    const PART: PartId = PartId(0);

    fn spec() -> Arc<ModelSpec> {
        Arc::new(ModelSpec { expert_hidden: 1024, ..ModelSpec::tiny() })
    }

    /// The steps are ten seconds apart.
    fn train(expert: &mut TrainablePart, steps: usize, rate_scale: f32) {
        let mut rng = ChaCha8Rng::seed_from_u64(expert.rows_learned() as u64);
        for _ in 0..steps {
            let [x, dy] =
                [(); 2].map(|()| Vec::from_iter((0..128 * 64).map(|_| rng.random_range(-1.0..1.0))));
            expert.backward(&x, &dy);
            expert.step(StepTiming {
                elapsed: Duration::from_secs(10),
                planned: None,
                rate_scale,
                staleness: 1.0,
            });
        }
    }

    #[test]
    fn minutes_of_learning_take_about_two_bits_a_weight_at_any_rate() {
        for rate_scale in [0.3, 1.0] {
            let (spec, mut expert) = (spec(), TrainablePart::initial(&spec(), PART));
            train(&mut expert, 40, rate_scale);
            let base = expert.checkpoint();
            train(&mut expert, 20, rate_scale);
            let delta = spec.diff(PART, Some(&base), &expert.checkpoint()).unwrap();
            let bits = 8.0 * delta.len() as f32 / spec.expert_params() as f32;
            assert!(bits < 3.0, "{bits} bits a weight");
            let rebuilt = spec.patch(PART, Some(&base), &delta).unwrap();
            assert_eq!(spec.verify(PART, &rebuilt), Ok(expert.fingerprint()));
        }
    }

    #[test]
    fn the_weights_have_all_eight_bits_again_once_learning_has_slowed() {
        let mut expert = TrainablePart::initial(&spec(), PART);
        train(&mut expert, 30, 3.0);
        assert!((0.05..0.2).contains(&expert.lag()), "{}", expert.lag());
        train(&mut expert, 80, 0.01);
        assert!(expert.lag() < 0.01, "{}", expert.lag());
    }

    #[test]
    fn holders_believe_a_save_after_any_one_step_though_the_scale_changes() {
        let (spec, mut expert) = (spec(), TrainablePart::initial(&spec(), PART));
        train(&mut expert, 30, 30.0);
        for step in 0..40 {
            let base = expert.checkpoint();
            train(&mut expert, 1, 1.0);
            let movement = spec.movement(PART, Some(&base), &expert.checkpoint(), 1.0, 1.0).unwrap();
            assert!(movement < 0.9, "step {step} moved {movement} of the bound");
        }
    }
}
