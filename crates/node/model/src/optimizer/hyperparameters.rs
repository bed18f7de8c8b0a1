//! The optimizer's hyperparameters. `journal/optimizer.md`, `journal/few-late-steps.md` and
//! `journal/the-recipe-at-width.md` have the runs that chose them.
//!
//! A *turnaround* is the gradients' delay: the time from serving weights until the gradient that was computed from
//! them arrives. That delay limits how far the weights may move, however many steps they take meanwhile. So learning
//! rates and EMA horizons are given per turnaround, and each step takes its share of one. The same numbers then suit
//! any links, and a synchronous run, in which a turnaround is one step.

use hivemesh_ids::PartId;
use serde::{Deserialize, Serialize};

use crate::ModelSpec;
use crate::architecture::layout::{Block, Weight};

/// The optimizer's settings, of which a run has one set for its whole life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Recipe {
    /// For `tiny`, bytes and the `hivemesh` architecture, where the other has not been tried.
    #[default]
    Bold,
    /// Takes shorter steps along the inputs' faint directions, where a gradient is mostly noise.
    Steady,
}

/// The numbers in which recipes differ.
#[derive(Clone, Copy)]
pub(crate) struct Tuning {
    /// The time constant of the EMAs of Adam's second moments and the preconditioner's covariance, in turnarounds.
    pub second_moment_horizon: f32,
    /// Adam's epsilon, relative to the mean row. Without it, a row of rounding errors would get a full step.
    pub relative_epsilon: f32,
    /// Added to every variance of a Muon matrix's inputs, so that directions which hold only noise don't get enormous steps.
    muon_damping: f32,
    /// Whether Adam's steps are whitened a second time, as Muon's are.
    pub whitens_after_adam: bool,
    embedding_rate: f32,
    query_rate: f32,
    value_rate: f32,
}

impl Recipe {
    pub fn is_bold(&self) -> bool {
        *self == Self::Bold
    }

    /// The most that [`Hyperparameters::decay`] may be. `steady` was tuned at a width of 256, and starts better with 0.6 at 1,024.
    fn first_decay(self, width: usize) -> f32 {
        match self {
            Self::Bold => 1.0,
            Self::Steady => (256.0 / width as f32).powf(0.375).min(1.0),
        }
    }

    fn tuning(self) -> Tuning {
        match self {
            Self::Bold => Tuning {
                second_moment_horizon: 5.0,
                relative_epsilon: 0.003,
                muon_damping: DAMPING_MIN,
                whitens_after_adam: true,
                embedding_rate: 0.03,
                query_rate: 0.08,
                value_rate: 0.04,
            },
            Self::Steady => Tuning {
                second_moment_horizon: 30.0,
                relative_epsilon: 0.1,
                muon_damping: 0.3,
                whitens_after_adam: false,
                embedding_rate: 0.05,
                query_rate: 0.06,
                value_rate: 0.03,
            },
        }
    }
}

impl Tuning {
    pub fn damping(&self, weight: Weight) -> f32 {
        if uses_adam(weight) { DAMPING_MIN } else { self.muon_damping }
    }
}

/// It bounds how much longer than its learning rate the preconditioner can make a step.
pub(crate) const DAMPING_MIN: f32 = 0.03;

/// The share of its size that a matrix loses in a turnaround at the full rate. It keeps a long run's weights,
/// and with them the gate's scores, from growing without end.
pub const WEIGHT_DECAY: f32 = 0.003;

/// The weight of the newest gradient in an update, beside the momentum (Nesterov momentum).
pub const NESTEROV_WEIGHT: f32 = 0.35;

/// For experts, one step in a turnaround learned more slowly. Twice these values were no faster.
const EXPERT_STEPS_PER_TURNAROUND: f32 = 2.0;
const SHARD_STEPS_PER_TURNAROUND: f32 = 4.0;
const SHARD_CRITICAL_BATCH_TOKENS: f32 = 4000.0;

/// What differs from part to part.
#[derive(Clone, Copy)]
pub struct Hyperparameters {
    pub steps_per_turnaround: f32,
    /// The critical batch size. With fewer rows than this in a turnaround, gradient noise limits learning more than
    /// delay does, and the learning rate is lowered.
    pub critical_batch_rows: f32,
    /// The factor on the learning rates of the embedding and the head. In a large vocabulary each token is rare, so
    /// its row gets few updates and can take larger ones.
    vocabulary_factor: f32,
    first_decay: f32,
    pub(crate) tuning: Tuning,
}

