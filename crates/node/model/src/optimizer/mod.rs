//! The optimizer: Muon for hidden matrices and row-wise Adam for the embedding and the head, each between two
//! applications of a preconditioner. It has Nesterov momentum, decoupled weight decay and 32-bit master weights.
//!
//! Learning rates and EMA horizons are given per *turnaround*, which `hyperparameters.rs` defines.

pub mod hyperparameters;
pub mod muon;
pub mod preconditioner;
pub mod sensitivity;
pub mod trainable;

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::architecture::layout::{Block, Weight};
use crate::kernels::matrix::{add_scaled, blend, dot, flush_denormal, root_mean_square, scale, update_ema};
use crate::kernels::simd::with_simd;
use crate::optimizer::hyperparameters::{Hyperparameters, NESTEROV_WEIGHT, Tuning, WEIGHT_DECAY};
use crate::optimizer::muon::orthogonalize;
use crate::optimizer::preconditioner::Preconditioner;
use crate::optimizer::sensitivity::Sensitivity;

/// The organiser's factor on the learning rates is held under this. Two already hurts.
const RATE_SCALE_MAX: f32 = 100.0;

/// A wait between steps counts toward a part's age for at most this many usual waits, so that pausing a run doesn't
/// use up its learning-rate schedule.
const PAUSE_RATIO: u32 = 4;
/// The usual wait is taken to be at least this.
const USUAL_WAIT_MIN: Duration = Duration::from_secs(15);

/// A checkpoint with any measure of its age at this or above is damaged.
const AGE_MAX: f64 = 1e15;

/// What a part's owner knows about the timing of a step.
#[derive(Clone, Copy, Debug)]
pub struct StepTiming {
    /// Since the part's last step.
    pub elapsed: Duration,
    /// The length of the run, if it has one. Steps shrink toward its end.
    pub planned: Option<Duration>,
    /// The organiser's factor on every learning rate; normally 1.
    pub rate_scale: f32,
    /// The mean number of steps that the part took between serving these gradients' callers and now.
    pub staleness: f32,
}

/// How much training a part has had, which drives its learning-rate schedule. It is saved with the part, so no clock
/// need be shared.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Age {
    pub seconds: f64,
    /// The rows that it has learned from. The experts' rows add up to the swarm's count of tokens.
    pub rows: f64,
    pub turnarounds: f64,
}

impl Age {
    pub fn is_sane(&self) -> bool {
        [self.seconds, self.turnarounds, self.rows].iter().all(|age| (0.0..AGE_MAX).contains(age))
    }

    /// An age is an earlier owner's word, and may be at the limit. The part's checkpoints must stay sane all the same.
    fn keep_sane(&mut self) {
        for age in [&mut self.seconds, &mut self.turnarounds, &mut self.rows] {
            *age = age.min(AGE_MAX.next_down());
        }
    }
}

/// The optimizer's state is not saved. After a restore it warms up again within a few turnarounds.
pub(crate) struct Optimizer {
    hyper: Hyperparameters,
    /// The weights at full precision, so that small steps add up.
    master: Vec<f32>,
    /// An EMA of how far they move in a turnaround. Only a large shard has one.
    velocity: Option<Vec<f32>>,
    matrices: Vec<MatrixState>,
    /// An EMA of the gradients' staleness, which is the number of steps in a turnaround.
    staleness: f32,
    /// Turnarounds since this optimizer was made.
    own_turnarounds: f32,
    /// The longest of the recent waits between steps.
    usual_wait: Duration,
}

impl Optimizer {
    pub fn new(hyper: Hyperparameters, blocks: Vec<Block>, weights: &[f32]) -> Self {
        Self {
            hyper,
            master: weights.to_vec(),
            velocity: None,
            matrices: blocks.into_iter().map(|block| MatrixState::new(block, &hyper.tuning)).collect(),
            staleness: hyper.steps_per_turnaround,
            own_turnarounds: 0.0,
            usual_wait: USUAL_WAIT_MIN,
        }
    }

    /// The newest weights.
    pub fn master(&self) -> &[f32] {
        &self.master
    }

    /// From now on, [`Self::ahead`] can tell where the master weights are going.
    pub fn track_velocity(&mut self) {
        self.velocity.get_or_insert_with(|| vec![0.0; self.master.len()]);
    }

