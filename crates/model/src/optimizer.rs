//! Turns a part's gradients into steps, as `recipe.rs` prescribes.

use std::time::Duration;

use faer::MatMut;
use serde::{Deserialize, Serialize};

use crate::layout::Block;
use crate::limits::RATE_SCALE_MAX;
use crate::matrix::view;
use crate::recipe::{self, MEAN_MEMORY, PANEL_COLUMNS, Recipe, SQUARE_MEMORY};
use crate::whitener::{Forgetting, Whitener};

/// A wait between steps of this many times the usual one is a pause of the run, and ages a part no more than that.
const PAUSE_RATIO: u32 = 4;
/// The usual wait is taken to be at least this.
const USUAL_WAIT_MIN: Duration = Duration::from_secs(15);

/// What a part's owner knows about the timing of a step.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Since the part's last step.
    pub elapsed: Duration,
    /// The length of the run, if it has one. Steps shrink toward its end.
    pub planned: Option<Duration>,
    /// The organiser's factor on every learning rate; normally 1.
    pub rate_scale: f32,
    /// The mean number of steps that the part took between serving these gradients' callers and now.
    pub staleness: f32,
}

/// How much training a part has had. It is saved with the part, so no clock need be shared.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Age {
    pub seconds: f64,
    turnarounds: f64,
}

impl Age {
    pub fn is_sane(&self) -> bool {
        [self.seconds, self.turnarounds].iter().all(|age| (0.0..1e15).contains(age))
    }
}

/// Nothing here is saved: after a restore, it all builds up again within a few turnarounds.
pub(crate) struct Optimizer {
    recipe: Recipe,
    /// The weights at full precision, so that small steps add up.
    master: Vec<f32>,
    matrices: Vec<Matrix>,
    /// Steps in a turnaround, lately.
    staleness: f32,
    /// Turnarounds since this optimizer was made.
    seen: f32,
    /// The longest of the recent waits between steps.
    usual_wait: Duration,
}

impl Optimizer {
    pub fn new(recipe: Recipe, blocks: Vec<Block>, weights: &[f32]) -> Self {
        Self {
            recipe,
            master: weights.to_vec(),
            matrices: blocks.into_iter().map(Matrix::new).collect(),
            staleness: recipe.steps_per_turnaround,
            seen: 0.0,
            usual_wait: USUAL_WAIT_MIN,
        }
    }

    /// The newest weights.
    pub fn master(&self) -> &[f32] {
        &self.master
    }

    /// `gradient` is a mean over `rows`.
    pub fn step(&mut self, gradient: &[f32], rows: f32, pace: Pace, age: &mut Age) {
        self.staleness += 0.2 * (tamed(pace.staleness, 32.0) - self.staleness);
        let share = self.staleness.max(1.0).recip();
        self.seen += share;
        // The wait for the first gradient is not training.
        if age.turnarounds > 0.0 {
            let trained = pace.elapsed.min(self.usual_wait * PAUSE_RATIO);
            self.usual_wait = self.usual_wait.mul_f32(0.9).max(trained).max(USUAL_WAIT_MIN);
            age.seconds += trained.as_secs_f64();
        }
        age.turnarounds += f64::from(share);

        let progress = pace.planned.map_or(0.0, |planned| age.seconds / planned.as_secs_f64()) as f32;
        let warm_up = self.seen.min(1.0);
        let signal = (1.0 + self.recipe.plenty_of_rows * share / rows).sqrt().recip();
        let schedule = recipe::schedule(age.turnarounds as f32, progress);
        let scale = share * warm_up * signal * schedule * tamed(pace.rate_scale, RATE_SCALE_MAX);
        // Until a running mean has a past, it forgets faster, which makes it a plain mean.
        let forget = |memory: f32| (-share / memory).exp_m1() / (-self.seen / memory).exp_m1();
        let forgetting = Forgetting { mean: forget(MEAN_MEMORY), square: forget(SQUARE_MEMORY) };

        let mut start = 0;
        for matrix in &mut self.matrices {
            let own = start..start + matrix.block.len();
            matrix.step(&mut self.master[own.clone()], &gradient[own.clone()], forgetting, scale);
            start = own.end;
        }
    }
}

struct Matrix {
    block: Block,
    panels: Vec<Whitener>,
}

impl Matrix {
    fn new(block: Block) -> Self {
        let panel = |start: usize| Whitener::new(block.rows.len(), PANEL_COLUMNS.min(block.columns - start));
        Self { panels: (0..block.columns).step_by(PANEL_COLUMNS).map(panel).collect(), block }
    }

    fn step(&mut self, weights: &mut [f32], gradient: &[f32], forgetting: Forgetting, scale: f32) {
        let (gradient, rate) = (view(gradient, self.block.columns), scale * recipe::rate(&self.block));
        let mut weights = MatMut::from_row_major_slice_mut(weights, gradient.nrows(), gradient.ncols());
        for (start, panel) in (0..).step_by(PANEL_COLUMNS).zip(&mut self.panels) {
            let columns = panel.columns();
            panel.step(
                weights.as_mut().subcols_mut(start, columns),
                gradient.subcols(start, columns),
                forgetting,
                rate,
            );
        }
    }
}

fn tamed(value: f32, most: f32) -> f32 {
    if value.is_nan() { 0.0 } else { value.clamp(0.0, most) }
}
