//! What others can check of an owner: how far its saves move, and whether it serves what it saves.
//! `journal/checking-owners.md` has the measurements behind the numbers.

use hivemesh_ids::PartId;

use crate::architecture::expert::{Expert, GradientFactors};
use crate::architecture::layout::Weight;
use crate::codecs::checkpoint::{Checkpoint, CheckpointError};
use crate::kernels::matrix::{add_scaled, dot, root_mean_square};
use crate::optimizer::Age;
use crate::optimizer::hyperparameters::{Hyperparameters, WEIGHT_DECAY};
use crate::{Bits, ModelSpec, Quantized, TrainablePart};

/// Preconditioning seldom makes a step more than this many times as long as its learning rate.
const STEP_LENGTH_USUAL: f32 = 3.0;
/// It can make it 5.8 times as long, by the preconditioner's damping, and owners keep a tenth from the bound. The bound
/// allows for that once a part has been unsaved for the time below.
const STEP_LENGTH_MAX: f32 = 6.6;
const LONGEST_STEPS_AFTER_S: f32 = 60.0;
/// The head's bias is one column, which has nothing to whiten, so its steps are no longer than its learning rate.
const BIAS_STEP_SHARE: f32 = 0.5;
/// The least share of a turnaround that a step stands for. An age at its limit doesn't show that a step was taken.
const STEP_SHARE_MIN: f64 = 1.0 / 32.0;
/// Quantization, and served weights that catch up with the master weights, move a matrix by up to this share of its
/// size.
const ROUNDING: f32 = 0.03;
/// Steps that all went one way could carry a matrix further than noise does, but honest ones seldom do. So however many
/// there were, it may move only this many times its size, or its part's if that is more. An owner may claim a higher rate
/// as it waits, and this grows with the time too, so honest work that does go further is only held back.
const GROWTH_MAX: f32 = 4.0;
/// Weights that begin near zero have no size to go by, so they may always move as far as in this many turnarounds.
const GROWTH_FREE_FOR: f64 = 8.0;
/// For the head's bias that would be noise of 8 in every logit. It may move by this much, which is more than one step,
/// whatever time is claimed, and is saved by way of its doublings.
const BIAS_GROWTH_FREE: f32 = 1.0;
/// From this age, in turnarounds, a part's past says how fast it ages.
const PACE_KNOWN_FROM: f64 = 8.0;
/// The pace, in turnarounds a second, that is assumed of a younger one: that of nodes on one fast network.
const PACE_YOUNG: f64 = 1.0;
/// An age is an earlier owner's word, so the pace that it gives is kept within these. A pace near zero would hold an
/// heir's saves back, and a great one would lift the bound.
const PACE_BELIEVED: (f64, f64) = (0.05, 20.0);
/// A part is taken to age at most this many times as fast as it has on average.
const SPEED_UP_MAX: f64 = 4.0;
/// That bound grows by as much again for each such time unsaved, so that no honest save is refused for ever.
const LENIENCE_S: f64 = 120.0;
/// A save may claim this many times the plausible ageing. Age lowers a part's learning rate, so it must be bounded
/// too.
const AGEING_SLACK: f64 = 16.0;
/// Younger parts, in turnarounds, change too much from one save to the next to be compared with it.
const COMPARED_FROM: f64 = 32.0;
/// A difference is too small to accuse anybody of if its square is this share of what the initial weights give.
const NEGLIGIBLE: f32 = 0.25;
/// The step that is served is its owner's word, so no more are believed than come between two saves.
const DRIFT_STEPS_MAX: u64 = 128;
/// Ten steps can move an expert by its whole size, so only an answer within this many of a save must be like it.
const EXPERT_STEPS_NEAR: u64 = 2;
const ROWS_COMPARED_MAX: usize = 8;

/// What an owner answered to one call. Only an expert's first rows are compared, so see [`Served::trimmed`].
#[derive(Clone)]
pub enum Served {
    /// A backward call has the `gradient` that was sent, and its `output` is that of the input.
    Expert {
        input: Quantized,
        gradient: Option<Quantized>,
        output: Quantized,
    },
    /// One row of a visit to several experts, to which the part gave only a share.
    Sum {
        input: Quantized,
        gradient: Option<Quantized>,
        output: Quantized,
        share: SumShare,
    },
    Shard {
        weights: Quantized,
    },
}