impl Hyperparameters {
    pub fn of(spec: &ModelSpec, part: PartId) -> Self {
        let (steps_per_turnaround, critical_batch_rows) = if spec.is_expert(part) {
            (EXPERT_STEPS_PER_TURNAROUND, spec.expert_hidden as f32)
        } else {
            (SHARD_STEPS_PER_TURNAROUND, SHARD_CRITICAL_BATCH_TOKENS)
        };
        let vocabulary_factor = (spec.vocab as f32 / 512.0).clamp(1.0, 8.0);
        Self {
            steps_per_turnaround,
            critical_batch_rows,
            vocabulary_factor,
            first_decay: spec.recipe.first_decay(spec.width),
            tuning: spec.recipe.tuning(),
        }
    }

    /// About how far each of a matrix's weights moves in a turnaround, at this age.
    pub fn learning_rate(&self, block: &Block, turnarounds: f32) -> f32 {
        // This makes a step change a matrix's output equally at any width.
        let unit = (block.columns as f32).sqrt().recip();
        // The head needs a high rate at first, and oscillates if it keeps it.
        let young = (1.0 + turnarounds / 4.0).recip();
        match block.weight {
            Weight::Embedding => self.tuning.embedding_rate * self.vocabulary_factor,
            Weight::Query(_) | Weight::Key(_) => self.tuning.query_rate * unit,
            Weight::Value(_) | Weight::Output(_) => self.tuning.value_rate * unit,
            Weight::MambaInput(_) | Weight::MambaOutput(_) => 0.02 * unit,
            Weight::MambaVectors(_) => 0.02,
            Weight::Gate(_) => 0.008 * unit,
            Weight::Down(_) | Weight::Up(_) => 0.012 * unit,
            Weight::ExpertInput | Weight::ExpertOutput => 0.07 * unit,
            // It has several turnarounds in each of a trainer's steps. Any faster, and its deltas can't keep up.
            Weight::Head => (0.04 * self.vocabulary_factor + 0.12 * young).min(0.16) * unit,
            Weight::HeadBias => (1.2 * young).max(0.05),
            // Adam's customary rate, a little raised for the delay's smaller steps; a guess.
            Weight::Dense => 0.003,
        }
    }

    /// The factor on all learning rates: inverse square root decay with the part's age, and linear decay with its
    /// `progress` through a run of known length, from 0 to 1.
    pub fn decay(&self, turnarounds: f32, progress: f32) -> f32 {
        // The rates were chosen on runs of 200 turnarounds; longer runs, and endless ones, need smaller.
        let settled = (1.0 + turnarounds / 200.0).sqrt().recip();
        settled.min(self.first_decay).max(0.05) * (1.0 - progress).max(0.05)
    }
}

/// The rows of these matrices are separate tokens or single numbers, which learn better by Adam than by Muon.
pub fn uses_adam(weight: Weight) -> bool {
    matches!(
        weight,
        Weight::Embedding | Weight::Head | Weight::HeadBias | Weight::MambaVectors(_) | Weight::Dense
    )
}

/// The time constant of the momentum, in turnarounds. It is short while the gradient turns quickly, and longer once
/// the gradient is mostly noise.
pub fn momentum_horizon(turnarounds: f32) -> f32 {
    1.5 * (1.0 + turnarounds / 10.0).sqrt().min(4.0)
}

#[test]
fn a_wide_model_starts_with_lower_rates_and_goes_on_with_a_narrow_ones() {
    let decay = |width, turnarounds| {
        let spec = ModelSpec { width, recipe: Recipe::Steady, ..ModelSpec::loom() };
        (100.0 * Hyperparameters::of(&spec, PartId(0)).decay(turnarounds, 0.0)).round()
    };
    assert_eq!([0.0, 200.0, 3000.0].map(|age| decay(256, age)), [100.0, 71.0, 25.0]);
    assert_eq!([0.0, 200.0, 3000.0].map(|age| decay(1024, age)), [59.0, 59.0, 25.0]);
}
