//! The settings of learning. `journal/optimizer.md` has the runs that chose them.
//!
//! What limits a step in a swarm is delay: a gradient arrives a whole *turnaround* after the weights
//! that it was computed from were served. So rates and memories are given per turnaround, and each
//! step takes its share. The same numbers then suit any links, and a synchronous run.

use crate::layout::{Block, Weight};

/// The memories of the momentum and of the second moments, in turnarounds. A mean of 0.25 is clearly worse; otherwise neither is delicate.
pub const MEAN_MEMORY: f32 = 1.5;
pub const SQUARE_MEMORY: f32 = 5.0;

/// The weight of the newest gradient beside the running mean (Nesterov momentum).
pub const NEWEST_SHARE: f32 = 0.35;

/// What differs between an expert and a shard of the trunk.
#[derive(Clone, Copy)]
pub struct Recipe {
    /// Stepping once for experts was slower; twice as often as here was no faster.
    pub steps_per_turnaround: f32,
    /// With fewer rows than this in a turnaround, noise and not delay is the limit, and steps shrink.
    pub plenty_of_rows: f32,
}

pub const EXPERT: Recipe = Recipe { steps_per_turnaround: 2.0, plenty_of_rows: 30.0 };
pub const SHARD: Recipe = Recipe { steps_per_turnaround: 4.0, plenty_of_rows: 4000.0 };

/// How far each of a matrix's weights may move in a turnaround.
pub fn rate(block: &Block, turnarounds: f32) -> f32 {
    // This makes a step change a matrix's output equally at any width.
    let unit = (block.columns as f32).sqrt().recip();
    match block.weight {
        Weight::Embedding => 0.02,
        Weight::Query(_) | Weight::Key(_) => 0.06 * unit,
        Weight::Value(_) | Weight::Output(_) => 0.03 * unit,
        Weight::Gate(_) => 0.005 * unit,
        Weight::Down(_) | Weight::Up(_) => 0.02 * unit,
        Weight::ExpertInput => 0.032 * unit,
        Weight::ExpertOutput => 0.055 * unit,
        Weight::Head => 0.05 * unit,
        // Fast at first, so that it and not the residual stream learns which tokens are common. After that
        // a fast bias only swings to and fro.
        Weight::HeadBias => (1.2 / (1.0 + turnarounds / 4.0)).max(0.05),
        // Adam's customary rate, a little raised for the delay's smaller steps; a guess.
        Weight::Dense => 0.003,
    }
}

/// The factor on all rates, for a part of this age that has done `progress` of its run, from 0 to 1.
pub fn schedule(turnarounds: f32, progress: f32) -> f32 {
    // The rates were chosen on runs of 200 turnarounds; longer runs, and endless ones, need smaller.
    let settled = (1.0 + turnarounds / 200.0).sqrt().recip();
    settled.max(0.05) * (1.0 - progress).max(0.05)
}