    /// The master weights as they will be after so many more `turnarounds` at their present velocity.
    pub fn ahead(&self, turnarounds: f32) -> Cow<'_, [f32]> {
        let mut ahead = Cow::Borrowed(self.master());
        if let Some(velocity) = &self.velocity {
            add_scaled(ahead.to_mut(), turnarounds, velocity);
        }
        ahead
    }

    /// That of a shard, which is one matrix.
    pub fn sensitivity(&self) -> Sensitivity<'_> {
        let MatrixState { block, preconditioner, second_moments, .. } = &self.matrices[0];
        Sensitivity::new(preconditioner, block.rows.len(), second_moments.as_deref())
    }

    /// `gradient` is a sum over `rows`.
    pub fn step(&mut self, mut gradient: Vec<f32>, rows: f32, timing: StepTiming, age: &mut Age) {
        self.staleness += 0.2 * (clamp_or_zero(timing.staleness, 32.0) - self.staleness);
        // The share of a turnaround that this step stands for.
        let step_share = self.staleness.max(1.0).recip();
        self.own_turnarounds += step_share;
        // The wait for the first gradient is not training.
        if age.turnarounds > 0.0 {
            let trained = timing.elapsed.min(self.usual_wait * PAUSE_RATIO);
            self.usual_wait = self.usual_wait.mul_f32(0.9).max(trained).max(USUAL_WAIT_MIN);
            age.seconds += trained.as_secs_f64();
        }
        age.turnarounds += f64::from(step_share);
        age.rows += f64::from(rows);
        age.keep_sane();
        let turnarounds = age.turnarounds as f32;

        let progress = timing.planned.map_or(0.0, |planned| age.seconds / planned.as_secs_f64()) as f32;
        let warm_up = self.own_turnarounds.min(1.0);
        // Below the critical batch size, the learning rate falls with the square root of the batch.
        let noise_factor = (1.0 + self.hyper.critical_batch_rows * step_share / rows).sqrt().recip();
        let decay = self.hyper.decay(turnarounds, progress);
        let lr_factor =
            step_share * warm_up * noise_factor * decay * clamp_or_zero(timing.rate_scale, RATE_SCALE_MAX);
        // The denominator is Adam's bias correction: a young EMA is a plain mean of what it has seen.
        let ema_rate =
            |horizon: f32| (-step_share / horizon).exp_m1() / (-self.own_turnarounds / horizon).exp_m1();
        let ema_rates = EmaRates {
            momentum: ema_rate(hyperparameters::momentum_horizon(turnarounds)),
            second_moment: ema_rate(self.hyper.tuning.second_moment_horizon),
        };

        let mut start = 0;
        for matrix in &mut self.matrices {
            let range = start..start + matrix.block.len();
            let learning_rate = lr_factor * self.hyper.learning_rate(&matrix.block, turnarounds);
            // Adam's steps don't add up to zero, so the head's bias would sink for ever, and its 8 bits grow coarse.
            let decays = matrix.block.columns > 1 || matches!(matrix.block.weight, Weight::HeadBias);
            let kept = if decays { 1.0 - lr_factor * WEIGHT_DECAY } else { 1.0 };
            let (direction, factor) =
                matrix.direction(&mut gradient[range.clone()], rows, ema_rates, &self.hyper.tuning);
            blend(&mut self.master[range.clone()], kept, -learning_rate * factor, &direction);
            if let Some(velocity) = &mut self.velocity {
                let (velocity, rate) = (&mut velocity[range.clone()], -(-step_share).exp_m1());
                blend(velocity, 1.0 - rate, -rate * learning_rate * factor / step_share, &direction);
            }
            start = range.end;
        }
    }
}

/// `1 - β` of the first and the second moment, for one step.
#[derive(Clone, Copy)]
struct EmaRates {
    momentum: f32,
    second_moment: f32,
}

struct MatrixState {
    block: Block,
    momentum: Vec<f32>,
    preconditioner: Preconditioner,
    /// Adam's second moment, one for each row, if the matrix is not stepped by Muon.
    second_moments: Option<Vec<f32>>,
}

impl MatrixState {
    fn new(block: Block, tuning: &Tuning) -> Self {
        Self {
            momentum: vec![0.0; block.len()],
            preconditioner: Preconditioner::of(&block, tuning.damping(block.weight)),
            second_moments: hyperparameters::uses_adam(block.weight).then(|| vec![0.0; block.rows.len()]),
            block,
        }
    }