/// Where an expert stands in a sum.
#[derive(Clone, Default)]
pub struct SumShare {
    pub own: f32,
    /// What the saves of the other experts give to it. See [`Served::add_other`].
    pub of_others: Vec<f32>,
}

impl Served {
    /// Takes in the save of another expert of a sum, which has this `share` of it. `None` if it can't be compared.
    pub fn add_other(
        &mut self,
        spec: &ModelSpec,
        (part, share): (PartId, f32),
        checkpoint: &[u8],
        is_learning: bool,
    ) -> Option<()> {
        let Self::Sum { input, gradient, share: SumShare { of_others, .. }, .. } = self else { return None };
        let saved = Checkpoint::decode(spec, part, checkpoint).ok()?;
        let weights =
            (!is_learning || saved.age.turnarounds >= COMPARED_FROM).then(|| saved.weights.values())?;
        let own = spec.true_answer(&weights, input, gradient)?;
        of_others.resize(own.len(), 0.0);
        add_scaled(of_others, share, &own);
        Some(())
    }

    /// As many of an expert's rows as are compared: the loudest, and a run of others that begins by the secret `draw`. An
    /// owner that knew which they are could answer the rest with noise.
    pub fn trimmed(&self, spec: &ModelSpec, draw: u32) -> Option<Self> {
        if let Self::Sum { .. } = self {
            return Some(self.clone());
        }
        let (Self::Expert { input, gradient, output }, width) = (self, spec.expert_width) else {
            return None;
        };
        let (input, output) = (input.dequantize(width).ok()?, output.dequantize(width).ok()?);
        let sizes = Vec::from_iter(output.chunks(width).map(root_mean_square));
        let loudest = (0..sizes.len()).max_by(|&one, &other| sizes[one].total_cmp(&sizes[other]))?;
        let drawn = (0..sizes.len()).map(|row| (row + draw as usize % sizes.len()) % sizes.len());
        let kept = [loudest].into_iter().chain(drawn.filter(|&row| row != loudest)).take(ROWS_COMPARED_MAX);
        let trim = |rows: &[f32]| {
            let kept: Option<Vec<_>> = kept.clone().map(|row| rows.chunks(width).nth(row)).collect();
            Some(Quantized::new(&kept?.concat(), width, Bits::Eight))
        };
        let gradient = match gradient {
            Some(gradient) => Some(trim(&gradient.dequantize(width).ok()?)?),
            None => None,
        };
        Some(Self::Expert { input: trim(&input)?, gradient, output: trim(&output)? })
    }
}

/// The least size that a part has had since it last doubled. Until it doubles again it is within [`GROWTH_MAX`], or
/// nearly, of every checkpoint that it has had meanwhile.
pub struct SizeMark {
    size: f32,
    /// No size counts as less.
    floor: f32,
}

impl SizeMark {
    /// Only experts and the head's bias grow fast enough to need one.
    pub fn of(part: &TrainablePart) -> Option<Self> {
        let floor =
            if part.is_expert() { 0.0 } else { part.is_head_bias().then_some(BIAS_GROWTH_FREE / 8.0)? };
        Some(Self { size: part.quantized().root_mean_square().max(floor), floor })
    }

    /// If so, it counts from here.
    pub fn has_doubled(&mut self, part: &TrainablePart) -> bool {
        let size = part.quantized().root_mean_square().max(self.floor);
        let has_doubled = size > 2.0 * self.size;
        self.size = if has_doubled { size } else { self.size.min(size) };
        has_doubled
    }
}

impl ModelSpec {
    /// How far `checkpoint` lies from `base`, as a share of the furthest that `elapsed_s` of training could have
    /// taken it. No base means the initial weights.
    pub fn movement(
        &self,
        part: PartId,
        base: Option<&[u8]>,
        checkpoint: &[u8],
        elapsed_s: f32,
        rate_scale: f32,
    ) -> Result<f32, CheckpointError> {
        let (old, new) = (self.base(part, base)?, Checkpoint::decode(self, part, checkpoint)?);
        let (turnarounds, seconds) =
            (new.age.turnarounds - old.age.turnarounds, new.age.seconds - old.age.seconds);
        if turnarounds < 0.0 || seconds < 0.0 {
            return Ok(f32::INFINITY);
        }
        self.charge_save(crate::Kernel::SaveMovement, part);
        let plausible = turnarounds_within(old.age, elapsed_s.into());
        let ageing =
            (turnarounds / plausible).max(seconds / (f64::from(elapsed_s) + LENIENCE_S)) / AGEING_SLACK;
        let (from, to) = (old.weights.values(), new.weights.values());
        let moved: Vec<f32> = from.iter().zip(&to).map(|(from, to)| to - from).collect();
        let believed = turnarounds.min(plausible).max(STEP_SHARE_MIN);
        let bounds = self.save_bounds(part, &from, (old.age, believed), elapsed_s, rate_scale);
        let shares = bounds.map(|(own, bound)| root_mean_square(&moved[own]) / bound);
        Ok(shares.fold(ageing as f32, f32::max))
    }

