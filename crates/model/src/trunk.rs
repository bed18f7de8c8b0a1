//! A trainer's copy of everything that is not an expert.

use std::collections::BTreeMap;
use std::sync::Arc;

use burn::tensor::Tensor;
use hivemesh_ids::PartId;

use crate::layout::Weight;
use crate::transformer::distance_penalty;
use crate::{ModelSpec, Packed, Processor, UnpackError};

/// The trunk's matrices. A clone shares them until either side loads a shard.
#[derive(Clone)]
pub struct Trunk {
    pub(crate) spec: Arc<ModelSpec>,
    pub(crate) processor: Processor,
    pub(crate) matrices: BTreeMap<Weight, Tensor<2>>,
    pub(crate) distance_penalty: Tensor<4>,
}

impl Trunk {
    /// The weights that the shards' owners start from, on the best processor for them.
    pub fn initial(spec: &ModelSpec) -> Self {
        Self::initial_on(Processor::best_for(spec), spec)
    }

    pub fn initial_on(processor: Processor, spec: &ModelSpec) -> Self {
        let mut values = BTreeMap::<Weight, Vec<f32>>::new();
        for (part, block) in spec.shard_parts().zip(spec.shard_blocks()) {
            values.entry(block.weight).or_default().extend(spec.initial_weights(part).values());
        }
        let upload =
            |(weight, values): (Weight, _)| (weight, processor.upload(values, weight.shape(spec)[1]));
        Self {
            spec: Arc::new(spec.clone()),
            matrices: values.into_iter().map(upload).collect(),
            distance_penalty: distance_penalty(spec, &processor),
            processor,
        }
    }

    pub fn processor(&self) -> &Processor {
        &self.processor
    }

    /// Takes in what a shard's owner served. After an error the trunk is as it was.
    pub fn load_shard(&mut self, part: PartId, weights: &Packed) -> Result<(), UnpackError> {
        self.update_shard(part, weights, |_, new| new)
    }

    /// The same, for a change to the weights that it has.
    pub fn shift_shard(&mut self, part: PartId, change: &Packed) -> Result<(), UnpackError> {
        if change.wire_bytes() == 0 {
            return Ok(());
        }
        self.update_shard(part, change, |old, change| old + change)
    }

    fn update_shard(
        &mut self,
        part: PartId,
        served: &Packed,
        combine: impl FnOnce(Tensor<2>, Tensor<2>) -> Tensor<2>,
    ) -> Result<(), UnpackError> {
        let blocks = self.spec.blocks(part);
        let [block] = blocks.as_slice() else { return Err(UnpackError::Misshapen { width: 0 }) };
        let rows = self.processor.upload(served.unpack_row(block.len())?, block.columns);
        // Taken out of the map, so that it is changed in place unless a pass still uses it.
        if let Some(matrix) = self.matrices.remove(&block.weight) {
            let place = [block.rows.clone(), 0..block.columns];
            let rows = combine(matrix.clone().slice(place.clone()), rows);
            self.matrices.insert(block.weight, matrix.slice_assign(place, rows));
        }
        Ok(())
    }
}
