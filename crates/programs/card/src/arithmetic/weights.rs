//! The weights that stay on the card, at the 8 bits in which their owners serve them. Nothing is ever read back from
//! them, so no card can change what is saved.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use hivemesh_model::device::{Device, StoredMatrix};
use hivemesh_model::{Bits, Quantized};
use parking_lot::Mutex;

use super::{Gpu, Tensor};

/// By the addresses of a matrix's shards.
pub type ResidentWeights = Mutex<BTreeMap<Vec<usize>, Resident>>;

pub struct Resident {
    /// These keep the addresses from being used again.
    shards: Vec<Weak<Quantized>>,
    bytes: Tensor,
}

impl Gpu {
    /// The matrix as floats, for one use. That moves a small part of the bytes that its product with a sequence does.
    pub(super) fn dequantize(&self, matrix: StoredMatrix) -> Tensor {
        let (StoredMatrix { shape: [rows, columns], shards }, first) = (matrix, &matrix.shards[0]);
        let is_regular =
            shards.iter().all(|shard| shard.bits() == Bits::Eight && shard.width() <= first.width())
                && shards.iter().rev().skip(1).all(|shard| shard.width() == first.width());
        if !is_regular {
            return self.upload(&matrix.values(), columns);
        }
        let (values, shard_size) =
            (self.tensor(rows, columns), [first.width() / columns, first.bytes().len()]);
        self.for_each_row("dequantize", &[&self.resident(shards)], &[&values], &shard_size);
        values
    }

    fn resident(&self, shards: &[Arc<Quantized>]) -> Tensor {
        let addresses = Vec::from_iter(shards.iter().map(|shard| Arc::as_ptr(shard).addr()));
        let mut weights = self.weights.lock();
        if let Some(resident) = weights.get(&addresses) {
            return resident.bytes.clone();
        }
        weights.retain(|_, resident| resident.shards.iter().all(|shard| shard.strong_count() > 0));

        let mut words = vec![0; shards.iter().map(|shard| shard.bytes().len()).sum::<usize>().div_ceil(4)];
        for (place, shard) in
            bytemuck::cast_slice_mut(&mut words).chunks_mut(shards[0].bytes().len()).zip(shards)
        {
            place[..shard.bytes().len()].copy_from_slice(shard.bytes());
        }
        let bytes = self.upload_words(words, 1);
        weights.insert(
            addresses,
            Resident { shards: shards.iter().map(Arc::downgrade).collect(), bytes: bytes.clone() },
        );
        bytes
    }
}