    /// As [`Self::movement_bounds`], for a save that claims `elapsed_s`.
    pub(crate) fn save_bounds(
        &self,
        part: PartId,
        weights: &[f32],
        (age, turnarounds): (Age, f64),
        elapsed_s: f32,
        rate_scale: f32,
    ) -> impl Iterator<Item = (std::ops::Range<usize>, f32)> {
        let longer =
            (elapsed_s / LONGEST_STEPS_AFTER_S).min(1.0) * (STEP_LENGTH_MAX / STEP_LENGTH_USUAL - 1.0);
        let paths = self.movement_bounds(part, weights, age, turnarounds, rate_scale * (1.0 + longer));
        let free = self.movement_bounds(part, weights, age, GROWTH_FREE_FOR, 1.0);
        let (whole, patience) = (root_mean_square(weights), 1.0 + elapsed_s / LENIENCE_S as f32);
        paths.zip(free).zip(self.blocks(part)).map(move |(((own, path), (_, free)), block)| {
            let size = root_mean_square(&weights[own.clone()]);
            let (share, free) = match block.weight {
                Weight::HeadBias => (BIAS_STEP_SHARE, free.min(BIAS_GROWTH_FREE / patience)),
                _ => (1.0, free),
            };
            let path = share * path + (1.0 - share) * ROUNDING * size;
            (own, path.min(rate_scale * patience * free.max(GROWTH_MAX * whole.max(size))))
        })
    }

    /// For each of the part's matrices: its place among the `weights`, and the root mean square by which it can move.
    pub(crate) fn movement_bounds(
        &self,
        part: PartId,
        weights: &[f32],
        age: Age,
        turnarounds: f64,
        rate_scale: f32,
    ) -> impl Iterator<Item = (std::ops::Range<usize>, f32)> {
        // Learning rates only fall with age, so taking each interval's first one overestimates their sum.
        const INTERVALS: u8 = 16;
        let (hyper, interval) = (Hyperparameters::of(self, part), turnarounds as f32 / f32::from(INTERVALS));
        let (mut end, rounding) = (0, ROUNDING + self.coarse_rounding(part));
        self.blocks(part).into_iter().map(move |block| {
            let own = end..end + block.len();
            let size = root_mean_square(&weights[own.clone()]);
            end = own.end;
            let step = |at| {
                hyper.decay(at, 0.0)
                    * (STEP_LENGTH_USUAL * hyper.learning_rate(&block, at) + WEIGHT_DECAY * size)
            };
            let ages = (0..INTERVALS).map(|index| age.turnarounds as f32 + f32::from(index) * interval);
            let path = ages.map(step).sum::<f32>() * interval * rate_scale;
            (own, path + rounding * size + f32::MIN_POSITIVE)
        })
    }

    /// How an owner's answer differs from what `checkpoint` gives: 0 if not at all, and about 1 if they are unrelated.
    /// `None` if they can't be compared, as a young part can't be while it `is_learning`, or while it is left out and
    /// shrinking.
    pub fn disagreement(
        &self,
        part: PartId,
        checkpoint: &[u8],
        answer: &Served,
        is_learning: bool,
    ) -> Option<f32> {
        let saved = Checkpoint::decode(self, part, checkpoint).ok()?;
        let is_young = saved.age.turnarounds < COMPARED_FROM;
        let weights = (!is_learning || !is_young).then(|| saved.weights.values())?;
        let (expected, served) = self.side_by_side(part, weights, answer)?;
        let is_shrinking = is_young && dot(&served, &served) < dot(&expected, &expected);
        (!is_shrinking).then(|| disagreement_of(&expected, &served))
    }

