//! A trainer's copy of everything that is not an expert.

use std::sync::Arc;

use hivemesh_ids::PartId;

use crate::architecture::layout::{Block, Weight};
use crate::{DequantizeError, Device, ModelSpec, Quantized};

/// The trunk's shards, as their owners serve them. A pass dequantizes each matrix when it needs it, so a
/// clone costs next to nothing, and steps that overlap share all the shards that haven't changed.
#[derive(Clone)]
pub struct Trunk {
    pub(crate) spec: Arc<ModelSpec>,
    pub(crate) device: Device,
    pub(crate) blocks: Arc<[Block]>,
    shards: Vec<Arc<Quantized>>,
}

impl Trunk {
    /// The weights that the shards' owners start from, on the best device for them.
    pub fn initial(spec: &ModelSpec) -> Self {
        Self::initial_on(Device::best_for(spec), spec)
    }

    pub fn initial_on(device: Device, spec: &ModelSpec) -> Self {
        Self {
            spec: Arc::new(spec.clone()),
            blocks: spec.shard_blocks().collect(),
            shards: spec.shard_parts().map(|part| Arc::new(spec.initial_weights(part))).collect(),
            device,
        }
    }

    pub fn device(&self) -> &Device {
        &self.device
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

    /// One whole matrix, in row order; empty if this model has none of that name.
    pub(crate) fn matrix(&self, weight: Weight) -> Vec<f32> {
        let shards = || self.blocks.iter().zip(&self.shards).filter(|(block, _)| block.weight == weight);
        let mut values = vec![0.0; shards().map(|(block, _)| block.len()).sum()];
        for (block, shard) in shards() {
            shard.dequantize_into(&mut values[block.rows.start * block.columns..][..block.len()]);
        }
        values
    }
}
