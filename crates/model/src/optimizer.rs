//! Turns a part's gradients into steps.
//!
//! What limits a step here is delay: a gradient is a whole *turnaround* old when it arrives. So rates
//! and memories are all given per turnaround, and each step takes its share of them. The same
//! settings then suit any number of trainers, any links, and a synchronous run.

use std::time::Duration;

use faer::MatMut;

use crate::experiment::knob;
use crate::layout::{Block, Weight};
use crate::limits::RATE_SCALE_MAX;
use crate::matrix::view;
use crate::whitener::{Forgetting, Whitener};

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

/// How much training a part has had.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Age {
    pub seconds: f32,
    pub turnarounds: f32,
}

pub(crate) struct Optimizer {
    expert: bool,
    matrices: Vec<Matrix>,
    /// Steps in a turnaround, lately.
    staleness: f32,
    /// Turnarounds since this optimizer was made.
    seen: f32,
}

struct Matrix {
    block: Block,
    rate: f32,
    panel_columns: usize,
    panels: Vec<Whitener>,
}

impl Optimizer {
    pub fn new(blocks: Vec<Block>, steps_per_turnaround: f32) -> Self {
        let expert = blocks.len() == 2;
        let matrix = |block: Block| {
            let panel_columns = knob("block", 64.0) as usize;
            let panel =
                |start: usize| Whitener::new(block.rows.len(), panel_columns.min(block.columns - start));
            let panels: Vec<_> = (0..block.columns).step_by(panel_columns).map(panel).collect();
            let wide = if block.weight == Weight::Embedding {
                1.0
            } else {
                (panels.len() as f32).powf(-knob("wide", 0.5))
            };
            Matrix { rate: rate(&block) * wide, panel_columns, panels, block }
        };
        Self {
            expert,
            matrices: blocks.into_iter().map(matrix).collect(),
            staleness: steps_per_turnaround,
            seen: 0.0,
        }
    }

    /// Steps `weights`, and returns the share of a turnaround that the step stood for.
    pub fn step(
        &mut self,
        mut weights: &mut [f32],
        mut gradient: &[f32],
        pace: Pace,
        age: &mut Age,
        rows: f32,
    ) -> f32 {
        let expert = self.expert;
        let k = |name: &str, default: f32| {
            knob(&format!("{}_{name}", if expert { "ex" } else { "tr" }), knob(name, default))
        };
        self.staleness += 0.2 * (tamed(pace.staleness, 32.0) - self.staleness);
        let share = self.staleness.max(1.0).recip();
        self.seen += share;
        if age.turnarounds > 0.0 {
            age.seconds += pace.elapsed.as_secs_f32().min(60.0);
        }
        age.turnarounds += share;

        // Until a running mean has a past, it forgets faster, which makes it a plain mean.
        let forget = |memory: f32| (-share / memory).exp_m1() / (-self.seen / memory).exp_m1();
        let forgetting = Forgetting { mean: forget(k("t1", 1.0)), square: forget(k("t2", 5.0)) };
        let left = pace
            .planned
            .map_or(1.0, |planned| (1.0 - age.seconds / planned.as_secs_f32()).max(k("end", 0.05)));
        let settle = (1.0 + age.turnarounds / k("settle", 200.0)).powf(-0.5);
        let sparse = (1.0 + k("rows", if expert { 30.0 } else { 4000.0 }) * share / rows).powf(-0.5);
        let warm = (self.seen / k("warm", 1.0)).min(1.0);
        let scale =
            share * tamed(pace.rate_scale, RATE_SCALE_MAX) * left * settle * sparse * warm * k("lr", 1.0);

        crate::matrix::scale(weights, 1.0 - k("wd", 0.0) * scale);
        for Matrix { block, rate, panel_columns, panels } in &mut self.matrices {
            let (own_weights, own_gradient);
            (own_weights, weights) = weights.split_at_mut(block.len());
            (own_gradient, gradient) = gradient.split_at(block.len());
            let mut own_weights =
                MatMut::from_row_major_slice_mut(own_weights, block.rows.len(), block.columns);
            for (start, panel) in (0..).step_by(*panel_columns).zip(panels) {
                let columns = (*panel_columns).min(block.columns - start);
                let gradient = view(own_gradient, block.columns).subcols(start, columns);
                panel.step(
                    own_weights.as_mut().subcols_mut(start, columns),
                    gradient,
                    forgetting,
                    *rate * scale,
                );
            }
        }
        share
    }
}

/// How far each weight may move in a turnaround.
fn rate(block: &Block) -> f32 {
    let unit = (block.columns as f32).sqrt().recip();
    match block.weight {
        Weight::Embedding => 0.05 * knob("tok_lr", 1.0),
        Weight::Query(_) | Weight::Key(_) => 0.05 * unit * knob("qk_lr", 1.0),
        Weight::Value(_) | Weight::Output(_) => 0.03 * unit * knob("vo_lr", 1.0),
        Weight::Down(_) | Weight::Up(_) => 0.1 * unit * knob("proj_lr", 1.0),
        Weight::Gate(_) => 0.025 * unit * knob("gate_lr", 1.0),
        Weight::Head => 0.4 * unit * knob("head_lr", 1.0),
        Weight::HeadBias => 0.8 * knob("bias_lr", 1.0),
        Weight::Dense => 0.003,
        Weight::ExpertInput => 0.1 * unit * knob("e1_lr", 1.0),
        Weight::ExpertOutput => 0.14 * unit * knob("e2_lr", 1.0),
    }
}

fn tamed(value: f32, most: f32) -> f32 {
    if value.is_nan() { 0.0 } else { value.clamp(0.0, most) }
}