    /// What these weights give for the call, and what was served.
    fn side_by_side(&self, part: PartId, weights: Vec<f32>, answer: &Served) -> Option<(Vec<f32>, Vec<f32>)> {
        let (expected, mut served) = match answer {
            Served::Shard { weights: served } => (weights, served.dequantize_row(self.shard_len(part)).ok()?),
            Served::Expert { input, gradient, output } => {
                (self.true_answer(&weights, input, gradient)?, output.dequantize(self.expert_width).ok()?)
            }
            Served::Sum { input, gradient, output, share } => {
                let (own, mut sum) = (self.true_answer(&weights, input, gradient)?, share.of_others.clone());
                sum.resize(own.len(), 0.0);
                add_scaled(&mut sum, share.own, &own);
                (sum, output.dequantize(self.expert_width).ok()?)
            }
        };
        served.resize(expected.len(), 0.0);
        Some((expected, served))
    }

    /// What an expert with these weights answers to the rows that are compared.
    fn true_answer(
        &self,
        weights: &[f32],
        input: &Quantized,
        gradient: &Option<Quantized>,
    ) -> Option<Vec<f32>> {
        let (expert, mut x) = (Expert::new(self, weights), input.dequantize(self.expert_width).ok()?);
        x.truncate(ROWS_COMPARED_MAX * self.expert_width);
        let Some(gradient) = gradient else { return Some(expert.forward(&x)) };
        let dy = gradient.dequantize(self.expert_width).ok()?;
        Some(expert.backward(&x, dy.get(..x.len())?, &[], &mut GradientFactors::default()))
    }

    /// Whether gradients could have made an answer differ so from a `checkpoint` that is `steps` away. A trainer can
    /// push weights that nobody else trains toward zero, where any step makes them unrelated, or swing them about.
    pub fn is_drift(&self, part: PartId, checkpoint: &[u8], answer: &Served, steps: u64) -> Option<bool> {
        let saved = Checkpoint::decode(self, part, checkpoint).ok()?;
        let (weights, initial) = (saved.weights.values(), self.initial_weights(part).values());
        let squares = |left: &[f32], right: &[f32]| -> f32 {
            left.iter().zip(right).map(|(left, right)| (left - right).powi(2)).sum()
        };
        Some(match answer {
            Served::Shard { weights: served } => {
                let served = served.dequantize_row(weights.len()).ok()?;
                let per_turnaround = Hyperparameters::of(self, part).steps_per_turnaround;
                let steps = steps.saturating_mul(self.steps_per_version(part)).min(DRIFT_STEPS_MAX);
                let turnarounds = steps as f64 / f64::from(per_turnaround);
                let bounds = self.movement_bounds(part, &weights, saved.age, turnarounds, 1.0);
                let reach: f32 = bounds.map(|(own, bound)| own.len() as f32 * bound * bound).sum();
                squares(&weights, &served) <= reach.max(NEGLIGIBLE * dot(&initial, &initial))
            }
            Served::Expert { .. } | Served::Sum { .. } if steps > EXPERT_STEPS_NEAR => true,
            Served::Expert { input, gradient, .. } | Served::Sum { input, gradient, .. } => {
                let (expected, served) = self.side_by_side(part, weights, answer)?;
                let usual = self.true_answer(&initial, input, gradient)?;
                squares(&expected, &served) <= NEGLIGIBLE * dot(&usual, &usual)
            }
        })
    }
}

fn disagreement_of(expected: &[f32], served: &[f32]) -> f32 {
    let sizes = dot(expected, expected) + dot(served, served);
    // Only enormous weights make the sizes overflow.
    if sizes.is_finite() { (sizes - 2.0 * dot(expected, served)) / sizes.max(f32::MIN_POSITIVE) } else { 1.0 }
}

