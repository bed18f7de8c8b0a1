//! A model on a larger grid, which begins by computing what the smaller one did. `journal/growing-a-run.md` has the options.
//!
//! Each axis repeats its indices, and an expert is a copy of the one at its old indices. Plain copies would have equal
//! scores, so a token's eight experts would be four twice, which would learn alike for ever. Two things prevent that:
//!
//! - Each repetition of an axis adds one random direction to all of its rows of the gate. That changes no order within
//!   the repetition, so a token that favours it finds all of its experts there, each once.
//! - Copies begin with a low routing bias, so at first the gate chooses as before. Load balancing then raises their
//!   biases, and they get first the tokens that favour them most.

use hivemesh_ids::PartId;
use rand::Rng;
use rand_distr::StandardNormal;

use crate::architecture::balance::BIAS_MAX;
use crate::{ModelSpec, SpecError, bounded_bias};

/// The standard deviation of the score that a repetition adds. With less, a token takes an expert and its copy
/// together. With more, the gate's choice of experts is drowned.
const SPREAD: f32 = 0.5;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum GrowthError {
    #[error(
        "the export's grid is {0:?}, and a grid only grows: keep each of its sides or lengthen it, and put any new ones last"
    )]
    Smaller(Vec<u16>),
    #[error(
        "the first axis is divided among the layers, and one would lose experts; make it a multiple of {0}"
    )]
    LayerShrinks(usize),
    #[error(transparent)]
    Spec(#[from] SpecError),
}

pub(super) struct Growth {
    /// With a side of 1 for each new axis.
    old: ModelSpec,
    old_axes: usize,
    skew: Vec<f32>,
}

impl Growth {
    /// Also returns the larger model's spec.
    pub(super) fn new(spec: &ModelSpec, grid: Vec<u16>) -> Result<(Self, ModelSpec), GrowthError> {
        if grid.len() < spec.grid.len() || spec.grid.iter().zip(&grid).any(|(old, new)| new < old) {
            return Err(GrowthError::Smaller(spec.grid.clone()));
        }
        let (mut old, layers) = (spec.clone(), 0..spec.expert_layers());
        old.grid.resize(grid.len(), 1);
        // A token never had more than its layer's experts. A skew goes by the grid, so it becomes part of the biases.
        let top_k =
            layers.clone().map(|layer| spec.experts_in(layer).len()).fold(1, usize::max).min(spec.top_k);
        let mut grown = ModelSpec { grid, top_k, skew: None, ..spec.clone() };
        grown.validate()?;
        if layers.clone().any(|layer| grown.sides(layer).next() < spec.sides(layer).next()) {
            return Err(GrowthError::LayerShrinks(layers.len()));
        }
        // More members share the trunk in smaller shards, unless the organiser chose their size.
        let unpinned = |spec: &ModelSpec| ModelSpec {
            shard_params: None,
            vocabulary_shard_params: None,
            ..spec.clone()
        };
        if unpinned(spec).shard_sizes() == spec.shard_sizes() {
            grown = unpinned(&grown).pinned();
        }
        let (old_axes, skew) = (spec.grid.len(), spec.skew_biases());
        Ok((Self { old, old_axes, skew }, grown))
    }

    /// The expert of the smaller model whose weights this one begins with, and its own bias.
    pub(super) fn expert<E>(
        &self,
        grown: &ModelSpec,
        expert: PartId,
        bias_of: impl FnOnce(PartId) -> Result<f32, E>,
    ) -> Result<(PartId, f32), E> {
        let layer = grown.layer_of(expert);
        let (mut within_layer, mut is_copy, mut axis_start) = (0, false, 0);
        let sides = grown.sides(layer).zip(self.old.sides(layer));
        for (column, (side, old_side)) in grown.score_columns(expert).into_iter().zip(sides) {
            let index = column - axis_start;
            within_layer = within_layer * old_side + index % old_side;
            is_copy |= index >= old_side;
            axis_start += side;
        }
        let original = self.old.experts_in(layer).start + within_layer as u32;
        let bias = bias_of(PartId(original))? + self.skew[original as usize];
        Ok((PartId(original), bounded_bias(if is_copy { bias - BIAS_MAX } else { bias })))
    }

    /// A layer's gate, from the smaller model's.
    pub(super) fn gate(&self, grown: &ModelSpec, layer: usize, old_gate: &[f32]) -> Vec<f32> {
        let width = grown.width;
        // A second growth must not draw the first one's directions.
        let mut rng = grown.rng("growth", u64::from(grown.experts()) << 8 | layer as u64);
        let mut draw = || {
            let values = Vec::from_iter((0..width).map(|_| rng.sample::<f32, _>(StandardNormal)));
            // The mean of the gate's input is nearly a constant, which would only stand in for a bias.
            let mean = values.iter().sum::<f32>() / width as f32;
            Vec::from_iter(values.iter().map(|value| (value - mean) * SPREAD / (width as f32).sqrt()))
        };
        let (mut gate, mut rest, zeros) = (Vec::new(), old_gate, vec![0.0; width]);
        for (axis, (side, old_side)) in grown.sides(layer).zip(self.old.sides(layer)).enumerate() {
            let old_rows;
            (old_rows, rest) =
                if axis < self.old_axes { rest.split_at(old_side * width) } else { (&zeros[..], rest) };
            gate.extend(old_rows);
            for first in (old_side..side).step_by(old_side) {
                let direction = draw();
                for row in old_rows.chunks(width).take(side - first) {
                    gate.extend(row.iter().zip(&direction).map(|(old, added)| old + added));
                }
            }
        }
        gate
    }
}
