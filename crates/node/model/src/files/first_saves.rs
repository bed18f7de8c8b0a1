//! An export as the first saves of a new run, whose model may have a longer context or more experts.

#[cfg(test)]
mod tests;

use hivemesh_ids::{Fingerprint, PartId};

use super::growth::{Growth, GrowthError};
use super::nemotron_h::unfold::scale_columns;
use super::nemotron_h::with_state;
use super::reader::LastMatrix;
use super::{Export, FileError};
use crate::architecture::layout::Weight;
use crate::codecs::checkpoint::Checkpoint;
use crate::kernels::matrix::root_mean_square;
use crate::{ModelSpec, Sublayer};

/// How far the heads' `D` may differ, as a share of their size, and still be folded into the matrix after them. Only
/// the norm between the two then changes (journal/bugs/a-fine-tune-barred-cards.md).
const SKIP_SPREAD_MAX: f32 = 0.2;

pub struct FirstSaves {
    export: Export,
    spec: ModelSpec,
    growth: Option<Growth>,
    /// For each Mamba block whose unused state is left out, the factor on each head's output.
    head_gains: Vec<Vec<f32>>,
    last_matrix: LastMatrix,
}

impl FirstSaves {
    pub fn of(export: Export) -> Result<Self, FileError> {
        let head_gains = head_gains(&export)?.unwrap_or_default();
        let spec = if head_gains.is_empty() { export.spec().clone() } else { with_state(export.spec(), 0) };
        Ok(Self { export, spec, growth: None, head_gains, last_matrix: LastMatrix::default() })
    }

    pub fn export(&self) -> &Export {
        &self.export
    }

    /// The new run's. It must be validated.
    pub fn spec(&self) -> &ModelSpec {
        &self.spec
    }

    /// No weight depends on the context.
    pub fn set_context(&mut self, context: usize) {
        self.spec.context = context;
    }

    /// Call it at most once.
    pub fn grow(&mut self, grid: Vec<u16>) -> Result<(), GrowthError> {
        if grid != self.spec.grid {
            let (growth, grown) = Growth::new(&self.spec, grid)?;
            (self.growth, self.spec) = (Some(growth), grown);
        }
        Ok(())
    }

    /// The part's weights and bias, with no training behind them. Shards are quickest in their order.
    pub fn checkpoint(&mut self, part: PartId) -> Result<(Fingerprint, Vec<u8>), FileError> {
        let checkpoint = if self.spec.is_expert(part) { self.expert(part) } else { self.shard(part) }?;
        Ok((checkpoint.weights.fingerprint(), checkpoint.encode()))
    }

    fn expert(&self, part: PartId) -> Result<Checkpoint, FileError> {
        let (original, bias) = match &self.growth {
            Some(growth) => growth.expert(&self.spec, part, |original| self.export.bias(original))?,
            None => (part, self.export.bias(part)?),
        };
        Ok(Checkpoint::of(part, &self.export.weights(original)?, bias))
    }

    fn shard(&mut self, part: PartId) -> Result<Checkpoint, FileError> {
        let Self { export, spec, growth, head_gains, last_matrix } = self;
        // A state's rows come last in their matrices, so no shard of a model without one has them.
        let rows = last_matrix.rows(&spec.blocks(part)[0], |weight| {
            let mut values = export.matrix(weight)?;
            match (weight, growth) {
                (Weight::Gate(layer), Some(growth)) => values = growth.gate(spec, layer, &values),
                (Weight::MambaOutput(block), _) if !head_gains.is_empty() => {
                    let of_head = |&gain| vec![gain; spec.mamba().head_width];
                    scale_columns(&mut values, &Vec::from_iter(head_gains[block].iter().flat_map(of_head)));
                }
                _ => {}
            }
            Ok(values)
        })?;
        Ok(Checkpoint::of(part, rows, 0.0))
    }
}

/// Fine-tuning moves the `D` of a state that was only padding, and graphics cards can't train a model that has a state.
/// `None` if the model has no state, or needs it.
fn head_gains(export: &Export) -> Result<Option<Vec<Vec<f32>>>, FileError> {
    let Some(unfolder) = export.unfolder().filter(|_| export.spec().mamba().state > 0) else {
        return Ok(None);
    };
    let relative = |skips: Vec<f32>| {
        let size = root_mean_square(&skips);
        let gains = Vec::from_iter(skips.iter().map(|skip| skip / size));
        let spread = root_mean_square(&Vec::from_iter(gains.iter().map(|gain| gain.abs() - 1.0)));
        (spread <= SKIP_SPREAD_MAX).then_some(gains)
    };
    let of_sublayer = |sublayer| match sublayer {
        Sublayer::Mamba(block) => Some(unfolder.skips(block).map(|skips| skips.and_then(relative))),
        _ => None,
    };
    export.spec().sublayers().into_iter().filter_map(of_sublayer).collect()
}
