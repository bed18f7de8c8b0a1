//! A vector of integers, most of them zero, in about as few bits as it can take.
//!
//! Each entry that isn't zero is the run of zeros before it, its size and its sign. Runs and sizes are
//! exponential Golomb codes, whose order is chosen for each vector.

use serde::{Deserialize, Serialize};

/// A place in the vector, and the number there, which is never zero.
pub(crate) type SparseEntry = (u32, i32);

/// The longest vector that can be coded, and a bound on the size of its entries.
pub(crate) const LEN_MAX: usize = 1 << 26;

/// No code is longer than twice this, so one always fits a 64-bit word.
const CODE_BITS_MAX: u32 = 28;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GolombCoded {
    count: u32,
    run_order: u8,
    size_order: u8,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl GolombCoded {
    /// The entries must be in order, with places and sizes under [`LEN_MAX`].
    pub fn encode(entries: &[SparseEntry]) -> Self {
        let run = |at: usize| entries[at].0 - at.checked_sub(1).map_or(0, |before| entries[before].0 + 1);
        let size = |at: usize| entries[at].1.unsigned_abs() - 1;
        let (run_order, size_order) = (best_order(entries.len(), run), best_order(entries.len(), size));
        let mut writer = BitWriter::default();
        for (at, (_, value)) in entries.iter().enumerate() {
            writer.put_code(run(at), run_order);
            writer.put_code(size(at), size_order);
            writer.put(u64::from(*value < 0), 1);
        }
        Self { count: entries.len() as u32, run_order, size_order, bytes: writer.finish() }
    }

    /// `None` unless the bytes are a vector of at most `len` numbers.
    pub fn decode(&self, len: usize) -> Option<Vec<SparseEntry>> {
        // An entry takes at least three bits, which bounds what a stranger can make us allocate.
        if self.count as usize > len.min(3 * self.bytes.len()) {
            return None;
        }
        let (mut reader, mut next) = (BitReader { bytes: &self.bytes, at: 0 }, 0u32);
        let mut entries = Vec::with_capacity(self.count as usize);
        for _ in 0..self.count {
            let place = next
                .checked_add(reader.take_code(self.run_order)?)
                .filter(|&place| (place as usize) < len)?;
            let size = reader.take_code(self.size_order)? as i32 + 1;
            entries.push((place, if reader.take_bit() { -size } else { size }));
            next = place + 1;
        }
        (reader.at.div_ceil(8) == self.bytes.len()).then_some(entries)
    }

    pub fn wire_bytes(&self) -> usize {
        self.bytes.len() + 5
    }
}

/// The order that codes a sample of the values in the fewest bits.
fn best_order(count: usize, value: impl Fn(usize) -> u32) -> u8 {
    let sample: Vec<u32> = (0..count).step_by(count / 128 + 1).map(value).collect();
    let bits = |&order: &u8| {
        sample.iter().map(|value| 2 * ((value >> order) + 1).ilog2() + u32::from(order)).sum::<u32>()
    };
    (0..16).min_by_key(bits).unwrap_or(0)
}

/// Bits go into each byte from its low end.
#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    word: u64,
    filled: u32,
}

impl BitWriter {
    /// At most 32 bits at a time.
    fn put(&mut self, bits: u64, count: u32) {
        self.word |= bits << self.filled;
        self.filled += count;
        if self.filled >= 32 {
            self.bytes.extend((self.word as u32).to_le_bytes());
            (self.word, self.filled) = (self.word >> 32, self.filled - 32);
        }
    }

    /// Zeros that tell how long the number is, a one, and then the number without its leading one.
    fn put_code(&mut self, value: u32, order: u8) {
        let shifted = u64::from(value) + (1 << order);
        let length = shifted.ilog2();
        let zeros = length - u32::from(order);
        self.put(1 << zeros, zeros + 1);
        self.put(shifted - (1 << length), length);
    }

    fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.word.to_le_bytes()[..self.filled.div_ceil(8) as usize]);
        self.bytes
    }
}

struct BitReader<'a> {
    bytes: &'a [u8],
    /// In bits.
    at: usize,
}

impl BitReader<'_> {
    /// At least the next 57 bits, with zeros past the end.
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.at / 8..).unwrap_or_default();
        let word = rest
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|at| *rest.get(at).unwrap_or(&0)));
        u64::from_le_bytes(word) >> (self.at % 8)
    }

    fn take_bit(&mut self) -> bool {
        let bit = self.peek() & 1 == 1;
        self.at += 1;
        bit
    }

    fn take_code(&mut self, order: u8) -> Option<u32> {
        let word = self.peek();
        let zeros = word.trailing_zeros();
        let length = Some(zeros + u32::from(order)).filter(|&length| length < CODE_BITS_MAX)?;
        self.at += (zeros + 1 + length) as usize;
        Some(((word >> (zeros + 1) & ((1 << length) - 1)) + (1 << length) - (1 << order)) as u32)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_come_back_as_they_were(
            entries in btree_map(prop_oneof![0..300u32, 0..1u32 << 26], prop_oneof![1..4i32, -(1 << 25)..0i32], 0..300),
        ) {
            let entries: Vec<SparseEntry> = entries.into_iter().collect();
            prop_assert_eq!(GolombCoded::encode(&entries).decode(1 << 26), Some(entries));
        }

        #[test]
        fn any_bytes_give_entries_in_range_or_nothing(count in 0..40u32, orders: (u8, u8), bytes in vec(any::<u8>(), 0..40)) {
            for (run_order, size_order) in [orders, (orders.0 % 4, orders.1 % 4)] {
                let entries = GolombCoded { count, run_order, size_order, bytes: bytes.clone() }.decode(100).unwrap_or_default();
                prop_assert!(entries.iter().all(|&(place, value)| place < 100 && value != 0));
            }
        }
    }
}
