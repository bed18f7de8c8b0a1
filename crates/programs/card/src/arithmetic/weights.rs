//! The weights that stay on the card, at the 8 bits in which their owners serve them. Nothing is ever read back from
//! them, so no card can change what is saved.
//!
//! Steps that follow each other differ in a few of a matrix's shards, so only those are sent. Steps on their way back need
//! older weights than those going forward, and come to have a copy of their own.

use std::sync::{Arc, Weak};

use hivemesh_model::device::{Device, StoredMatrix};
use hivemesh_model::{Bits, Quantized};

use super::{Gpu, Tensor};

/// A copy is brought up to date if no more than one of its shards in this many differs.
const PATCHED_ONE_IN: usize = 4;

pub struct ResidentWeights {
    /// The one that was used last comes last.
    copies: Vec<Resident>,
    pub bytes_max: usize,
}

struct Resident {
    /// These keep the addresses from being used again.
    shards: Vec<Weak<Quantized>>,
    /// A row for each shard.
    words: Tensor,
}

impl Default for ResidentWeights {
    fn default() -> Self {
        Self { copies: Vec::new(), bytes_max: usize::MAX }
    }
}

impl Resident {
    /// The places at which it has other shards than these, if those are few.
    fn changes_for(&self, shards: &[Arc<Quantized>]) -> Option<Vec<usize>> {
        let differs = |&place: &usize| self.shards[place].as_ptr() != Arc::as_ptr(&shards[place]);
        let changes =
            (self.shards.len() == shards.len()).then(|| Vec::from_iter((0..shards.len()).filter(differs)));
        changes.filter(|changes| PATCHED_ONE_IN * changes.len() <= shards.len())
    }

    fn is_outdated(&self) -> bool {
        PATCHED_ONE_IN * self.shards.iter().filter(|shard| shard.strong_count() == 0).count()
            > self.shards.len()
    }
}

impl ResidentWeights {
    /// Takes out the copy that is most like these shards, with its changes.
    fn take_nearest(&mut self, shards: &[Arc<Quantized>]) -> Option<(Tensor, Vec<usize>)> {
        let near =
            self.copies.iter().enumerate().filter_map(|(at, copy)| Some((at, copy.changes_for(shards)?)));
        let (at, changes) = near.min_by_key(|(_, changes)| changes.len())?;
        Some((self.copies.remove(at).words, changes))
    }

    fn make_room_for(&mut self, words: usize) {
        self.copies.retain(|copy| !copy.is_outdated());
        let words_of = |copy: &Resident| copy.words.rows * copy.words.columns;
        let mut excess =
            (words + self.copies.iter().map(words_of).sum::<usize>()).saturating_sub(self.bytes_max / 4);
        self.copies.retain(|copy| {
            let stays = excess == 0;
            excess = excess.saturating_sub(words_of(copy));
            stays
        });
    }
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
        // The lock is held until the copy has been used, since the next step may change it.
        let (weights, shard_words) = (&mut *self.weights.lock(), first.bytes().len().div_ceil(4));
        let words = match weights.take_nearest(shards) {
            Some((words, changes)) => self.patch(words, shards, &changes),
            None => {
                weights.make_room_for(shards.len() * shard_words);
                self.upload_bytes(shards.iter().map(|shard| shard.bytes()), shard_words)
            }
        };
        let values = self.tensor(rows, columns);
        self.for_each_row("dequantize", &[&words], &[&values], &[first.width() / columns, 4 * shard_words]);
        weights.copies.push(Resident { shards: shards.iter().map(Arc::downgrade).collect(), words });
        values
    }

    fn patch(&self, words: Tensor, shards: &[Arc<Quantized>], changes: &[usize]) -> Tensor {
        if !changes.is_empty() {
            let new = self.upload_bytes(changes.iter().map(|&place| shards[place].bytes()), words.columns);
            let places = self.upload_words(changes.iter().map(|&place| place as u32).collect(), 1);
            self.for_each_row_of([new.rows, new.columns], "replace_rows", &[&places, &new], &[&words], &[]);
        }
        words
    }

    /// A row for each piece.
    pub(super) fn upload_bytes<'a>(
        &self,
        pieces: impl ExactSizeIterator<Item = &'a [u8]>,
        words_each: usize,
    ) -> Tensor {
        let mut words = vec![0; pieces.len() * words_each];
        for (place, piece) in bytemuck::cast_slice_mut(&mut words).chunks_mut(4 * words_each).zip(pieces) {
            place[..piece.len()].copy_from_slice(piece);
        }
        self.upload_words(words, words_each)
    }
}
