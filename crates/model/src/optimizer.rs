//! Turns a part's gradients into steps, as `recipe.rs` prescribes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::layout::Block;
use crate::limits::RATE_SCALE_MAX;
use crate::matrix::{add_scaled, blend};
use crate::muon::orthogonalize;
use crate::recipe::{self, MEAN_MEMORY, NEWEST_SHARE, Recipe, SQUARE_MEMORY};
use crate::whitener::Whitener;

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
            let rate = scale * recipe::rate(&matrix.block, age.turnarounds as f32);
            matrix.step(&mut self.master[own.clone()], &gradient[own.clone()], forgetting, rate);
            start = own.end;
        }
    }
}

/// How far each running mean moves toward the newest gradient, from 0 to 1.
#[derive(Clone, Copy)]
struct Forgetting {
    mean: f32,
    square: f32,
}

struct Matrix {
    block: Block,
    momentum: Vec<f32>,
    method: Method,
}

enum Method {
    /// For a single column, with the running mean of each entry's square.
    Adam(Vec<f32>),
    Muon(Whitener),
}

impl Matrix {
    fn new(block: Block) -> Self {
        let method = match block.columns {
            1 => Method::Adam(vec![0.0; block.len()]),
            columns => Method::Muon(Whitener::new(columns)),
        };
        Self { momentum: vec![0.0; block.len()], method, block }
    }

    fn step(&mut self, weights: &mut [f32], gradient: &[f32], forgetting: Forgetting, rate: f32) {
        blend(&mut self.momentum, forgetting.mean, gradient);
        let mut update = self.momentum.clone();
        blend(&mut update, NEWEST_SHARE, gradient);
        match &mut self.method {
            Method::Adam(squares) => adam(&mut update, squares, gradient, forgetting.square),
            Method::Muon(whitener) => {
                whitener.update(gradient, forgetting.square);
                whitener.whiten(&mut update);
                orthogonalize(&mut update, self.block.columns);
                whitener.whiten(&mut update);
            }
        }
        add_scaled(weights, -rate, &update);
    }
}

/// Divides each entry of `update` by the usual size of its gradient.
fn adam(update: &mut [f32], squares: &mut [f32], gradient: &[f32], share: f32) {
    // Without a floor, an entry that holds only rounding errors would get a full step.
    const FLOOR_OF_MEAN: f32 = 0.003;
    blend(squares, share, &Vec::from_iter(gradient.iter().map(|entry| entry * entry)));
    let floor = FLOOR_OF_MEAN * (squares.iter().sum::<f32>() / squares.len() as f32).sqrt() + 1e-15;
    for (update, square) in update.iter_mut().zip(squares) {
        *update = (*update / (square.sqrt() + floor)).clamp(-1.0, 1.0);
    }
}

fn tamed(value: f32, most: f32) -> f32 {
    if value.is_nan() { 0.0 } else { value.clamp(0.0, most) }
}