    /// Preconditions the momentum, normalizes it by Muon or Adam, and preconditions it again. That is steepest
    /// descent in the whitened inputs, so the learning rate bounds the change in the matrix's output.
    /// Also returns a factor that the direction still lacks. It works in the memory of the `gradient`, a sum over `rows`.
    fn direction<'a>(
        &mut self,
        gradient: &'a mut [f32],
        rows: f32,
        ema_rates: EmaRates,
        tuning: &Tuning,
    ) -> (Cow<'a, [f32]>, f32) {
        self.preconditioner.update(gradient, ema_rates.second_moment);
        let for_adam = self.second_moments.as_mut().map(|second_moments| (second_moments, gradient.to_vec()));
        let (update, per_row) = (gradient, rows.recip());
        with_simd(
            #[inline(always)]
            || {
                for (momentum, update) in self.momentum.iter_mut().zip(&mut *update) {
                    let mean = per_row * *update;
                    *momentum = flush_denormal(*momentum + ema_rates.momentum * (mean - *momentum));
                    *update = flush_denormal(*momentum + NESTEROV_WEIGHT * (mean - *momentum));
                }
            },
        );
        let whitening = self.preconditioner.apply(update);
        let Some((second_moments, mut gradient)) = for_adam else {
            let (update, factor) =
                orthogonalize(update, self.block.columns, |rows| self.preconditioner.apply(rows));
            return (update.into(), factor);
        };
        _ = self.preconditioner.apply(&mut gradient);
        scale(&mut gradient, whitening * per_row);
        scale(update, whitening);
        row_wise_adam(update, second_moments, &gradient, ema_rates.second_moment, tuning);
        let factor = if tuning.whitens_after_adam { self.preconditioner.apply(update) } else { 1.0 };
        (Cow::Borrowed(update), factor)
    }
}

/// Divides each row of `update` by the root of its second moment, and clips it to a root mean square of 1.
fn row_wise_adam(
    update: &mut [f32],
    second_moments: &mut [f32],
    gradient: &[f32],
    ema_rate: f32,
    tuning: &Tuning,
) {
    let columns = gradient.len() / second_moments.len();
    update_ema(
        second_moments,
        ema_rate,
        &Vec::from_iter(gradient.chunks(columns).map(|row| dot(row, row) / columns as f32)),
    );
    let epsilon = tuning.relative_epsilon
        * (second_moments.iter().sum::<f32>() / second_moments.len() as f32).sqrt()
        + 1e-15;
    for (row, second_moment) in update.chunks_mut(columns).zip(second_moments) {
        scale(row, (second_moment.sqrt() + epsilon).max(root_mean_square(row)).recip());
    }
}

fn clamp_or_zero(value: f32, most: f32) -> f32 {
    if value.is_nan() { 0.0 } else { value.clamp(0.0, most) }
}

#[test]
fn weights_that_move_steadily_arrive_where_they_were_expected() {
    let spec = crate::ModelSpec::tiny();
    let part = spec.shard_parts().next().unwrap();
    let gradient = Vec::from_iter((0..spec.shard_len(part)).map(|at| (at as f32).powi(2).sin()));
    let mut optimizer = Optimizer::new(Hyperparameters::of(&spec, part), spec.blocks(part), &gradient);
    optimizer.track_velocity();
    let timing = StepTiming { elapsed: Duration::ZERO, planned: None, rate_scale: 0.1, staleness: 4.0 };
    let mut age = Age::default();
    let mut after = |turnarounds: usize| {
        (0..4 * turnarounds).for_each(|_| optimizer.step(gradient.clone(), 1e6, timing, &mut age));
        [0.0, 4.0].map(|lead| optimizer.ahead(lead).into_owned())
    };
    let ([mut then, mut expected], [now, _]) = (after(30), after(4));
    [&mut then, &mut expected].into_iter().for_each(|weights| add_scaled(weights, -1.0, &now));
    assert!(root_mean_square(&expected) < 0.1 * root_mean_square(&then));
}

/// A second whitening would lengthen the steps along faint directions.
#[test]
fn the_steady_recipe_moves_no_row_of_the_head_further_than_its_learning_rate() {
    use crate::{ModelSpec, Recipe};
    let [bold, steady] = [Recipe::Bold, Recipe::Steady].map(|recipe| {
        let spec = ModelSpec { recipe, ..ModelSpec::tiny() };
        let part = spec.shard_parts().find(|&part| spec.blocks(part)[0].weight == Weight::Head).unwrap();
        let (hyper, block) = (Hyperparameters::of(&spec, part), &spec.blocks(part)[0]);
        let mut optimizer = Optimizer::new(hyper, spec.blocks(part), &vec![0.0; block.len()]);
        let timing = StepTiming { elapsed: Duration::ZERO, planned: None, rate_scale: 1.0, staleness: 1.0 };
        let (mut age, mut moved) = (Age::default(), Vec::new());
        for step in 0..20 {
            let noise = |at: usize| ((at + 31 * step) as f32).powi(2).sin();
            moved = optimizer.master().to_vec();
            optimizer.step(
                Vec::from_iter((0..block.len()).map(|at| 1.0 + 0.2 * noise(at))),
                1e6,
                timing,
                &mut age,
            );
            add_scaled(&mut moved, -1.0, optimizer.master());
        }
        moved.chunks(block.columns).map(root_mean_square).fold(0.0, f32::max)
            / hyper.learning_rate(block, age.turnarounds as f32)
    });
    assert!(steady <= 1.0 && bold > 1.5, "{bold} {steady}");
}
