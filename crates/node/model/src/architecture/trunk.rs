//! A trainer's copy of everything that is not an expert.

use std::sync::Arc;

use hivemesh_ids::PartId;

use crate::architecture::layout::{Block, Weight};
use crate::kernels::device::StoredMatrix;
use crate::{Bits, DequantizeError, FOLDED_BIAS_GAIN, ModelSpec, Quantized};

/// The trunk's shards, as their owners serve them. A clone costs next to nothing, and steps that overlap share
/// all the shards that haven't changed.
#[derive(Clone)]
pub struct Trunk {
    pub(crate) spec: Arc<ModelSpec>,
    pub(crate) blocks: Arc<[Block]>,
    shards: Vec<Arc<Quantized>>,
    head_bias_gate: Option<Arc<Quantized>>,
}

impl Trunk {
    /// The weights that the shards' owners start from.
    pub fn initial(spec: &ModelSpec) -> Self {
        Self::of_shards(spec, spec.shard_parts().map(|part| Arc::new(spec.initial_weights(part))).collect())
    }

    /// The shards must be in order, and have been checked.
    pub(crate) fn of_shards(spec: &ModelSpec, shards: Vec<Arc<Quantized>>) -> Self {
        let mean = || {
            Quantized::new(&vec![FOLDED_BIAS_GAIN / spec.width as f32; spec.width], spec.width, Bits::Full)
        };
        Self {
            spec: Arc::new(spec.clone()),
            blocks: spec.shard_blocks().collect(),
            shards,
            head_bias_gate: spec.nemotron_h().map(|_| Arc::new(mean())),
        }
    }

    /// Panics unless `part` is a shard.
    pub fn shard(&self, part: PartId) -> &Arc<Quantized> {
        &self.shards[(part.0 - self.spec.experts()) as usize]
    }

    /// Takes in a shard's weights. After an error the trunk is as it was.
    pub fn load_shard(&mut self, part: PartId, weights: Arc<Quantized>) -> Result<(), DequantizeError> {
        let index = part.0.checked_sub(self.spec.experts()).map(|index| index as usize);
        let index = index
            .filter(|&index| index < self.shards.len())
            .ok_or(DequantizeError::Misshapen { width: 0 })?;
        weights.check_row(self.blocks[index].len())?;
        self.shards[index] = weights;
        Ok(())
    }

    /// The constant row whose product with the head's input multiplies the head's bias. See [`FOLDED_BIAS_GAIN`].
    pub(crate) fn head_bias_gate(&self) -> Option<StoredMatrix<'_>> {
        Some(StoredMatrix {
            shape: [1, self.spec.width],
            shards: std::slice::from_ref(self.head_bias_gate.as_ref()?),
        })
    }

    /// It has no shards if this model has no matrix of that name.
    pub(crate) fn matrix(&self, weight: Weight) -> StoredMatrix<'_> {
        let first = self.blocks.iter().take_while(|block| block.weight != weight).count();
        let count = self.blocks[first..].iter().take_while(|block| block.weight == weight).count();
        StoredMatrix { shape: weight.shape(&self.spec), shards: &self.shards[first..][..count] }
    }
}