/// The most turnarounds that a part of this age is believed to have had in `elapsed_s`.
pub(crate) fn turnarounds_within(age: Age, elapsed_s: f64) -> f64 {
    let (least, pace) = match age.turnarounds < PACE_KNOWN_FROM {
        true => (PACE_KNOWN_FROM, PACE_YOUNG),
        false => (1.0, age.turnarounds / age.seconds.max(f64::MIN_POSITIVE)),
    };
    let usual = pace.clamp(PACE_BELIEVED.0, PACE_BELIEVED.1) * elapsed_s;
    least + SPEED_UP_MAX * usual * (1.0 + elapsed_s / LENIENCE_S)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use rand::Rng as _;

    use super::*;
    use crate::StepTiming;

    const PART: PartId = PartId(0);

    fn rows(spec: &ModelSpec, seed: usize) -> Vec<f32> {
        (0..64 * spec.expert_width).map(|at| ((at + 977 * seed) as f32).powi(2).sin()).collect()
    }

    /// A turnaround of 2 s at each step.
    fn train(expert: &mut TrainablePart, spec: &ModelSpec, steps: std::ops::Range<usize>) -> Vec<u8> {
        for step in steps {
            expert.backward(&rows(spec, step), &rows(spec, step + 1));
            expert.step(StepTiming {
                elapsed: Duration::from_secs(2),
                planned: None,
                rate_scale: 1.0,
                staleness: 1.0,
            });
        }
        expert.checkpoint()
    }

    #[test]
    fn training_is_plausible_and_a_jump_is_not_whatever_age_it_claims() {
        let spec = Arc::new(ModelSpec::tiny());
        let mut expert = TrainablePart::initial(&spec, PART);
        let (base, next) = (train(&mut expert, &spec, 0..200), train(&mut expert, &spec, 200..202));
        let movement = |base, checkpoint: &[u8], elapsed_s| {
            spec.movement(PART, base, checkpoint, elapsed_s, 1.0).unwrap()
        };
        assert!(movement(None, &base, 400.0) < 0.9 && movement(Some(&base), &next, 4.0) < 0.9);
        assert!(movement(Some(&next), &base, 4.0) > 1.0, "a part can't grow younger");

        for more_turnarounds in [0.0, 10.0, 1e6] {
            let mut forged = Checkpoint::decode(&spec, PART, &next).unwrap();
            forged.age.turnarounds += more_turnarounds;
            forged.weights =
                Quantized::requantize(&Vec::from_iter(expert.weights().iter().map(|weight| -weight)));
            assert!(movement(Some(&base), &forged.encode(), 4.0) > 1.0);
        }
    }

    /// It has moved by seven times its size, which a holder can't tell from noise. So it is saved by way of a checkpoint
    /// from each doubling, and those saves share the time. See `journal/bugs/held-back-saves.md`.
    #[test]
    fn a_young_expert_that_learns_one_thing_fast_is_saved_within_85_s() {
        let spec = Arc::new(ModelSpec::tiny());
        let mut expert = TrainablePart::initial(&spec, PART);
        let mut rng = spec.rng("features", 0);
        // Features that are not centred, and a target that is a hundred times their spread.
        let mut mark = SizeMark::of(&expert).unwrap();
        let mut learn = |steps: usize| {
            let mut way = Vec::new();
            for _ in 0..steps {
                let z = Vec::from_iter((0..256 * spec.expert_width).map(|_| rng.random_range(-1.7..1.7_f32)));
                let x = Vec::from_iter(z.iter().map(|z| 1.0 + 0.1 * z));
                let error =
                    Vec::from_iter(expert.forward(&x).iter().zip(&z).map(|(y, z)| 1e-4 * (y - 10.0 * z)));
                expert.backward(&x, &error);
                let elapsed = Duration::from_millis(100);
                expert.step(StepTiming { elapsed, planned: None, rate_scale: 1.0, staleness: 0.0 });
                way.extend(mark.has_doubled(&expert).then(|| expert.checkpoint()));
            }
            way.push(expert.checkpoint());
            way
        };
        let (mut base, way) = (learn(3).pop().unwrap(), learn(80));
        assert!(spec.movement(PART, Some(&base), way.last().unwrap(), 85.0, 1.0).unwrap() > 1.0);
        for next in &way {
            let movement = spec.movement(PART, Some(&base), next, 85.0 / way.len() as f32, 1.0).unwrap();
            assert!(movement <= 0.9, "honest work is held back, at {movement} of the bound");
            base.clone_from(next);
        }
    }

    fn noise_for(spec: &ModelSpec, checkpoint: &[u8]) -> Checkpoint {
        let mut noisy = Checkpoint::decode(spec, PART, checkpoint).unwrap();
        let weights = noisy.weights.values();
        let size = 30.0 * root_mean_square(&weights);
        let noise = (0..weights.len()).map(|at| size.copysign((at as f32).powi(2).sin()));
        noisy.weights = Quantized::requantize(&Vec::from_iter(noise));
        noisy
    }

    #[test]
    fn noise_is_refused_however_long_its_owner_has_waited() {
        let spec = Arc::new(ModelSpec::tiny());
        let mut expert = TrainablePart::initial(&spec, PART);
        let (base, next) = (train(&mut expert, &spec, 0..40), train(&mut expert, &spec, 40..50));
        for elapsed_s in [20.0, 300.0, 86_400.0] {
            let movement =
                spec.movement(PART, Some(&base), &noise_for(&spec, &next).encode(), elapsed_s, 1.0);
            assert!(movement.unwrap() > 1.0);
        }
    }

    #[test]
    fn noise_is_refused_in_a_parts_first_seconds_whatever_age_it_claims() {
        let spec = Arc::new(ModelSpec::tiny());
        let young = train(&mut TrainablePart::initial(&spec, PART), &spec, 0..2);
        for (base, turnarounds) in
            [None, Some(&young[..])].into_iter().flat_map(|base| [10.0, 1e3, 1e9].map(|age| (base, age)))
        {
            let mut noise = noise_for(&spec, &young);
            noise.age.turnarounds = turnarounds;
            assert!(spec.movement(PART, base, &noise.encode(), 10.0, 1.0).unwrap() > 1.0, "at {turnarounds}");
        }
    }

    #[test]
    fn noise_is_refused_after_a_minute_of_training_that_could_not_be_saved() {
        let spec = Arc::new(ModelSpec::tiny());
        let base = train(&mut TrainablePart::initial(&spec, PART), &spec, 0..4);
        let mut noise = noise_for(&spec, &base);
        noise.age.turnarounds += 240.0;
        noise.age.seconds += 60.0;
        assert!(spec.movement(PART, Some(&base), &noise.encode(), 60.0, 1.0).unwrap() > 1.0, "noise passes");
    }

    #[test]
    fn noise_is_refused_in_every_part_with_the_most_that_an_owner_claims_at_once() {
        let spec = ModelSpec::tiny();
        let has_a_size = |&part: &PartId| root_mean_square(&spec.initial_weights(part).values()) > 0.0;
        for part in spec.shard_parts().chain([PART]).filter(has_a_size) {
            let mut noise = Checkpoint::initial(&spec, part);
            let weights = noise.weights.values();
            let size = 30.0 * root_mean_square(&weights);
            noise.weights = Quantized::requantize(&vec![size; weights.len()]);
            (noise.age.turnarounds, noise.age.seconds) = (900.0, 120.0);
            assert!(
                spec.movement(part, None, &noise.encode(), 120.0, 1.0).unwrap() > 1.0,
                "{}",
                spec.part_name(part)
            );
        }
    }

    #[test]
    fn noise_is_refused_in_the_heads_bias_after_its_first_steps() {
        let spec = ModelSpec::tiny();
        let is_bias = |&part: &PartId| matches!(spec.blocks(part)[0].weight, Weight::HeadBias);
        let part = spec.shard_parts().find(is_bias).unwrap();
        let moved_by = |size: f32| {
            let mut saved = Checkpoint::of(part, &vec![size; spec.shard_len(part)], 0.0);
            (saved.age.turnarounds, saved.age.seconds) = (2.0, 4.0);
            spec.movement(part, None, &saved.encode(), 4.0, 1.0).unwrap()
        };
        assert!(moved_by(0.9) <= 0.9 && moved_by(1.1) > 1.0);
    }

    /// Every gradient points the same way, which moves it as fast as anything can.
    #[test]
    fn the_heads_bias_is_saved_by_way_of_its_doublings_however_fast_it_grows() {
        let spec = Arc::new(ModelSpec::tiny());
        let part =
            spec.shard_parts().find(|&part| TrainablePart::initial(&spec, part).is_head_bias()).unwrap();
        let gradient = Vec::from_iter((0..spec.shard_len(part)).map(|at| 1e3 * (at as f32).powi(2).sin()));
        for (staleness, rate_scale) in [(0.0, 1.0), (4.0, 1.0), (0.0, 0.02), (0.0, 10.0)] {
            let mut bias = TrainablePart::initial(&spec, part);
            let (mut mark, mut base) = (SizeMark::of(&bias).unwrap(), bias.checkpoint());
            for _ in 0..60 {
                bias.add_gradient(&gradient, 100_000);
                bias.step(StepTiming {
                    elapsed: Duration::from_secs(1),
                    planned: None,
                    rate_scale,
                    staleness,
                });
                let movement =
                    spec.movement(part, Some(&base), &bias.checkpoint(), 60.0, rate_scale.max(1.0));
                assert!(movement.clone().unwrap() <= 0.9, "{movement:?} at {staleness} and {rate_scale}");
                if mark.has_doubled(&bias) {
                    base = bias.checkpoint();
                }
            }
        }
    }

    /// It begins at zero, so it has no size to go by. See `journal/bugs/noise-in-a-small-bias.md`.
    #[test]
    fn noise_of_30_times_its_size_is_refused_in_the_heads_bias_while_that_is_small() {
        let spec = ModelSpec::tiny();
        let is_bias = |&part: &PartId| matches!(spec.blocks(part)[0].weight, Weight::HeadBias);
        let part = spec.shard_parts().find(is_bias).unwrap();
        let save = |size: f32, turnarounds: f64| {
            let weights = (0..spec.shard_len(part)).map(|at| size.copysign((at as f32 + size).powi(2).sin()));
            let mut saved = Checkpoint::of(part, &Vec::from_iter(weights), 0.0);
            (saved.age.turnarounds, saved.age.seconds) = (turnarounds, 2.0 * turnarounds);
            saved.encode()
        };
        let movement = spec.movement(part, Some(&save(0.05, 1.0)), &save(1.5, 3.0), 4.0, 1.0).unwrap();
        assert!(movement > 1.0, "noise passes, at {movement} of the bound");
    }

    #[test]
    fn a_claim_of_two_minutes_lets_no_more_noise_into_a_small_bias() {
        let spec = ModelSpec::tiny();
        let is_bias = |&part: &PartId| matches!(spec.blocks(part)[0].weight, Weight::HeadBias);
        let part = spec.shard_parts().find(is_bias).unwrap();
        let mut saved = Checkpoint::of(part, &vec![1.1; spec.shard_len(part)], 0.0);
        (saved.age.turnarounds, saved.age.seconds) = (60.0, 120.0);
        assert!(spec.movement(part, None, &saved.encode(), 120.0, 1.0).unwrap() > 1.0, "noise passes");
    }

    /// A leader checks nobody's receipts for its own parts, so an heir may begin from any checkpoint that decodes.
    #[test]
    fn an_heir_can_save_whatever_ages_and_bias_it_was_left() {
        let (spec, ages) = (Arc::new(ModelSpec::tiny()), [0.0, 9.0, 1e15_f64.next_down()]);
        for case in 0..27 {
            let mut left = Checkpoint::initial(&spec, PART);
            left.age = Age { seconds: ages[case % 3], turnarounds: ages[case / 3 % 3], rows: ages[case / 9] };
            left.bias = [-8.0, 8.0][case % 2];
            let base = left.encode();
            let next = train(&mut TrainablePart::restore(&spec, PART, &base).unwrap(), &spec, 0..30);
            // What an owner may claim after a minute, and after an hour.
            let movement =
                |(elapsed_s, rate)| spec.movement(PART, Some(&base), &next, elapsed_s, rate).unwrap();
            let [soon, later] = [(60.0, 1.0), (3600.0, 1728.0)].map(movement);
            assert!(
                later <= 0.9 && (soon <= 0.9 || left.age.turnarounds > 9.0),
                "{:?}: {soon}, {later}",
                left.age
            );
        }
    }

    /// With few trainers nothing bounds one of them. See `journal/bugs/shard-owners.md`.
    #[test]
    fn a_trainer_that_swings_an_expert_cannot_make_its_owner_seem_to_lie() {
        let spec = Arc::new(ModelSpec::tiny());
        let mut expert = TrainablePart::initial(&spec, PART);
        let (saved, input) = (train(&mut expert, &spec, 0..100), rows(&spec, 999));
        let target = Vec::from_iter(expert.forward(&input).iter().map(|output| -2.0 * output));
        for _ in 0..20 {
            let error =
                Vec::from_iter(expert.forward(&input).iter().zip(&target).map(|(output, to)| output - to));
            expert.backward(&input, &error);
            let elapsed = Duration::from_secs(1);
            expert.step(StepTiming { elapsed, planned: None, rate_scale: 1.0, staleness: 2.0 });
        }
        let quantize = |rows: &[f32]| Quantized::new(rows, spec.expert_width, Bits::Eight);
        let answer = Served::Expert {
            input: quantize(&input),
            gradient: None,
            output: quantize(&expert.forward(&input)),
        };
        let is_excused = spec.disagreement(PART, &saved, &answer, true).unwrap() <= 0.5
            || spec.is_drift(PART, &saved, &answer, 20).unwrap();
        assert!(is_excused, "an honest owner is accused");
        assert_eq!(spec.is_drift(PART, &saved, &answer, 2), Some(false), "a liar is excused too");
    }

    #[test]
    fn the_steps_that_count_as_near_cannot_swing_an_expert() {
        let spec = Arc::new(ModelSpec::tiny());
        let mut expert = TrainablePart::initial(&spec, PART);
        let (mut saved, input) = (train(&mut expert, &spec, 0..36), rows(&spec, 999));
        let target = Vec::from_iter(expert.forward(&input).iter().map(|output| -2.0 * output));
        for _ in 0..20 {
            for _ in 0..EXPERT_STEPS_NEAR {
                let output = expert.forward(&input);
                expert.backward(&input, &Vec::from_iter(output.iter().zip(&target).map(|(y, to)| y - to)));
                let elapsed = Duration::from_secs(1);
                expert.step(StepTiming { elapsed, planned: None, rate_scale: 1.0, staleness: 2.0 });
            }
            let quantize = |rows: &[f32]| Quantized::new(rows, spec.expert_width, Bits::Eight);
            let answer = Served::Expert {
                input: quantize(&input),
                gradient: None,
                output: quantize(&expert.forward(&input)),
            };
            let disagreement = spec.disagreement(PART, &saved, &answer, true).unwrap();
            assert!(disagreement <= 0.5, "{disagreement}");
            saved = expert.checkpoint();
        }
    }

    #[test]
    fn an_owner_that_answers_only_its_first_rows_truly_is_found_false() {
        let spec = Arc::new(ModelSpec::tiny());
        let mut expert = TrainablePart::initial(&spec, PART);
        let (saved, input, width) = (train(&mut expert, &spec, 0..100), rows(&spec, 999), spec.expert_width);
        let quantize = |rows: &[f32]| Quantized::new(rows, width, Bits::Eight);
        // How many of 64 checks find it false, with noise of that size in those rows.
        let judge = |false_rows: std::ops::Range<usize>, ratio: f32| {
            let mut output = expert.forward(&input);
            let size = ratio * root_mean_square(&output);
            for (at, value) in output[false_rows.start * width..false_rows.end * width].iter_mut().enumerate()
            {
                *value = size.copysign((at as f32).powi(2).cos());
            }
            let answer =
                Served::Expert { input: quantize(&input), gradient: None, output: quantize(&output) };
            let checks = || (0..64).map(|draw| answer.trimmed(&spec, draw).unwrap());
            let is_false = |one: &Served| spec.disagreement(PART, &saved, one, true).unwrap() > 0.5;
            checks().filter(is_false).count()
        };
        assert_eq!(judge(0..0, 1.0), 0);
        assert_eq!([judge(8..64, 100.0), judge(40..41, 100.0)], [64; 2]);
        assert!(judge(8..64, 1.0) >= 48);
    }

    #[test]
    fn an_answer_agrees_with_a_recent_save_and_not_with_another_experts() {
        let spec = Arc::new(ModelSpec::tiny());
        let mut expert = TrainablePart::initial(&spec, PART);
        let (young, saved) = (train(&mut expert, &spec, 0..4), train(&mut expert, &spec, 4..100));
        train(&mut expert, &spec, 100..105);
        let quantize = |rows: &[f32]| Quantized::new(rows, spec.expert_width, Bits::Eight);
        let input = rows(&spec, 999);
        let disagreement = |saved: &[u8], owner: &TrainablePart| {
            let answer = Served::Expert {
                input: quantize(&input),
                gradient: None,
                output: quantize(&owner.forward(&input)),
            };
            spec.disagreement(PART, saved, &answer, true)
        };
        assert!(disagreement(&saved, &expert).unwrap() < 0.2);
        assert!(disagreement(&saved, &TrainablePart::initial(&spec, PartId(1))).unwrap() > 0.8);
        assert_eq!(disagreement(&young, &expert), None);

        let saved_output = TrainablePart::restore(&spec, PART, &young).unwrap().forward(&input);
        let [shrunk, loud] = [0.1, 10.0].map(|factor| {
            let output = quantize(&Vec::from_iter(saved_output.iter().map(|y| factor * y)));
            spec.disagreement(
                PART,
                &young,
                &Served::Expert { input: quantize(&input), gradient: None, output },
                false,
            )
        });
        assert!(shrunk.is_none() && loud.unwrap() > 0.5);
    }
}
